// Says what an open version is waiting for.
#pragma once

#include <cairn/status.hpp>

#include "commit/drain_meter.hpp"
#include "commit/open_versions.hpp"

namespace cairn::commit {

OpenStatus explain(const CoordinatorState& state, const OpenVersion& version, const DrainPace& pace);

}  // namespace cairn::commit
