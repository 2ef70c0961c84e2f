// Says what an open version is waiting for.
#pragma once

#include <cairn/status.hpp>

#include "commit/core/drain_meter.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

OpenStatus explain(const CoordinatorState& state, const OpenVersion& version, const DrainPace& pace);

/// Names its commit as what something else waits for. It says so if that takes room, be it for a lower
/// version.
std::string name_commit(const CoordinatorState& state, const OpenVersions& versions,
                        const OpenVersion& version);

}  // namespace cairn::commit
