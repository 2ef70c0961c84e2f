// Forecasts whether a version that began now would wait for room. It reserves nothing.
#pragma once

#include "commit/core/drain_meter.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// The wait is the time until all of the version has room, if every version that is open now commits at
/// the size that it has claimed so far and no other begins. `in_outage`, nothing can be evicted.
Advice advise(const CoordinatorState& state, const OpenVersions& versions, const DrainPace& pace,
              bool in_outage, const std::string& run, std::uint64_t bytes);

}  // namespace cairn::commit
