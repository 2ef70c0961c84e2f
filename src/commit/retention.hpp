// Decides which versions of a run are pruned.
#pragma once

#include "commit/state.hpp"

namespace cairn::commit {

/// Throws Invalid if the rule keeps nothing.
void check(const Retention& rule);

/// What pruning the run by that rule would do now.
PruneReport plan_prune(const Ledger& ledger, const std::string& run, const Retention& rule);
/// The version must be in such a plan.
void prune(CoordinatorState& state, const std::string& run, VersionId version);
/// Prunes the runs that have a rule and have changed since the last call.
void apply_rules(CoordinatorState& state);

}  // namespace cairn::commit
