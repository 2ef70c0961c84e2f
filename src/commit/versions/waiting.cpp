#include "commit/versions/waiting.hpp"

#include <fmt/ranges.h>

#include "base/text.hpp"
#include "base/units.hpp"
#include "commit/versions/quotas.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_listed = 16;
constexpr std::size_t most_named = 3;
// A home keeps routine progress to itself for up to two seconds.
constexpr Millis notably_idle = 3s;

std::vector<AwaitedRanks> awaited_ranks(const RankSet& ranks, std::uint32_t size) {
  std::vector<AwaitedRanks> spans;
  std::uint32_t next = 0;
  const auto add_absent = [&](std::uint32_t end) {
    if (next < end) spans.push_back({next, end - 1, false, {}, ranks.clock()});
  };
  for (const auto& [number, rank] : ranks.present()) {
    add_absent(number);
    next = number + 1;
    if (ranks.rests(rank)) continue;
    const Millis idle = ranks.clock() - ranks.progressed(rank);
    AwaitedRanks* last = spans.empty() ? nullptr : &spans.back();
    // One rank that is stuck must not be hidden among its busy neighbours.
    if (last != nullptr && last->arrived && last->last + 1 == number && last->host == rank.host &&
        (last->idle >= notably_idle) == (idle >= notably_idle)) {
      last->last = number;
      last->idle = std::max(last->idle, idle);
    } else {
      spans.push_back({number, number, true, rank.host, idle});
    }
  }
  add_absent(size);
  const auto kept =
      std::ssize(spans) < std::ptrdiff_t{most_listed} ? spans.end() : spans.begin() + most_listed;
  std::ranges::partial_sort(spans, kept, {}, [](const AwaitedRanks& span) {
    return std::tuple(-span.idle, span.arrived, span.first);
  });
  spans.erase(kept, spans.end());
  return spans;
}

std::string name_awaited(const OpenStatus& status) {
  std::vector<std::string> names;
  std::uint32_t unnamed = status.ranks - status.finished;
  for (const AwaitedRanks& span : status.awaited) {
    if (names.size() == most_named) break;
    unnamed -= span.last - span.first + 1;
    std::string& name =
        names.emplace_back(span.first == span.last ? fmt::format("rank {}", span.first)
                                                   : fmt::format("ranks {}-{}", span.first, span.last));
    if (!span.arrived) {
      name += " (not arrived)";
    } else if (span.idle >= notably_idle) {
      name += fmt::format(" on {} (no progress for {})", quote(span.host), format_roughly(span.idle));
    } else {
      name += fmt::format(" on {} (writing)", quote(span.host));
    }
  }
  return fmt::format("{}{}", fmt::join(names, ", "), unnamed > 0 ? fmt::format(" and {} more", unnamed) : "");
}

std::string when_room_returns(const Ledger& ledger, const DrainPace& pace) {
  if (ledger.unpersisted().empty()) return "other open versions hold it, or too few nodes are up";
  if (pace.stalled) return "the buffer is full and the drain is stalled";
  const auto time = pace.time_for(ledger.at(ledger.unpersisted().begin()->second).totals.stored_bytes);
  return time > 100ms
             ? fmt::format("the buffer is full, and the drain frees more in about {}", format_roughly(*time))
             : "the buffer is full, and the drain is under way";
}

std::pair<Cause, std::string> cause_of(const CoordinatorState& state, const OpenVersion& version,
                                       const DrainPace& pace, const OpenStatus& status) {
  if (version.quota) return {Cause::room, fmt::format("room: {} is full", name_buffer_quota(*version.quota))};
  if (version.blocked) return {Cause::room, "room: " + when_room_returns(state.ledger, pace)};
  if (version.awaits_prunes)
    return {Cause::room,
            "room: its archive quota is full until earlier versions are persisted, and a rule prunes"};
  if (version.look_wait > 0ms)
    return {Cause::room, "room: older versions are evicted only once they have been seen in the archive"};
  if (!version.finished()) {
    if (version.ranks.any_held()) return {Cause::nodes, "nodes that are down or full to take its shards"};
    return {Cause::ranks, name_awaited(status)};
  }
  const std::string trouble = version.trouble.ok() ? "" : ": " + version.trouble.message;
  if (!version.indexed()) return {Cause::index, "its index to be built" + trouble};
  const VersionId lowest = state.ledger.run(version.record.run).open.begin()->first;
  if (lowest != version.record.version)
    return {Cause::lower_version, fmt::format("version {}, which is lower and still open", lowest)};
  return {Cause::repair, "repair" + trouble};
}

}  // namespace

OpenStatus explain(const CoordinatorState& state, const OpenVersion& version, const DrainPace& pace) {
  const Record& record = version.record;
  OpenStatus status{.run = record.run,
                    .version = record.version,
                    .job = record.job,
                    .age = state.since(record.times.opened),
                    .room_wait = record.times.room_wait,
                    .claimed_bytes = version.ranks.room(),
                    .ranks = record.ranks,
                    .arrived = version.ranks.arrived(),
                    .finished = version.finished() ? record.ranks : version.ranks.resting()};
  if (!version.finished()) status.awaited = awaited_ranks(version.ranks, record.ranks);
  std::tie(status.waiting_for, status.why) = cause_of(state, version, pace, status);
  return status;
}

std::string name_commit(const CoordinatorState& state, const OpenVersions& versions,
                        const OpenVersion& version) {
  const std::string name = name_of(version.record);
  const auto held_back = [](const OpenVersion& open) {
    return open.blocked || open.awaits_prunes || open.look_wait > 0ms || open.ranks.any_held();
  };
  if (held_back(version)) return name + " to get room and commit";
  bool awaits_ranks = false;
  for (const auto& [lower, txn] : state.ledger.run(version.record.run).open) {
    awaits_ranks |= lower <= version.record.version && !versions.all().at(txn).finished();
    if (lower < version.record.version && held_back(versions.all().at(txn)))
      return fmt::format("{}, and so for version {}, to get room and commit", name, lower);
  }
  // No deadline ends that wait meanwhile. The other version is not named, as it may be of another run.
  if (awaits_ranks && version.ranks.excused())
    return name + ", and so for another version of its job, to get room and commit";
  return name + " to commit";
}

}  // namespace cairn::commit
