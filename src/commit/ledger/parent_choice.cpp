#include "commit/ledger/parent_choice.hpp"

#include <ranges>

#include "commit/ledger/branch_check.hpp"
#include "commit/ledger/line.hpp"

namespace cairn::commit {
namespace {

/// What a save knows of the state that it holds. A read counts only until the next save.
struct SaveState {
  const Record* opened = nullptr;    ///< What its Store has last read.
  const Record* restored = nullptr;  ///< What its job has last restored, or restarted from.
  const Record* saved = nullptr;     ///< The job's last version, which may be open.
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
  const Record* saved = last_saved(ledger, run, report, lowest);
  const auto read = [&](const std::optional<Source>& source) {
    const bool holds = source && (saved == nullptr || saved->version < source->next);
    return holds ? committed_as(ledger, run, source->version) : nullptr;
  };
  // A Store may have saved under another token.
  const Record* begun = report.source ? committed_as(ledger, run, report.source->next) : nullptr;
  return {.opened = begun == nullptr || begun->state == State::lost ? read(report.source) : nullptr,
          .restored = read(last_restored(run, report.job, report.origin)),
          .saved = saved};
}

/// Whether the job has had that version's state, and has since opened one that led to it.
bool looks_back(const RunLine& line, const Report& report, const SaveState& state, const Record& point) {
  if (state.opened == nullptr || state.opened->version >= point.version ||
      !line.contains(state.opened->version))
    return false;
  const auto reaches = [&](const Record* one) { return one != nullptr && one->version >= point.version; };
  return reaches(state.saved) || reaches(state.restored) ||
         (report.next_step && report.next_step->opened >= point.version);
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
  const auto first_of = [&](std::initializer_list<const Record*> known) -> const Record* {
    const auto* found = std::ranges::find_if(known, [&](const Record* one) {
      return one != nullptr && one->version < report.writing->version &&
             (!step || one->step < step || (one->step == step && !one->unfit));
    });
    return found == known.end() ? nullptr : *found;
  };
  const VersionId lowest = branches || point == nullptr ? 0 : point->version;
  SaveState state = state_of(ledger, run, report, lowest);
  if (branches) {
    const Record* base = options.base ? committed_as(ledger, run, *options.base) : nullptr;
    if (base != nullptr && step && base->step == step) return base;
    const bool rises = stepped != nullptr && stepped->step < step;
    // A program may say `branch` at every save, and read an old version for a plot.
    if (rises && looks_back(line, report, state, *point)) {
      state.opened = nullptr;
      base = point;
    }
    if (const Record* known = first_of({state.opened, state.restored, state.saved, base})) return known;
    if (!step) return &before;
    if (stepped == nullptr || rises) return point;
    return line.newest_fit([&](const Record& one) { return one.step && one.step < step; });
  }
  if (const Record* read = first_of({state.opened, state.restored}); falls && read != nullptr && read->step)
    return read;
  // From here on it passes over none but unfit versions.
  if (point == &before) return &before;
  for (const Record* known : {state.opened, state.restored, state.saved}) {
    if (first_of({known}) != nullptr &&
        (point == nullptr || (known->version >= lowest && line.contains(known->version))))
      return known;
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

std::optional<Fork> way_back(const Ledger& ledger, const Record& record) {
  const Ledger::Run& run = ledger.run(record.run);
  Fork fork{record.version, record.parent};
  bool goes_back = record.fork.has_value();
  while (fork.parent && !run.readable.contains(*fork.parent)) {
    const Record* tried = ledger.find(record.run, *fork.parent, record.job, std::nullopt);
    if (tried == nullptr || tried->state != State::aborted) break;
    goes_back |= tried->fork.has_value();
    fork.parent = tried->parent;
  }
  return goes_back ? std::optional(fork) : std::nullopt;
}

void settle_parent(const Ledger& ledger, History history, Record& record) {
  const Ledger::Run& run = ledger.run(record.run);
  const bool branches = record.fork && history == History::branch;
  const std::optional<Fork> back = way_back(ledger, record);
  if (back) record.parent = back->parent;
  const Record* newest = newest_of(ledger, run);
  // A job may open its versions in any order, so a lower one may have taken the same way back meanwhile.
  const bool follows_sibling = newest != nullptr && !branches && newest->order > record.order &&
                               newest->fork && newest->fork->parent == record.parent;
  if (newest == nullptr) {
    record.parent.reset();
    record.fork.reset();
  } else if (back && record.parent != newest->version && !follows_sibling) {
    record.fork = back;
  } else {
    record.parent = newest->version;
    record.fork = newest->fork;
  }
}

}  // namespace cairn::commit
