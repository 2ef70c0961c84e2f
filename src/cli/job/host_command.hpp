// The user's command on one host of a job that was started on all of them. It is always this process's own:
// the leader says only when it starts and ends.
#pragma once

#include "cli/job/allocation.hpp"
#include "cli/job/child.hpp"
#include "cli/job/protocol.hpp"
#include "cli/job/signals.hpp"

namespace cairn::cli::job {

/// From its SIGTERM to its SIGKILL.
constexpr Millis end_grace = 3s;

/// What every start of the user's command is told. `hosts` has commas between them.
Child::Options command_options(const std::filesystem::path& client_file, const std::string& hosts,
                               std::uint32_t retry);

class HostCommand {
 public:
  /// `signals` is null on the leader's host, which has them all through its orders.
  HostCommand(Words words, Signals* signals) : words_(std::move(words)), signals_(signals) {}

  /// `shared` has the cluster's file.
  void follow(const CommandOrders& orders, const std::filesystem::path& shared);
  /// Passes on this process's signals. Call it often.
  CommandState look();
  void end();

 private:
  void signal(int number, bool ordered);

  const Words words_;
  Signals* const signals_;
  std::optional<Child> process_;
  CommandState state_;
  std::size_t signals_followed_ = 0;
  std::map<std::pair<int, bool>, Instant> sent_;  ///< By number, and whether it was ordered.
};

}  // namespace cairn::cli::job
