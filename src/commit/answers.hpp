#pragma once

#include "commit/drain/drain_plan.hpp"
#include "commit/membership_changes.hpp"
#include "commit/protocol/queries.hpp"
#include "commit/prune/prune_guard.hpp"
#include "commit/prune/stray_plan.hpp"
#include "commit/prune/sweep_plan.hpp"
#include "commit/repair/repair_plan.hpp"
#include "commit/versions/meetings.hpp"

namespace cairn::commit {

/// The coordinator's duties that some answers describe or change.
struct Plans {
  DrainPlan& drain;
  const RepairPlan& repair;
  const SweepPlan& sweep;
  const StrayPlan& strays;
  const MembershipChanges& turnover;
  Meetings& meetings;
  Readers& readers;
  const Admission& admission;
  const PruneGuard& prunes;
};

/// Answers a query from the ledger, and carries it out if it is an order and the asker may give it. The map
/// is left to the caller. Empty if a meeting holds the request.
std::optional<Answer> answer(CoordinatorState& state, OpenVersions& versions, const Plans& plans,
                             Ticket ticket, const Ask& ask);

}  // namespace cairn::commit
