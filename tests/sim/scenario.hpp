// One seed from start to end: load and faults, then healing, then a demand for progress.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

struct Outcome {
  std::string violation;  ///< Empty if every promise held.
  Counts counts;
  std::uint64_t fingerprint = 0;  ///< Differs if any draw of chance did.

  bool operator==(const Outcome&) const = default;
};

/// Appends what happens to `trace`, if given.
Outcome run_seed(std::uint64_t seed, std::string* trace);

}  // namespace cairn::sim
