// What the kernel knows of a thread's cores: whether they have time to spare.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <filesystem>
#include <span>
#include <vector>

#include "base/clock.hpp"

namespace cairn::client {

/// Counters that only rise.
struct CoreTimes {
  using Seconds = std::chrono::duration<double>;

  /// The `cpu.stat` of each control group that gives this process a quota.
  static std::vector<std::filesystem::path> quotas();
  /// Of the cores that the thread may run on.
  static CoreTimes of(pthread_t thread, std::span<const std::filesystem::path> quotas);
  /// These take the text of /proc/stat, and that of a `cpu.stat`.
  void add_cores(std::string_view stat, std::span<const cpu_set_t> cores);
  void add_quota(std::string_view stat);

  /// For how long a core was idle since then, less the time for which it was withheld: by the machine's other
  /// tenants, or by a quota. Cores of which the kernel says nothing count as idle.
  Seconds spare_since(const CoreTimes& then) const;

  Instant at = Clock::now();
  bool known = false;
  Seconds idle{0};  ///< This and the next are means of the cores.
  Seconds stolen{0};
  double periods = 0;
  double throttled_periods = 0;
};

}  // namespace cairn::client
