#include "commit/ledger/parent_choice.hpp"

#include <ranges>

#include "commit/ledger/branch_check.hpp"
#include "commit/ledger/line.hpp"

namespace cairn::commit {
namespace {

/// What a save knows of the state that it holds.
struct SaveState {
  const Record* read = nullptr;   ///< The version that its job has last read, unless that has saved since.
  const Record* saved = nullptr;  ///< The job's last version, which may be open.
};

/// The highest version below this ID that is readable or open.
const Record* version_before(const Ledger& ledger, const Ledger::Run& run, VersionId version) {
  const auto later = run.open.lower_bound(version);
  return later == run.open.begin() ? newest_of(ledger, run) : &ledger.at(std::prev(later)->second);
}

const Record* last_saved(const Ledger& ledger, const Ledger::Run& run, const Report& report,
                         VersionId lowest) {
  const std::ranges::subrange earlier(run.attempts.lower_bound(lowest),
                                      run.attempts.lower_bound(report.writing->version));
  for (const auto& [version, txns] : std::views::reverse(earlier)) {
    const Record& record = ledger.at(txns.back());
    if (record.state != State::aborted && saved_by(record, report)) return &record;
  }
  return nullptr;
}

/// It looks for the job's saves only from `lowest` up.
SaveState state_of(const Ledger& ledger, const Ledger::Run& run, const Report& report, VersionId lowest) {
  SaveState state{.saved = last_saved(ledger, run, report, lowest)};
  for (const auto& source : {report.source, last_restored(run, report.job, report.origin)}) {
    if (state.read == nullptr && source && (state.saved == nullptr || state.saved->version < source->next))
      state.read = committed_as(ledger, run, source->version);
  }
  return state;
}

const Record* parent_for(const Ledger& ledger, const Ledger::Run& run, const Report& report,
                         const Record& before) {
  const WriteOptions& options = report.writing->options;
  const std::optional<std::int64_t> step = options.step;
  const bool branches = options.history == History::branch;
  const RunLine line(ledger, run);
  const Record* point = before.state == State::open ? &before : line.newest_fit();
  const Record* stepped = point == nullptr || point->step
                              ? point
                              : line.newest_fit([](const Record& one) { return one.step.has_value(); });
  const bool falls = step && stepped != nullptr && step < stepped->step;
  if (!branches && !falls && point == &before) return &before;

  // A save does not come from a later step, nor from the unfit try at its own.
  const auto may_precede = [&](const Record* one) {
    return one != nullptr && one->version < report.writing->version &&
           (!step || one->step < step || (one->step == step && !one->unfit));
  };
  const VersionId lowest = branches || point == nullptr ? 0 : point->version;
  const SaveState state = state_of(ledger, run, report, lowest);
  if (branches) {
    const Record* base = options.base ? committed_as(ledger, run, *options.base) : nullptr;
    for (const Record* known : {state.read, state.saved, base}) {
      if (may_precede(known)) return known;
    }
    if (!step) return &before;
    if (stepped == nullptr || stepped->step < step) return point;
    return line.newest_fit([&](const Record& one) { return one.step && one.step < step; });
  }
  if (falls && may_precede(state.read) && state.read->step) return state.read;
  // From here on it passes over none but unfit versions.
  if (point == &before) return &before;
  for (const Record* known : {state.read, state.saved}) {
    if (may_precede(known) && known->version >= lowest && line.contains(known->version)) return known;
  }
  return report.next_step ? point : &before;
}

}  // namespace

void choose_parent(const Ledger& ledger, const Report& report, Record& record) {
  const Ledger::Run& run = ledger.run(record.run);
  const Record* before = version_before(ledger, run, record.version);
  const Record* parent = before == nullptr ? nullptr : parent_for(ledger, run, report, *before);
  record.parent = parent == nullptr ? std::nullopt : std::optional(parent->version);
  record.fork = parent == before ? std::nullopt : std::optional(Fork{record.version, record.parent});
}

void settle_parent(const Ledger& ledger, History history, Record& record) {
  const Ledger::Run& run = ledger.run(record.run);
  const bool branches = record.fork && history == History::branch;
  bool goes_back = record.fork.has_value();
  // It takes the place of a parent that was aborted.
  while (record.parent && !run.readable.contains(*record.parent)) {
    const Record* tried = ledger.find(record.run, *record.parent, record.job, std::nullopt);
    if (tried == nullptr || tried->state != State::aborted) break;
    goes_back |= tried->fork.has_value();
    record.parent = tried->parent;
  }
  const Record* newest = newest_of(ledger, run);
  // A job may open its versions in any order, so a lower one may have taken the same way back meanwhile.
  const bool follows_sibling = newest != nullptr && !branches && newest->order > record.order &&
                               newest->fork && newest->fork->parent == record.parent;
  if (newest == nullptr) {
    record.parent.reset();
    record.fork.reset();
  } else if (goes_back && record.parent != newest->version && !follows_sibling) {
    record.fork = {record.version, record.parent};
  } else {
    record.parent = newest->version;
    record.fork = newest->fork;
  }
}

}  // namespace cairn::commit
