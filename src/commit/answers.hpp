#pragma once

#include "commit/drain_plan.hpp"
#include "commit/open_versions.hpp"
#include "commit/picks.hpp"
#include "commit/queries.hpp"
#include "commit/repair_plan.hpp"
#include "commit/stray_plan.hpp"
#include "commit/sweep_plan.hpp"
#include "commit/turnover.hpp"

namespace cairn::commit {

/// The coordinator's duties that some answers describe or change.
struct Plans {
  DrainPlan& drain;
  const RepairPlan& repair;
  const SweepPlan& sweep;
  const StrayPlan& strays;
  const Turnover& turnover;
  Picks& picks;
};

/// Answers a query from the ledger, and carries it out if it is an order and the asker may give it. The map
/// is left to the caller.
Answer answer(CoordinatorState& state, OpenVersions& versions, const Plans& plans, const Ask& ask);

}  // namespace cairn::commit
