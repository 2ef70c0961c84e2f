#include "cli/children.hpp"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <vector>

#include "base/threads.hpp"

namespace cairn::cli {
namespace {

std::atomic<pid_t> started = 0;
/// Held while a child starts, and for good once a signal is being served.
std::mutex changing;
std::atomic<int> caught = 0;
sem_t signalled;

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

void serve_signal(const std::stop_token& finished) {
  const std::stop_callback wake(finished, [] { sem_post(&signalled); });
  TEMP_FAILURE_RETRY(sem_wait(&signalled));
  const int number = caught;
  if (number == 0) return;
  const std::scoped_lock lock(changing);
  end_children();
  std::signal(number, SIG_DFL);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, number);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  std::raise(number);
  std::_Exit(128 + number);  // The first process of a container survives that.
}

// A handler is used because children would inherit a blocked mask.
std::jthread catch_signals() {
  sem_init(&signalled, 0, 0);
  std::jthread server = start_thread(serve_signal);
  struct sigaction action{};
  action.sa_handler = [](int number) {
    caught = number;
    sem_post(&signalled);
  };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    if (struct sigaction before{}; sigaction(number, nullptr, &before) == 0 && before.sa_handler == SIG_DFL)
      sigaction(number, &action, nullptr);
  }
  return server;
}

}  // namespace

pid_t start_child(const std::function<pid_t()>& start) {
  static const std::jthread server = catch_signals();
  const std::scoped_lock lock(changing);
  return started = start();
}

// A signal to the whole group reaches the child as well, which may then exit 0 before the server has woken.
void forget_child() {
  {
    const std::scoped_lock lock(changing);
    started = 0;
  }
  while (caught != 0) pause();
}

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
