#include "commit/room/room.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"
#include "commit/room/room_allocator.hpp"

namespace cairn::commit {
namespace {

// Full nodes may be about to hear that they can evict, or to delete what was aborted.
constexpr Millis full_nodes_grace = 10s;
// A node says that its file system is full a little after its size has shrunk for that reason.
constexpr Millis shrinking_grace = 2s;
// Enough for nodes to pass over a version that the archive does not show, and to have the next looked for.
constexpr Millis look_grace = 8s;
// A longer deadline than the default is not had at others' cost.
constexpr Millis longest_stall = 60s;

// Runs take their places in opening order, and each fills its places in ID order.
Line form_line(const CoordinatorState& state, OpenVersions& versions) {
  Line line;
  for (auto& [txn, version] : versions.all()) line.push_back(&version);
  std::ranges::sort(line, {}, [](const OpenVersion* version) { return version->record.order; });
  std::map<std::string_view, std::map<VersionId, TxnId>::const_iterator> next;
  for (OpenVersion*& place : line) {
    const std::string& run = place->record.run;
    auto& lowest = next.try_emplace(run, state.ledger.run(run).open.begin()).first->second;
    place = &versions.all().at(lowest++->second);
  }
  return line;
}

// Slack saves a round trip for each segment. It is not counted as used, so it is kept to a fraction of the
// free room and taken back as that shrinks.
void set_slack(OpenVersions& versions, OpenVersion& version, std::uint64_t share) {
  const std::uint64_t slack = share / 4 / version.record.ranks;
  if (slack > version.slack / 2 && slack / 2 <= version.slack) return;
  if (std::exchange(version.slack, slack) == slack) return;
  versions.tell_all_their_room(version);
}

// The share of `used` that lies on nodes that are down, leaving or avoided is counted against the others
// already. It goes by slots: a successor that has yet to start has none, and what a predecessor had is owed
// to another.
std::uint64_t unevenness_beyond(const NodeSessions& roster, std::uint64_t used) {
  const ClusterMap& map = roster.map();
  std::uint64_t slots = 0;
  std::uint64_t slots_elsewhere = 0;
  for (const Group& group : map.groups) {
    for (const Slot& slot : group) {
      slots += slot.empty() ? 0 : 1;
      slots_elsewhere += slot.empty() || map.takes_new_segments(slot.front()) ? 0 : 1;
    }
  }
  std::uint64_t here = 0;
  for (const NodeId node : roster.writable_nodes()) here += roster.facts(node).due_bytes();
  const std::uint64_t elsewhere =
      std::min(used / std::max<std::uint64_t>(slots, 1) * slots_elsewhere, used - std::min(used, here));
  const std::uint64_t unevenness = roster.unevenness();
  return unevenness - std::min(unevenness, elsewhere);
}

bool any_nearly_full(const NodeSessions& roster) {
  return std::ranges::any_of(roster.taking_nodes(),
                             [&](NodeId node) { return nearly_full(roster.facts(node)); });
}

// Whether nodes turn its shards away, though it has been granted the room.
bool meets_full_nodes(const NodeSessions& roster, const OpenVersion& version) {
  return version.ranks.any_held() && any_nearly_full(roster);
}

bool waits_for_room(const NodeSessions& roster, const OpenVersion& version) {
  return version.blocked || meets_full_nodes(roster, version);
}

bool room_will_return(const CoordinatorState& state, const Line& line) {
  return !state.ledger.unpersisted().empty() || std::ranges::any_of(line, [&](const OpenVersion* version) {
    return will_commit(state.ledger, *version);
  });
}

// A job that waits for the drain in one version can do nothing in its others.
void excuse_jobs_that_wait(const CoordinatorState& state, const Line& line) {
  JobSet jobs(state.ledger);
  if (room_will_return(state, line)) {
    for (const OpenVersion* version : line) {
      if (waits_for_room(state.roster, *version)) jobs.insert(version->record);
    }
  }
  for (OpenVersion* version : line) version->ranks.excuse(jobs.contains(version->record));
}

bool sizes_differ(const NodeSessions& roster) {
  const auto size = [&](NodeId node) { return roster.facts(node).capacity_bytes; };
  const std::vector<NodeId> nodes = roster.taking_nodes();
  return std::ranges::adjacent_find(nodes, std::not_equal_to(), size) != nodes.end();
}

Victim never_fits(const OpenVersion& version, std::uint64_t whole) {
  return {{version.record.txn,
           fmt::format("with its parity it can never fit in the buffer, which takes {}; write less or "
                       "enlarge the buffer",
                       format_size(whole))}};
}

// One that asked not to wait, has waited too long, or can never fit.
Victim find_refused(const CoordinatorState& state, const Line& line, const OpenVersions& versions) {
  if (std::ranges::none_of(line, &OpenVersion::blocked)) return std::nullopt;
  const Room room = survey_room(state, versions);
  const std::uint64_t whole = writable(state.roster.full_capacity());
  std::uint64_t needed = room.unpersisted + room.open;
  for (const OpenVersion* version : line) {
    if (!version->blocked) continue;
    const TxnId txn = version->record.txn;
    if (whole > 0 && version->ranks.room() + version->ranks.shortfall() > whole &&
        (!sizes_differ(state.roster) || version->record.times.room_wait > shrinking_grace))
      return never_fits(*version, whole);
    // Nodes report at different moments, so one that fills fast seems fuller than the rest. Unevenness alone
    // refuses a version only when all have had time to report again.
    needed += version->ranks.shortfall();
    const bool surely_full = needed > room.limit || version->record.times.room_wait > timing::node_silence;
    if (version->options.when_full == WhenFull::refuse && surely_full) {
      return {
          {txn,
           "the buffer is full of data that is not yet persisted; try again when the drain has caught up"}};
    }
    if (version->record.times.room_wait > version->options.room_wait) {
      return {{txn, fmt::format("the buffer stayed full for {}; see what `cairn status` says of the drain",
                                format_duration(version->options.room_wait))}};
    }
  }
  return std::nullopt;
}

// The same for one whose shards wait until nodes may evict.
Victim find_refused_for_looks(const Line& line) {
  for (const OpenVersion* version : line) {
    const bool refuses = version->options.when_full == WhenFull::refuse;
    const Millis waited = refuses ? version->look_wait : version->record.times.room_wait;
    const Millis limit = refuses ? look_grace : version->options.room_wait;
    if (version->look_wait == 0ms || waited <= limit) continue;
    return {{version->record.txn,
             fmt::format("the buffer stayed full for {}, as nothing is evicted until it has been seen in the "
                         "archive; see `cairn status`",
                         format_duration(limit))}};
  }
  return std::nullopt;
}

Victim last_with_room(const Line& line) {
  for (auto last = line.rbegin(); last + 1 != line.rend(); ++last) {
    if ((*last)->ranks.room() == 0) continue;
    // The victim's user may have no right to know of other runs.
    const Record& first = line.front()->record;
    return {{(*last)->record.txn,
             fmt::format("the buffer is full, and {} needs the room first",
                         first.run == (*last)->record.run ? name_of(first) : "a version of another run")}};
  }
  return std::nullopt;
}

bool is_stalled(const OpenVersion& version) {
  return !version.finished() && !version.blocked && !version.ranks.any_held() &&
         !version.ranks.any_queued() && version.ranks.room_age() > longest_stall;
}

// Another user's modest run never goes for a large one.
auto immune_to(const Record& first, const CoordinatorState& state, const FairShares& shares) {
  return [&](const OpenVersion* version) {
    return shares.modest(version->record.run) && !shares.modest(first.run) &&
           !same_user(state.ledger, first, version->record);
  };
}

// Who goes for the first in line, which is blocked. If none may, the first waits, or goes itself if that
// would hold up a modest run.
Victim make_way(const CoordinatorState& state, Line line, const FairShares& shares) {
  const Record& first = line.front()->record;
  const auto immune = immune_to(first, state, shares);
  const auto waits = [&](const OpenVersion* one) { return immune(one) && one->blocked && !one->quota; };
  const auto may_end = [&](const OpenVersion* one) {
    return immune(one) && one->room() > 0 && !one->blocked && !one->finished() && !is_stalled(*one);
  };
  const bool holds_up = std::ranges::any_of(line, waits) && std::ranges::none_of(line, may_end);
  std::erase_if(line, immune);
  if (Victim later = last_with_room(line); later || !holds_up) return later;
  return {{first.txn, "the buffer is full, and it has taken the room of another user's fair share"}};
}

// Those that open meanwhile are given room too, so a job that tries again would be the last for ever.
Victim next_at_full_nodes(const CoordinatorState& state, Line line, const FairShares& shares) {
  OpenVersion& first = *line.front();
  std::erase_if(line, immune_to(first.record, state, shares));
  auto& [room, below] = first.cleared;
  if (std::exchange(room, first.room()) != first.room()) below = UINT64_MAX;
  std::erase_if(line,
                [&](const OpenVersion* other) { return other != &first && other->record.order >= below; });
  below =
      std::ranges::max(line, {}, [](const OpenVersion* one) { return one->record.order; })->record.order + 1;
  return last_with_room(line);
}

// Small versions get past nodes that are too full for the first in line, and free only what they took.
bool only_small_ones_passed(const CoordinatorState& state, const Line& line) {
  const auto& unpersisted = state.ledger.unpersisted();
  if (!unpersisted.empty() && unpersisted.begin()->first < line.front()->record.order) return false;
  std::uint64_t bytes = state.ledger.unpersisted_totals().footprint;
  for (const OpenVersion* version : line) bytes += version->finished() ? version->room() : 0;
  return bytes < limits::segment_bytes;
}

// RoomAllocator let a version of up to half of the buffer finish, and its last shards may take a while.
bool one_may_finish(const CoordinatorState& state, const Line& line) {
  const std::uint64_t half = Room{writable(state.roster.live_capacity())}.half();
  return std::ranges::any_of(line, [&](const OpenVersion* version) {
    return !version->finished() && version->room() <= half && !waits_for_room(state.roster, *version) &&
           (version->grew_within(finishing_grace, state.now) ||
            pauses_beside(state, *version, *line.front()));
  });
}

// The largest that stands still beyond its fair share, while a modest run or another user lacks room and
// nothing can drain.
Victim find_stalled(const CoordinatorState& state, const Line& line, const Room& room,
                    const FairShares& shares) {
  Line stalled;
  std::uint64_t held = 0;
  for (OpenVersion* version : line) {
    if (is_stalled(*version) && !shares.modest(version->record.run))
      held += stalled.emplace_back(version)->room();
  }
  if (held <= room.little() || room_will_return(state, line) || one_may_finish(state, line))
    return std::nullopt;
  const Record& largest = std::ranges::max(stalled, {}, &OpenVersion::room)->record;
  // A node may be back in a moment, with its room.
  const bool impaired = state.roster.any_impaired();
  const auto held_up = [&](const OpenVersion* other) {
    return !other->quota && other->ranks.shortfall() > room.free() &&
           (!impaired || other->record.times.room_wait > longest_stall) &&
           (shares.modest(other->record.run) || !same_user(state.ledger, largest, other->record));
  };
  if (std::ranges::none_of(line, held_up)) return std::nullopt;
  return {
      {largest.txn, fmt::format("it stood still for over {} with more than its fair share of a full buffer, "
                                "and another run needs the room",
                                format_duration(longest_stall))}};
}

// Those that do not wait will give their room back, but that is worth waiting for only if they have much.
void pass_over_idle(const CoordinatorState& state, Line& line, const Room& room, const FairShares& shares) {
  std::uint64_t held = 0;
  auto next = line.begin();
  for (; next != line.end() && !waits_for_room(state.roster, **next); ++next) {
    OpenVersion& version = **next;
    held += shares.modest(version.record.run) && is_stalled(version) ? 0 : version.room();
    if (held > room.little() || will_commit(state.ledger, version)) return;
    version.ranks.end_standstill();
  }
  line.erase(line.begin(), next);
}

// One that must go because the first in line waits, and nothing can drain.
Victim break_deadlock(const CoordinatorState& state, const Line& line, const Room& room,
                      const FairShares& shares) {
  const NodeSessions& roster = state.roster;
  OpenVersion& first = *line.front();
  // Nodes keep what the archive has lost until that is mended.
  const bool mending = !first.blocked && first.ranks.any_held() && !only_buffered(state.ledger).empty();
  const bool hope = first.blocked ? room_will_return(state, line) || one_may_finish(state, line)
                                  : room_will_return(state, line) && !only_small_ones_passed(state, line);
  if (!waits_for_room(roster, first) || mending || hope) {
    first.ranks.end_standstill();
    return std::nullopt;
  }
  const std::uint64_t whole = writable(roster.full_capacity());
  const std::uint64_t needed = first.ranks.room() + first.ranks.shortfall();
  if (first.blocked && needed > whole) return std::nullopt;  // It is about to be refused.
  const Millis deadline = first.options.deadline;
  if (!roster.any_impaired()) {
    const auto only_held = [&](const OpenVersion* one) {
      return !one->blocked && meets_full_nodes(roster, *one);
    };
    if (first.ranks.standstill() < std::min(deadline, full_nodes_grace) &&
        std::ranges::any_of(line, only_held))
      return std::nullopt;
    if (first.blocked) return make_way(state, line, shares);
    // Nodes need a moment to delete the victim's shards, also for the one that is first then.
    for (OpenVersion* version : line) version->ranks.end_standstill();
    if (Victim later = next_at_full_nodes(state, line, shares)) return later;
    return {{first.record.txn, "some nodes are full of its own shards, and nothing can drain; try again"}};
  }
  // A node may be back in a moment, with its room.
  if (first.blocked && room.open + first.ranks.shortfall() > whole) return make_way(state, line, shares);
  // But its stripes need the other nodes too, and those have little left.
  if (first.blocked && first.ranks.foreseen() > whole && first.ranks.standstill() > full_nodes_grace &&
      any_nearly_full(roster))
    return never_fits(first, whole);
  if (first.ranks.standstill() < deadline) return std::nullopt;
  if (!first.blocked) first.ranks.end_standstill();
  if (needed <= room.limit) {
    if (Victim later =
            first.blocked ? make_way(state, line, shares) : next_at_full_nodes(state, line, shares))
      return later;
  }
  const auto held_up = [&](const OpenVersion* other) {
    return other->record.run != first.record.run && !other->quota && waits_for_room(roster, *other);
  };
  if (std::ranges::none_of(line, held_up)) return std::nullopt;
  return {{first.record.txn,
           "it does not fit while nodes are down or out of space, and another run needs the room; see "
           "`cairn status`"}};
}

Victim find_in_the_way(const CoordinatorState& state, Line line, const Line& at_quotas,
                       const OpenVersions& versions) {
  if (std::ranges::none_of(line,
                           [&](const OpenVersion* one) { return waits_for_room(state.roster, *one); })) {
    for (OpenVersion* version : line) version->ranks.end_standstill();
    return std::nullopt;
  }
  const Room room = survey_room(state, versions);
  const FairShares shares(state.ledger, versions, room);
  if (Victim stalled = find_stalled(state, line, room, shares)) return stalled;
  pass_over_idle(state, line, room, shares);
  if (line.empty()) return std::nullopt;
  // They may hold the room of the one that they wait for.
  line.insert(line.end(), at_quotas.begin(), at_quotas.end());
  return break_deadlock(state, line, room, shares);
}

}  // namespace

Room survey_room(const CoordinatorState& state, const OpenVersions& versions) {
  Room room{writable(state.roster.live_capacity()), state.ledger.unpersisted_totals().footprint};
  for (const auto& [txn, version] : versions.all()) {
    room.open += version.room();
    room.wanted += version.ranks.shortfall();
  }
  // Keeping the fullest node short of its capacity leaves room to repair there. That may hold writers
  // back only while the drain can end their wait.
  if (!state.ledger.unpersisted().empty()) room.uneven = unevenness_beyond(state.roster, room.used());
  return room;
}

bool take_index_room(const CoordinatorState& state, const OpenVersions& versions, OpenVersion& version) {
  const auto& base = version.record.base;
  const std::uint64_t inherited = base ? state.ledger.at(base->txn).totals.index_footprint : 0;
  if (version.index_room < inherited) version.index_wanted = std::max(version.index_wanted, inherited);
  if (version.index_wanted == 0) return true;
  // Nodes keep a reserve for indexes, and half of it is left for repair. The size is only an estimate, so it
  // is not held against a version that could gain nothing by waiting.
  const Room room = survey_room(state, versions);
  const std::uint64_t reserve = room.limit / 48;
  const bool fits = version.index_wanted <= room.free() + reserve;
  if (const auto& unpersisted = state.ledger.unpersisted(); !fits && !unpersisted.empty()) {
    if (!version.finished()) return false;
    // Modest runs go on saving meanwhile, so the drain may never be done with all.
    if (!version.index_behind) version.index_behind = unpersisted.rbegin()->first;
    if (unpersisted.begin()->first <= *version.index_behind || inherited > room.free() + reserve)
      return false;
  }
  version.index_behind.reset();
  version.index_wanted = 0;
  version.index_room = inherited;
  return true;
}

void share_room(CoordinatorState& state, OpenVersions& versions) {
  while (!versions.all().empty()) {
    Line line = form_line(state, versions);
    const Room room = survey_room(state, versions);
    Demand demand{.open = room.open + room.wanted, .limit = room.limit};
    for (const OpenVersion* version : line) {
      demand.foreseen = std::max(demand.foreseen, version->ranks.foreseen());
      if (const auto& readable = state.ledger.run(version->record.run).readable; !readable.empty())
        demand.last = std::max(demand.last, state.ledger.at(readable.rbegin()->second).totals.footprint);
    }
    state.roster.weigh_nodes(demand);
    assess_surcharges(state, line);
    RoomAllocator rations(state, versions, line, room);
    rations.serve_all();
    for (OpenVersion* version : line) set_slack(versions, *version, rations.spare(*version) / line.size());
    excuse_jobs_that_wait(state, line);

    Victim victim = find_past_quota(state, versions, line);
    // One that waits for its own quota costs no other its room.
    const auto waits_for_quota = [](const OpenVersion* version) { return version->quota.has_value(); };
    Line at_quotas;
    std::ranges::copy_if(line, std::back_inserter(at_quotas), waits_for_quota);
    std::erase_if(line, waits_for_quota);
    if (!victim) victim = find_refused(state, line, versions);
    if (!victim) victim = find_refused_for_looks(line);
    if (!victim) victim = find_in_the_way(state, line, at_quotas, versions);
    if (!victim) return;
    versions.abort(victim->first, Errc::buffer_full, victim->second);
  }
}

}  // namespace cairn::commit
