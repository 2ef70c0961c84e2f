// The coordinator's share of `cairn status`. Its cost grows with the runs and the unpersisted versions, and
// not with the versions that are kept.
#pragma once

#include <cairn/status.hpp>

#include "commit/drain/drain_plan.hpp"
#include "commit/repair/repair_plan.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Lists only the runs that the caller may read.
Activity overview(const CoordinatorState& state, const OpenVersions& versions, const DrainPlan& drain,
                  const RepairPlan& repair, const StatusOptions& options, const Grant& caller);

}  // namespace cairn::commit
