// A simulator's command line: runs many seeds side by side, and adds up their counts.
#pragma once

#include "sim/simulation.hpp"

namespace cairn::sim {

/// Appends what happens to `trace`, if given.
using SeedRunner = Outcome (*)(std::uint64_t seed, std::string* trace);

/// Returns the exit code.
int run_campaign(int argc, char** argv, SeedRunner run_seed);

}  // namespace cairn::sim
