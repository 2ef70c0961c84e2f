// What every seed has, whatever it simulates.
#pragma once

#include "sim/schedule.hpp"

namespace cairn::sim {

/// How often each thing of note happened.
using Counts = std::map<std::string_view, std::uint64_t>;

struct Outcome {
  std::string violation;  ///< Empty if every promise held.
  Counts counts;
  std::uint64_t fingerprint = 0;  ///< Differs if any draw of chance did.

  bool operator==(const Outcome&) const = default;
};

struct Simulation {
  /// Appends what happens to `trace_into`, if given.
  Simulation(std::uint64_t seed, std::string* trace_into) : traced(trace_into), random(seed) {}

  Millis now() const { return schedule.now(); }

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (traced == nullptr) return;
    *traced += fmt::format("{:6} {}\n", now().count(), fmt::format(format, std::forward<Args>(args)...));
  }

  /// Runs the scenario to its end or its first violation.
  Outcome play(const std::function<void()>& scenario);

  std::string* traced;
  Counts counts;
  Random random;
  Schedule schedule{random};
  Process outside;  ///< Runs faults and scripts. It never fails.
};

}  // namespace cairn::sim
