#include "cli/children.hpp"

#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <vector>

namespace cairn::cli {
namespace {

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

// They share this process's group, so that they have its terminal. So each must be found by its parent.
void end_children() {
  // In another namespace's /proc, the numbers would be those of other processes.
  if (std::error_code error; std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid()))
    return;
  std::vector<pid_t> found;
  add_descendants("self", found);
  for (const pid_t process : found) kill(process, SIGTERM);
}

}  // namespace cairn::cli
