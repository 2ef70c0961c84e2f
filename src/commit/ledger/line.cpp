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
    : ledger_(ledger), run_(run), unwalked_(last) {}

bool RunLine::walk() const {
  if (unwalked_ == nullptr) return false;
  const Fork fork = unwalked_->fork.value_or(Fork{});
  stretches_.push_back({fork.version, unwalked_->version});
  unwalked_ = fork.parent ? committed_as(ledger_, run_, *fork.parent) : nullptr;
  // A gap in the archive's log may have taken that record.
  if (fork.parent && unwalked_ == nullptr) unwalked_ = predecessor_of(ledger_, run_, *fork.parent);
  return true;
}

bool RunLine::contains(VersionId version) const {
  while (stretches_.empty() || stretches_.back().first > version) {
    if (!walk()) return false;
  }
  return version <= std::ranges::lower_bound(stretches_, version, std::greater(), &Stretch::first)->last;
}

const Record* RunLine::newest_fit(const std::function<bool(const Record&)>& wanted) const {
  return newest([&](const Record& record) { return !record.unfit && (!wanted || wanted(record)); });
}

const Record* RunLine::newest(const std::function<bool(const Record&)>& wanted, VersionId highest) const {
  for (std::size_t place = 0; place < stretches_.size() || walk(); ++place) {
    const auto [first, last] = stretches_[place];
    if (first > highest) continue;
    const std::ranges::subrange stretch(run_.readable.lower_bound(first),
                                        run_.readable.upper_bound(std::min(last, highest)));
    for (const auto& [version, txn] : std::views::reverse(stretch)) {
      if (const Record& record = ledger_.at(txn); wanted(record)) return &record;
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

VersionId highest_committed(const Ledger& ledger, const Ledger::Run& run) {
  for (const VersionId version : run.attempts | std::views::keys | std::views::reverse) {
    if (committed_as(ledger, run, version) != nullptr) return version;
  }
  return 0;
}

const Record& original_of(const Ledger& ledger, const Record& version) {
  const Record* original = &version;
  while (const Record* base = original->inherits() ? ledger.find(original->base.value().txn) : nullptr) {
    // Up to release 0.5.0 a copy was not marked, but it has its base's step and bytes, and none of its own.
    const Totals& own = original->totals;
    const bool is_old_copy = !original->borrowed && own.footprint > 0 &&
                             own.footprint == own.index_footprint &&
                             std::tie(original->step, own.bytes, own.blocks) ==
                                 std::tie(base->step, base->totals.bytes, base->totals.blocks);
    if (!original->copy && !is_old_copy) break;
    original = base;
  }
  return *original;
}

const Record* newest_fit(const Ledger& ledger, const Ledger::Run& run,
                         const std::function<bool(const Record&)>& wanted) {
  return RunLine(ledger, run).newest_fit(wanted);
}

const Record* restart_point(const Ledger& ledger, const Ledger::Run& run) {
  return RunLine(ledger, run).newest_fit();
}

const Record* persisted_point(const Ledger& ledger, const std::string& run) {
  return newest_fit(ledger, ledger.run(run),
                    [](const Record& record) { return record.state == State::persisted; });
}

const Record* version_at(const Ledger& ledger, const Ledger::Run& run, std::int64_t step) {
  return newest_fit(ledger, run, [step](const Record& record) { return record.step == step; });
}

}  // namespace cairn::commit
