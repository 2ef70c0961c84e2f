#include "commit/prune/former_guesses.hpp"

#include "commit/ledger/line.hpp"
#include "commit/prune/retention.hpp"

namespace cairn::commit {
namespace {

/// The version that the most saves without steps had led to, if the restart point has not come as far.
std::set<VersionId> ahead_of(const Ledger& ledger, const Ledger::Run& run, const RunLine& line,
                             const Record& point) {
  const Record* furthest = &point;
  for (const auto& [version, txn] : std::views::reverse(run.readable)) {
    if (const Record& record = ledger.at(txn);
        record.streak > furthest->streak && !record.unfit && line.contains(version))
      furthest = &record;
  }
  return furthest == &point ? std::set<VersionId>() : std::set{furthest->version};
}

/// What the run's rule would keep if the branch had another of its sources as its parent. With no rule, those
/// sources that it has abandoned.
std::set<VersionId> kept_for_other_parents(const Ledger& ledger, const Ledger::Run& run, const RunLine& line,
                                           const Record& branch) {
  std::set<VersionId> kept;
  const auto on_line = [&](VersionId version) { return line.contains(version); };
  if (!run.rule.keep) {
    for (const VersionId source : branch.other_sources) {
      if (run.readable.contains(source) && !on_line(source)) kept.insert(source);
    }
    return kept;
  }
  std::set<VersionId> last;
  keep_last(ledger, run, run.rule.keep->keep_last, on_line, last);
  if (!last.contains(branch.version)) return {};
  for (const VersionId source : branch.other_sources) {
    const RunLine other(ledger, run, committed_as(ledger, run, source));
    const auto on_other = [&](VersionId one) {
      return one >= branch.version ? on_line(one) : other.contains(one);
    };
    keep_last(ledger, run, run.rule.keep->keep_last, on_other, kept);
  }
  std::erase_if(kept, [&](VersionId version) { return last.contains(version); });
  return kept;
}

/// The guess is cleared last, so that a new coordinator finishes what a failover cuts short.
void pin(CoordinatorState& state, const Ledger::Run& run, const std::set<VersionId>& versions, TxnId guess) {
  for (const VersionId version : versions) {
    Record record = state.ledger.at(run.readable.at(version));
    if (std::exchange(record.pinned, true)) continue;
    ++record.revision;
    state.announce(record);
    state.ledger.save(record.run,
                      Deed{"marked", version, "pinned, as an earlier release spared it", {}, state.wall});
  }
  Record record = state.ledger.at(guess);
  record.streak = 0;
  record.other_sources.clear();
  state.ledger.save(record);
}

}  // namespace

void pin_what_guesses_spared(CoordinatorState& state) {
  if (std::exchange(state.guesses_are_pinned, true)) return;
  const Ledger& ledger = state.ledger;
  for (const auto& [name, run] : ledger.runs()) {
    if (run.being_removed()) continue;
    const RunLine line(ledger, run);
    const Record* point = line.newest_fit();
    for (const auto& [version, txn] : std::map(run.readable)) {
      const Record& record = ledger.at(txn);
      std::set<VersionId> spared;
      if (&record == point && record.streak > 0) spared = ahead_of(ledger, run, line, record);
      if (!record.other_sources.empty() && line.contains(version))
        spared.merge(kept_for_other_parents(ledger, run, line, record));
      if (!spared.empty()) pin(state, run, spared, txn);
    }
  }
}

}  // namespace cairn::commit
