#include "commit/overview.hpp"
#include "commit/room/archive_loss.hpp"

#include <ranges>

#include "commit/ledger/line.hpp"
#include "commit/room/room.hpp"
#include "commit/versions/quotas.hpp"
#include "commit/versions/waiting.hpp"

namespace cairn::commit {
namespace {

constexpr std::uint32_t most_runs = 10'000;
constexpr std::uint32_t most_in_timeline = 1000;

using Visible = std::function<bool(const std::string&)>;

/// A run's attempts, from the last of its highest ID downwards.
class Cursor {
 public:
  Cursor(const Ledger& ledger, const Ledger::Run& run)
      : ledger_(&ledger), version_(run.attempts.rbegin()), end_(run.attempts.rend()) {
    load();
  }

  const Record& record() const { return *record_; }
  /// Returns false at the end.
  bool next() {
    if (++back_ == version_->second.size()) back_ = 0, ++version_;
    if (version_ != end_) load();
    return version_ != end_;
  }

 private:
  using Place = decltype(Ledger::Run::attempts)::const_reverse_iterator;

  void load() { record_ = &ledger_->at(version_->second.rbegin()[static_cast<std::ptrdiff_t>(back_)]); }

  const Ledger* ledger_;
  Place version_;
  Place end_;
  std::size_t back_ = 0;
  const Record* record_ = nullptr;
};

// Open versions count as the latest of all.
auto recency(const Cursor& cursor) {
  return std::pair(cursor.record().state == State::open, cursor.record().order);
}

RunStatus status_of(const CoordinatorState& state, const std::string& name) {
  const Ledger::Run& run = state.ledger.run(name);
  RunStatus status{name, run.record.owner, run.readable.size()};
  for (const auto& [version, txn] : run.readable | std::views::reverse) {
    const Record& record = state.ledger.at(txn);
    if (!status.newest_committed) {
      status.newest_committed = version;
      status.committed_step = record.step;
      status.times = record.times;
    }
    if (record.archived()) {
      status.newest_persisted = version;
      status.persisted_step = record.step;
      break;
    }
  }
  return status;
}

// Some may lie below a persisted version.
void count_unpersisted(const CoordinatorState& state, std::vector<RunStatus>& runs) {
  std::map<std::string_view, RunStatus*> by_name;
  for (RunStatus& run : runs) by_name[run.run] = &run;
  for (const auto& [order, txn] : state.ledger.unpersisted()) {
    const Record& record = state.ledger.at(txn);
    const auto listed = by_name.find(record.run);
    if (listed != by_name.end() && listed->second->unpersisted_versions++ == 0)
      listed->second->oldest_unpersisted = state.since(record.times.decided);
  }
}

std::vector<TimelineEntry> timeline_of(const Ledger& ledger, const OpenVersions& versions,
                                       std::vector<Cursor> heap, std::size_t most) {
  std::vector<TimelineEntry> timeline;
  std::ranges::make_heap(heap, {}, recency);
  while (!heap.empty() && timeline.size() < most) {
    std::ranges::pop_heap(heap, {}, recency);
    const Record& stored = heap.back().record();
    const Record& record = stored.state == State::open ? versions.all().at(stored.txn).record : stored;
    // Records from before times were kept have no place on it.
    const bool timed = record.times.opened > 0ms;
    if (timed)
      timeline.push_back({record.run, describe(RunLine(ledger, ledger.run(record.run)).shown(record))});
    if (timed && heap.back().next()) {
      std::ranges::push_heap(heap, {}, recency);
    } else {
      heap.pop_back();
    }
  }
  std::ranges::sort(timeline, {}, [](const TimelineEntry& entry) {
    return std::pair(entry.info.times.opened, entry.info.version);
  });
  return timeline;
}

void add_runs(Activity& activity, const CoordinatorState& state, const OpenVersions& versions,
              const StatusOptions& options, const Visible& shown) {
  std::vector<Cursor> runs;
  for (const auto& [name, run] : state.ledger.runs()) {
    if (state.ledger.exists(name) && shown(name)) runs.emplace_back(state.ledger, run);
  }
  activity.run_count = runs.size();
  const auto listed = std::min<std::ptrdiff_t>({std::ssize(runs), options.runs, most_runs});
  std::ranges::partial_sort(runs, runs.begin() + listed, std::greater(), recency);
  for (const Cursor& run : runs | std::views::take(listed))
    activity.runs.push_back(status_of(state, run.record().run));
  for (RunStatus& run : activity.runs)
    run.usage = usage_of(state.ledger, versions, state.ledger.run(run.run));
  count_unpersisted(state, activity.runs);
  activity.timeline =
      timeline_of(state.ledger, versions, std::move(runs), std::min(options.timeline, most_in_timeline));
}

std::vector<PrefixUsage> largest_prefixes(const Ledger& ledger, const OpenVersions& versions,
                                          const Grant& caller, std::size_t most) {
  std::vector<RunUsage> runs;
  for (const auto& [name, run] : ledger.runs()) {
    if (run.takes_bytes() && caller.allows(Access::read, name))
      runs.push_back({name, usage_of(ledger, versions, run)});
  }
  std::vector<PrefixUsage> sums = sum_by_prefix(runs, quota_sums(ledger, versions, caller), "");
  std::ranges::sort(sums, {}, [](const PrefixUsage& sum) {
    return std::pair(~(sum.usage.buffer_bytes + sum.usage.archive_bytes), std::string_view(sum.prefix));
  });
  sums.resize(std::min(sums.size(), most));
  return sums;
}

}  // namespace

Activity overview(const CoordinatorState& state, const OpenVersions& versions, const DrainPlan& drain,
                  const RepairPlan& repair, const StatusOptions& options, const Grant& caller) {
  const Visible shown = [&](const std::string& run) {
    return (options.run.empty() || run == options.run) && caller.allows(Access::read, run);
  };
  const Room room = with_kept(state, survey_room(state, versions));
  const DrainPace pace = drain.pace();
  const std::uint64_t backlog = state.ledger.unpersisted_totals().stored_bytes;
  Activity activity{
      state.wall,
      {room.limit, room.unpersisted, room.open, room.free()},
      {backlog - std::min(backlog, pace.sent_bytes), pace.bytes_per_s, pace.time_for(backlog), pace.stalled}};
  // The pace says nothing of these.
  if (const std::uint64_t again = bytes_to_drain_again(state.ledger); again > 0) {
    activity.drain.left_bytes += again;
    activity.drain.time_left.reset();
  }
  add_runs(activity, state, versions, options, shown);
  if (options.runs > 0 && options.run.empty())
    activity.prefixes = largest_prefixes(state.ledger, versions, caller, std::min(options.runs, most_runs));

  for (const auto& [txn, version] : versions.all()) {
    if (shown(version.record.run))
      activity.open.emplace_back(explain(state, version, pace)).step = version.record.step;
  }
  std::ranges::sort(activity.open, {},
                    [](const OpenStatus& open) { return std::pair(-open.age, open.version); });

  activity.exposed = repair.exposed();
  std::erase_if(activity.exposed, [&](const Exposure& exposure) { return !shown(exposure.run); });
  std::ranges::sort(activity.exposed, {}, [](const Exposure& exposure) {
    return std::tuple(exposure.spare_nodes.value_or(UINT32_MAX), exposure.trouble.empty(), exposure.version);
  });
  activity.exposed.resize(std::min(activity.exposed.size(), Activity::most_exposed));
  return activity;
}

}  // namespace cairn::commit
