// The background processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace cairn::cli::local {

constexpr Millis stop_grace = 10s;

/// A process that leads its own group, whose ID is in DIR/NAME.pid, and that logs to DIR/logs/NAME.log.
/// A variable in its environment names DIR and NAME. That tells it from a stranger who has reused the ID,
/// and from the original when DIR is a copy. Where that variable is hidden, the methods throw Refused.
class Process {
 public:
  Process(const std::filesystem::path& dir, const std::string& name);

  const std::string& name() const { return name_; }
  /// A paused process is running; a zombie is not.
  bool running() const;
  bool paused() const;

  /// Runs `program`, found beside our executable, with none of our descriptors. First clears away what is
  /// left of an earlier group. `variables` are NAME=VALUE, and override ours.
  void start(const std::string& program, std::vector<std::string> arguments,
             std::vector<std::string> variables = {});
  bool started_here() const { return child_ > 0; }
  /// Throws, quoting the log, if the process that this object started has ended.
  void check_alive() const;

 private:
  friend void stop(const std::vector<Process>& processes, Millis grace);
  std::optional<pid_t> recorded_group() const;
  bool is_ours(pid_t pid) const;
  /// Every host sees the lock that a running one has on its log.
  bool holds_log() const;
  /// For one that does not run here.
  void check_not_elsewhere() const;

  std::string name_;
  std::filesystem::path pid_file_;
  std::filesystem::path log_file_;
  std::string marker_;
  pid_t child_ = 0;
  std::uintmax_t log_start_ = 0;
};

/// Asks all to stop, paused ones too, and kills them after `grace`. Returns when nothing of their groups
/// holds a file or a port, and removes their .pid files. If one runs elsewhere, it throws Refused and does
/// nothing.
void stop(const std::vector<Process>& processes, Millis grace = stop_grace);

}  // namespace cairn::cli::local
