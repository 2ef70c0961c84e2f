// Decides which versions of a run are pruned.
#pragma once

#include "commit/core/state.hpp"
#include "commit/drain/pack_audit.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// Throws Invalid if the rule keeps nothing.
void check(const Retention& rule);

/// What pruning the run by that rule would do now, and the version that it falls back on.
Answer plan_prune(const Ledger& ledger, const query::PlanPrune& query);
/// Reports those of the planned versions that are pruned, now or from before.
PruneReport prune_planned(CoordinatorState& state, const query::Prune& order);
/// If the new rule could take a version that an earlier one kept, or may have kept before a recovery, it
/// applies only to later versions.
void replace_rule(CoordinatorState& state, const std::string& run, const std::optional<Retention>& keep);
/// Prunes the runs that have a rule and have changed since the last call, once the audit knows that the
/// archive still has what each keeps.
void apply_rules(CoordinatorState& state, PackAudit& audit);

}  // namespace cairn::commit
