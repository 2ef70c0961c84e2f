// The signals that `cairn job` gets.
#pragma once

#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/file.hpp"

namespace cairn::cli::job {

class Signals {
 public:
  ~Signals();

  /// Catches the job's signals from now on, while this lives. Only one may at a time.
  void listen();

  /// Those since the last call that the command has not had itself, as it does from a terminal.
  std::vector<int> take();
  /// It is requested by the first signal that asks for an end.
  std::stop_token stop() const { return stop_.get_token(); }
  /// The exit code of a process that this signal has ended.
  int exit_code() const { return 128 + first_; }
  /// How often the user has pressed Ctrl-C.
  int interrupts() const { return interrupts_; }

 private:
  void read_pipe();

  std::pair<Descriptor, Descriptor> pipe_;
  std::mutex mutex_;
  std::vector<int> unsent_;
  std::atomic<int> first_ = 0;
  std::atomic<int> interrupts_ = 0;
  std::stop_source stop_;
  std::jthread listener_;
};

}  // namespace cairn::cli::job
