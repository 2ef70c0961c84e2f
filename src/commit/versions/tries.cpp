#include "commit/versions/tries.hpp"

#include "base/text.hpp"
#include "commit/protocol/validate.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_tallies = 65'536;

TallyKey key_of(const auto& team, Counted counted) { return {team.job, team.attempt, team.ranks, counted}; }

TallyKey key_of(const Report& report, Counted counted) {
  return {report.job, report.writing->attempt, report.writing->ranks, counted};
}

/// An empty one if nothing has been counted.
const Ledger::Tally& tally_of(const Ledger& ledger, const std::string& run, const TallyKey& key) {
  static const Ledger::Tally none;
  const auto& tallies = ledger.run(run).tallies;
  const auto found = tallies.find(key);
  return found == tallies.end() ? none : found->second;
}

RankCalls calls_of(const Ledger::Tally& tally, std::uint32_t rank) {
  const auto found = tally.ranks.find(rank);
  return found == tally.ranks.end() ? RankCalls{.rank = rank} : found->second;
}

/// Drops the tallies that have expired, and the oldest if there are too many.
void make_room(CoordinatorState& state, const std::string& run) {
  const auto& tallies = state.ledger.run(run).tallies;
  for (auto next = tallies.begin(); next != tallies.end();) {
    if (const auto& [key, tally] = *next++; has_expired(state, tally.changed)) state.ledger.drop(run, key);
  }
  const auto changed = [](const auto& entry) { return entry.second.changed; };
  if (tallies.size() >= most_tallies)
    state.ledger.drop(run, std::ranges::min_element(tallies, {}, changed)->first);
}

void save(CoordinatorState& state, const std::string& run, const TallyKey& key, RankCalls calls) {
  if (!state.ledger.run(run).tallies.contains(key)) make_room(state, run);
  calls.run = run;
  calls.key = key;
  calls.changed = state.date();
  calls.changed_after = state.ledger.last_order();
  state.ledger.save(calls);
}

/// The ranks that have yet to join such a version would add their next try to it.
void end_earlier_tries(const Ledger& ledger, OpenVersions& versions, const query::Restoring& query) {
  const TallyKey key = key_of(query.asker, Counted::restores);
  for (const auto open = ledger.run(query.run).open; const auto& [id, txn] : open) {
    const OpenVersion& version = versions.all().at(txn);
    if (key_of(version.record, Counted::restores) != key || version.pick || version.finished() ||
        version.ranks.arrived() == key.ranks)
      continue;
    versions.abort(
        txn, Errc::aborted,
        fmt::format("it was begun before rank {} restored; save with a higher attempt in all ranks",
                    query.asker.rank));
  }
}

}  // namespace

// An earlier coordinator's clock may have been far from this one's, so a day must also pass in this term.
bool has_expired(const CoordinatorState& state, Millis date) {
  return state.now > std::chrono::days(1) && state.date() - date > std::chrono::weeks(1);
}

query::Asker without_overtaken_pick(const Ledger& ledger, const std::string& run, query::Asker asker) {
  const RankCalls own = calls_of(tally_of(ledger, run, key_of(asker, Counted::restarts)), asker.rank);
  if (asker.process != 0 && own.pick != 0 && own.process != asker.process && own.pick != asker.named)
    asker.named = 0;
  return asker;
}

Arrival arrival_of(const Ledger& ledger, const JobPick& pick, const query::Asker& asker) {
  const Ledger::Tally& tally = tally_of(ledger, pick.run, key_of(pick, Counted::restarts));
  if (asker.process == 0 || tally.ranks.empty()) return Arrival::other;
  const RankCalls own = calls_of(tally, asker.rank);
  if (own.pick == pick.id && own.call == asker.call) return Arrival::repeated;
  if (asker.named != 0) {
    const bool owed = asker.named == pick.id && !asker.has_begun && own.done < tally.most_done;
    return owed ? Arrival::behind : Arrival::other;
  }
  const bool replaced = own.pick == pick.id && own.process != asker.process;
  return replaced && own.processes == tally.most_processes ? Arrival::anew : Arrival::behind;
}

void count_restart(CoordinatorState& state, const JobPick& pick, const query::Asker& asker, bool made) {
  const TallyKey key = key_of(pick, Counted::restarts);
  const Ledger::Tally& tally = tally_of(state.ledger, pick.run, key);
  RankCalls own = calls_of(tally, asker.rank);
  if (asker.process == 0 || (own.pick == pick.id && own.call == asker.call)) return;
  if (own.pick == pick.id) {
    if (asker.named == pick.id && own.done < tally.most_done) ++own.done;
    if (own.process != asker.process && own.processes < tally.most_processes) ++own.processes;
  } else if (made || own.pick != 0 || asker.named != 0) {
    // Only a rank's first call may leave it behind the others, or it could stay so from try to try.
    own.processes = std::max(1U, tally.most_processes + (made && asker.named == 0 ? 1 : 0));
    own.done = tally.most_done + (made && asker.named != 0 && !tally.ranks.empty() ? 1 : 0);
  } else {
    own.processes = 1;
  }
  own.call = asker.call;
  own.process = asker.process;
  own.pick = pick.id;
  save(state, pick.run, key, std::move(own));
}

void forget_restarts(Ledger& ledger, const JobPick& pick) {
  ledger.drop(pick.run, key_of(pick, Counted::restarts));
}

void count_restore(CoordinatorState& state, OpenVersions& versions, const query::Restoring& query) {
  const query::Asker& asker = query.asker;
  check_job_token(asker.job);
  check_rank(asker.rank, asker.ranks);
  const TallyKey key = key_of(asker, Counted::restores);
  const Ledger::Tally& before = tally_of(state.ledger, query.run, key);
  RankCalls own = calls_of(before, asker.rank);
  if (query.done != (own.call == asker.call)) return;
  own.call = query.done ? 0 : asker.call;
  own.ready = false;
  ++(query.done ? own.done : own.processes);
  if (own.done > before.most_done) end_earlier_tries(state.ledger, versions, query);
  save(state, query.run, key, std::move(own));
  // Ranks that have all tried equally often, and succeeded the last time, are as if none had.
  const Ledger::Tally& after = tally_of(state.ledger, query.run, key);
  // With no version, check_restored must still tell a first restore from a later one.
  if (state.ledger.run(query.run).readable.empty()) return;
  if (after.all_ended == std::uint64_t{after.most_processes} * asker.ranks) state.ledger.drop(query.run, key);
}

std::string get_ready(CoordinatorState& state, const query::Restoring& query) {
  const query::Asker& asker = query.asker;
  const std::string& owner = state.ledger.run(query.run).record.owner;
  if (owner.empty() || owner == asker.job) return "";
  const TallyKey key = key_of(asker, Counted::restores);
  if (RankCalls own = calls_of(tally_of(state.ledger, query.run, key), asker.rank);
      own.call == asker.call && own.call != 0 && !std::exchange(own.ready, true))
    save(state, query.run, key, std::move(own));
  const Ledger::Tally& tally = tally_of(state.ledger, query.run, key);
  const std::uint32_t needed = query.impatient ? tally.unended : asker.ranks;
  if (tally.ready >= needed) return "";
  return fmt::format("the restore has failed or stalled in {} of job {}'s {} ranks", needed - tally.ready,
                     quote(asker.job), asker.ranks);
}

bool restores_late(const Ledger& ledger, const std::string& run, const query::Asker& asker) {
  const Ledger::Tally& tally = tally_of(ledger, run, key_of(asker, Counted::restores));
  const RankCalls own = calls_of(tally, asker.rank);
  return own.call != 0 && own.done < tally.most_done;
}

void forget_restores(Ledger& ledger, const Record& version) {
  const TallyKey own = key_of(version, Counted::restores);
  const Ledger::Run& run = ledger.run(version.run);
  // After a run's first version, those who found none have nothing to go back to.
  const bool first = run.readable.size() == 1;
  const auto end = first ? run.tallies.end() : run.tallies.upper_bound(own);
  for (auto next = first ? run.tallies.begin() : run.tallies.lower_bound(own); next != end;) {
    const auto& [key, tally] = *next++;
    if (key.counted == Counted::restores && tally.changed_after < version.order)
      ledger.drop(version.run, key);
  }
}

PickId pick_of(const Ledger& ledger, const Report& report) {
  if (report.pick != 0) return report.pick;
  return calls_of(tally_of(ledger, report.run, key_of(report, Counted::restarts)), report.writing->rank).pick;
}

Status check_restored(const Ledger& ledger, const Report& report) {
  const Ledger::Tally& tally = tally_of(ledger, report.run, key_of(report, Counted::restores));
  const std::uint32_t rank = report.writing->rank;
  // A restore that failed counts for its rank, since all ranks may have run theirs again because of it.
  if (report.pick != 0 || calls_of(tally, rank).processes >= tally.most_done) return {};
  // A launcher may kill the other ranks as soon as one has exited for want of a version.
  if (tally.most_done == 1 && ledger.run(report.run).readable.empty()) return {};
  return failure(Errc::aborted,
                 "rank {} has restored less often than another, so it may be in an earlier try. Restore and "
                 "save in all ranks with a higher attempt; a rank that restores alone must give --ranks 1",
                 rank);
}

}  // namespace cairn::commit
