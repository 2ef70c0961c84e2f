#include "cli/write/children.hpp"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <vector>

namespace cairn::cli {
namespace {

std::atomic<pid_t> started = 0;

void add_descendants(const std::string& process, std::vector<pid_t>& found) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread("/proc/" + process + "/task", gone), end; thread != end;
       thread.increment(gone)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) {
      found.push_back(child);
      add_descendants(std::to_string(child), found);
    }
  }
}

}  // namespace

void note_child(pid_t child) { started = child; }

// They share this process's group, so that they have its terminal. So each must be found by its parent.
void end_children() {
  const pid_t child = started;
  if (child == 0) return;
  // In another namespace's /proc, the numbers would be those of other processes.
  if (std::error_code error; std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid()))
    return;
  std::vector<pid_t> found{child};
  add_descendants(std::to_string(child), found);
  for (const pid_t process : found) kill(process, SIGTERM);
}

}  // namespace cairn::cli
