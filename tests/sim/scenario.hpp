// One seed from start to end: load and faults, then healing, then a demand for progress.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

/// Appends what happens to `trace`, if given.
Outcome run_seed(std::uint64_t seed, std::string* trace);

}  // namespace cairn::sim
