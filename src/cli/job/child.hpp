// A process that `cairn job` starts, and that does not outlive this object.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace cairn::cli::job {

/// The signals that a user or a scheduler sends to a whole job. They are for its command, not for its nodes.
inline const std::vector<int> job_signals{SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2};

class Child {
 public:
  struct Options {
    std::map<std::string, std::string> variables;  ///< They override ours.
    std::vector<std::string> without;              ///< It gets no variable that starts with one of these.
    /// If given, it writes there, reads nothing, and has a session of its own, out of the terminal's reach.
    std::filesystem::path log;
    bool deaf = false;     ///< It starts with the job's signals blocked.
    int on_our_death = 0;  ///< The signal that it gets if the thread that starts it ends.
  };

  /// Throws Invalid if the program cannot be run.
  Child(const std::vector<std::string>& words, const Options& options);
  Child(const Child&) = delete;
  ~Child() { end(0ms); }

  /// As a shell gives it: 128 and the signal's number if one has ended it. Empty while it runs.
  std::optional<int> exit_code();
  void signal(int number);
  /// Sends SIGTERM to it and its descendants, and after `grace` SIGKILL to those that are left.
  void end(Millis grace);

 private:
  pid_t pid_ = 0;
  std::optional<int> exit_code_;
};

/// This program's file.
std::string own_program();

}  // namespace cairn::cli::job
