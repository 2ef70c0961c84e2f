#include "commit/prune/prune_guard.hpp"

#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr int most_at_once = 8;

}  // namespace

std::set<std::string> PruneGuard::take_checked_runs() {
  just_persisted_.clear();
  for (const Event& event : state_.events) {
    const auto* change = std::get_if<event::Changed>(&event);
    if (change != nullptr && change->record.state == State::persisted)
      just_persisted_.insert(change->record.txn);
  }
  std::set<std::string> runs;
  for (auto& [run, round] : rounds_) {
    if (!round.awaited.empty() && collect(run, round)) runs.insert(run);
  }
  std::erase_if(failures_, [&](const auto& entry) {
    return evidence_.passes({entry.second}) && (runs.insert(entry.first), true);
  });
  passed_.clear();
  std::erase_if(doubted_, [&](const auto& entry) {
    const auto& [run, check] = entry;
    if (const Record& fallback = state_.ledger.at(check.query.txn); fallback.archived()) {
      if (evidence_.passes({check.query})) {
        passed_.emplace(run, check);
      } else if (!keeps_failing(fallback.txn) || fallback_of(state_.ledger, run) == &fallback) {
        return false;
      }
    }
    return runs.insert(run), true;
  });
  return runs;
}

bool PruneGuard::collect(const std::string& run, Round& round) {
  int running = 0;
  for (auto txn = round.awaited.begin(); txn != round.awaited.end() && running < most_at_once;) {
    if (const query::CheckArchived query{*txn, round.call}; evidence_.passes({query})) {
      round.seen.insert(*txn);
    } else if (keeps_failing(*txn)) {
      failures_.emplace(run, query);
    } else {
      ++running, ++txn;
      continue;
    }
    txn = round.awaited.erase(txn);
  }
  return round.awaited.empty();
}

std::vector<VersionId> PruneGuard::may_prune(const std::string& run, const std::vector<VersionId>& due,
                                             const std::vector<const Record*>& stand_ins) {
  if (due.empty()) return rounds_.erase(run), due;
  // Later ones are found whole as they are persisted. To wait for those too could starve a quick run's rule.
  const VersionId newest = state_.ledger.run(run).readable.rbegin()->first;
  Round& round = rounds_.try_emplace(run, Round{state_.random(), newest, state_.now}).first->second;
  round.awaited.clear();
  for (const Record* record : stand_ins) {
    if (record->version <= round.newest && !round.seen.contains(record->txn))
      round.awaited.insert(record->txn);
  }
  if (!round.awaited.empty()) return {};
  std::vector<VersionId> allowed = allowed_by_fallback(run, due);
  if (!allowed.empty()) rounds_.erase(run);
  return allowed;
}

// It must just have been found whole, or be known not to be. See first_to_read.
std::vector<VersionId> PruneGuard::allowed_by_fallback(const std::string& run,
                                                       const std::vector<VersionId>& due) {
  const Ledger& ledger = state_.ledger;
  const Record* fallback = fallback_of(ledger, run);
  if (fallback == nullptr || fallback->loss) return due;
  // One that has just been persisted is in the buffer, but what it borrows may not be.
  const auto to_read = [&](bool fresh, const std::vector<VersionId>& pruned) {
    return (fresh ? first_without_spare : first_to_read)(ledger, run, pruned);
  };
  bool fresh = just_persisted_.contains(fallback->txn);
  if (fresh && to_read(fresh, due) == reads_nothing) return due;
  std::vector<VersionId> allowed;
  if (const auto entry = passed_.find(run); entry != passed_.end()) {
    const Fallback& passed = entry->second;
    const Record& checked = ledger.at(passed.query.txn);
    if (&checked == fallback) {
      allowed = due;
    } else if (checked.archived() && !checked.unfit && fallback->version > passed.newest) {
      // A quick run has persisted another by the end of each check.
      std::ranges::set_intersection(due, passed.pruned, std::back_inserter(allowed));
      fresh = true;
    }
    if (to_read(passed.fresh, allowed) < passed.query.reads_from) allowed.clear();
  }
  if (allowed == due || doubted_.contains(run)) return allowed;
  const auto versions = ledger.run(run).readable | std::views::reverse;
  const auto newest = std::ranges::find_if(
      versions, [&](const auto& one) { return ledger.at(one.second).state == State::persisted; });
  const query::CheckArchived query{fallback->txn, state_.random(), false, to_read(fresh, due)};
  doubted_.emplace(run, Fallback{query, newest->first, fresh, due});
  evidence_.passes({query});
  return allowed;
}

std::set<VersionId> PruneGuard::unshown(const std::string& run) const {
  std::set<VersionId> versions;
  for (auto [entry, end] = failures_.equal_range(run); entry != end; ++entry)
    versions.insert(state_.ledger.at(entry->second.txn).version);
  return versions;
}

bool PruneGuard::prunes_soon(const std::string& run) const {
  const auto round = rounds_.find(run);
  return round != rounds_.end() && state_.now - round->second.began < query::ByTxn::longest_wait;
}

}  // namespace cairn::commit
