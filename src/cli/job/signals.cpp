#include "cli/job/signals.hpp"

#include <unistd.h>

#include "base/threads.hpp"
#include "cli/common/spawn.hpp"
#include "cli/job/child.hpp"

namespace cairn::cli::job {
namespace {

struct Caught {
  int number = 0;  ///< 0 ends the listener.
  int from_terminal = 0;
};

std::atomic<int> inbox = -1;

void post(Caught caught) {
  const int error = errno;
  (void)!write(inbox, &caught, sizeof caught);
  errno = error;
}

/// One that is ignored, as under nohup, stays so.
void set_actions(const struct sigaction& action) {
  for (const int number : job_signals) {
    if (struct sigaction old{}; sigaction(number, nullptr, &old) == 0 && old.sa_handler != SIG_IGN)
      sigaction(number, &action, nullptr);
  }
}

}  // namespace

void Signals::listen() {
  pipe_ = make_pipe();
  listener_ = start_thread([this](const std::stop_token&) { read_pipe(); });
  inbox = pipe_.second.get();
  struct sigaction action{};
  action.sa_sigaction = [](int number, siginfo_t* about, void*) {
    post({number, number == SIGINT && about->si_code == SI_KERNEL});
  };
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  set_actions(action);
}

Signals::~Signals() {
  if (!listener_.joinable()) return;
  set_actions({});
  post({});
}

void Signals::read_pipe() {
  for (Caught caught;
       read(pipe_.first.get(), &caught, sizeof caught) == sizeof caught && caught.number != 0;) {
    const std::lock_guard lock(mutex_);
    if (caught.from_terminal == 0) unsent_.push_back(caught.number);
    if (caught.number == SIGUSR1 || caught.number == SIGUSR2) continue;
    if (first_ == 0) first_ = caught.number;
    interrupts_ += caught.number == SIGINT ? 1 : 0;
    stop_.request_stop();
  }
}

std::vector<int> Signals::take() {
  const std::lock_guard lock(mutex_);
  return std::exchange(unsent_, {});
}

}  // namespace cairn::cli::job
