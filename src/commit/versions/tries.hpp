// Which try of its job a rank is in, where its process cannot say: it is new, or a command. The catalog
// counts each rank's restarts and restores for that. See journal/restart-rule.md.
#pragma once

#include "commit/protocol/queries.hpp"

namespace cairn::commit {

struct CoordinatorState;
class Ledger;
class OpenVersions;
struct Report;

/// Whether a pick or a count of that CoordinatorState::date is too old to keep.
bool has_expired(const CoordinatorState& state, Millis date);

/// A process that comes back to a rank, which another has restarted since, is as new to it and names nothing.
query::Asker without_overtaken_pick(const Ledger& ledger, const std::string& run, query::Asker asker);

/// How a program's call of restart stands to the calls before it.
enum class Arrival : std::uint8_t {
  repeated,  ///< This very call has had the pick.
  behind,    ///< It only matches a call that another rank has made.
  anew,      ///< Its process replaces one that had the pick, so the job must begin another try.
  other,
};
Arrival arrival_of(const Ledger& ledger, const JobPick& pick, const query::Asker& asker);
/// The rank gets the pick, which its call may have `made`.
void count_restart(CoordinatorState& state, const JobPick& pick, const query::Asker& asker, bool made);
void forget_restarts(Ledger& ledger, const JobPick& pick);

void count_restore(CoordinatorState& state, OpenVersions& versions, const query::Restoring& query);
/// For a query that is `ready`. Returns why the rank may not take the run over yet, or nothing.
std::string get_ready(CoordinatorState& state, const query::Restoring& query);
/// Whether the rank's restore only matches one that another rank has finished.
bool restores_late(const Ledger& ledger, const std::string& run, const query::Asker& asker);
/// For an open version that commits.
void forget_restores(Ledger& ledger, const Record& version);

/// The pick that a writer goes on from, or 0.
PickId pick_of(const Ledger& ledger, const Report& report);
/// Fails if another rank has restored more often than this writer's has tried to.
Status check_restored(const Ledger& ledger, const Report& report);

}  // namespace cairn::commit
