// Decides which versions of a run are pruned.
#pragma once

#include "commit/core/state.hpp"
#include "commit/protocol/queries.hpp"
#include "commit/prune/prune_guard.hpp"

namespace cairn::commit {

/// Throws Invalid if the rule keeps nothing.
void check(const Retention& rule);

/// "keep the last 3, every 100", for the log.
std::string describe(const std::optional<Retention>& rule);

/// Adds to `kept` what `--keep-last` keeps of those versions.
void keep_last(const Ledger& ledger, const Ledger::Run& run, std::uint64_t count,
               const std::function<bool(VersionId)>& among, std::set<VersionId>& kept);
/// Why no prune may take that readable version, if none may.
std::optional<std::string> why_spared(const Ledger& ledger, const Record& record);
/// For a version that is persisted or set aside. It asks nothing more. `expired` is as in the record.
void prune(CoordinatorState& state, const std::string& run, VersionId version, Millis expired = 0ms);

constexpr std::size_t most_stand_ins_named = 64;
/// What pruning the run by that rule would do now. Its records are the version that the run falls back on,
/// and then the oldest of the others that take the place of the pruned.
Answer plan_prune(const Ledger& ledger, const query::PlanPrune& query, Millis date);
/// Reports those of the planned versions that are pruned, now or from before.
PruneReport prune_planned(CoordinatorState& state, const query::Prune& order, const Actor& by);
/// If the new rule could take a version that an earlier one kept, or may have kept before a recovery, it
/// applies only to later versions.
void replace_rule(CoordinatorState& state, const std::string& run, const std::optional<Retention>& keep);
/// Prunes the runs that have a rule and have changed since the last call, once the guard knows that the
/// archive still has what each keeps.
void apply_rules(CoordinatorState& state, PruneGuard& guard);

}  // namespace cairn::commit
