// What each scheduler knows of the job around this process, and how it starts a program on the job's hosts.
#pragma once

#include <optional>

#include "base/clock.hpp"
#include "cli/job/host_list.hpp"

namespace cairn::cli::job {

using Words = std::vector<std::string>;

enum class Scheduler : std::uint8_t { none, slurm, pbs, lsf, flux };

class Allocation {
 public:
  /// This host alone, whatever is around it.
  Allocation();
  /// From the environment. `chosen` hosts take the place of the scheduler's. Throws Invalid.
  explicit Allocation(const std::optional<HostList>& chosen);

  const HostList& hosts() const { return hosts_; }
  /// Whether there is neither a scheduler nor another host, so that nothing need come over a network.
  bool is_private() const { return scheduler_ == Scheduler::none && is_local(); }
  bool is_local() const;
  bool has_scheduler() const { return scheduler_ != Scheduler::none; }
  /// "Slurm job 12 of ada on c1".
  std::string name() const;

  /// Whether one launch can serve several hosts, and goes on when one of them dies.
  bool launches_groups() const;
  /// What runs `program` once on each of these hosts.
  Words launcher(const HostList& hosts, const Words& program) const;

  /// Asks the scheduler. Empty if there is no limit. Throws Unavailable.
  std::optional<Millis> time_left() const;

 private:
  std::string place_of(const std::string& host) const;

  Scheduler scheduler_ = Scheduler::none;
  std::string id_;
  bool chosen_ = false;  ///< The user has named the hosts.
  HostList listed_;      ///< As the scheduler numbers them.
  HostList hosts_;
};

/// From what the scheduler's command prints.
std::optional<Millis> parse_time_left(Scheduler scheduler, const std::string& said);

/// This host's name, as its scheduler knows it.
std::string listed_name();

}  // namespace cairn::cli::job
