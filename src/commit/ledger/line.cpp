#include "commit/ledger/line.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

/// The nearest version below that ID which has committed and is not lost.
const Record* predecessor_of(const Ledger& ledger, const Ledger::Run& run, VersionId version) {
  for (auto entry = run.attempts.lower_bound(version); entry != run.attempts.begin();) {
    const Record* record = committed_as(ledger, run, (--entry)->first);
    if (record != nullptr && record->state != State::lost) return record;
  }
  return nullptr;
}

}  // namespace

RunLine::RunLine(const Ledger& ledger, const Ledger::Run& run)
    : RunLine(ledger, run, newest_of(ledger, run)) {}

RunLine::RunLine(const Ledger& ledger, const Ledger::Run& run, const Record* last)
    : ledger_(ledger), run_(run) {
  while (last != nullptr) {
    const Fork fork = last->fork.value_or(Fork{});
    stretches_.emplace(last->version, fork.version);
    if (!fork.parent) break;
    last = committed_as(ledger, run, *fork.parent);
    // A gap in the archive's log may have taken that record.
    if (last == nullptr) last = predecessor_of(ledger, run, *fork.parent);
  }
}

bool RunLine::contains(VersionId version) const {
  const auto stretch = stretches_.lower_bound(version);
  return stretch != stretches_.end() && stretch->second <= version;
}

const Record* RunLine::newest_fit(const std::function<bool(const Record&)>& wanted) const {
  for (const auto& [last, first] : std::views::reverse(stretches_)) {
    const std::ranges::subrange stretch(run_.readable.lower_bound(first), run_.readable.upper_bound(last));
    for (const auto& [version, txn] : std::views::reverse(stretch)) {
      if (const Record& record = ledger_.at(txn); !record.unfit && (!wanted || wanted(record)))
        return &record;
    }
  }
  return nullptr;
}

Record RunLine::shown(Record record) const {
  record.abandoned = record.readable() && !contains(record.version);
  if (record.parent || record.fork || record.revision == 0) return record;
  if (const Record* before = predecessor_of(ledger_, run_, record.version)) record.parent = before->version;
  return record;
}

const Record* newest_of(const Ledger& ledger, const Ledger::Run& run) {
  return run.readable.empty() ? nullptr : &ledger.at(run.readable.rbegin()->second);
}

const Record* committed_as(const Ledger& ledger, const Ledger::Run& run, VersionId version) {
  const auto attempts = run.attempts.find(version);
  if (attempts == run.attempts.end()) return nullptr;
  for (const TxnId txn : std::views::reverse(attempts->second)) {
    if (const Record& record = ledger.at(txn); record.revision > 0) return &record;
  }
  return nullptr;
}

const Record* newest_fit(const Ledger& ledger, const Ledger::Run& run,
                         const std::function<bool(const Record&)>& wanted) {
  return RunLine(ledger, run).newest_fit(wanted);
}

const Record* restart_point(const Ledger& ledger, const Ledger::Run& run) {
  return RunLine(ledger, run).newest_fit();
}

}  // namespace cairn::commit
