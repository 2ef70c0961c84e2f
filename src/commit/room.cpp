#include "commit/room.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "commit/timing.hpp"

namespace cairn::commit {
namespace {

using Line = std::vector<OpenVersion*>;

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
  for (const auto& [number, rank] : version.ranks.by_arrival()) versions.tell_room(version, number);
}

// The share of `used` that lies on nodes that are down, leaving or avoided is counted against the others
// already. It goes by slots: a successor that has yet to start has none, and what a predecessor had is owed
// to another.
std::uint64_t unevenness_beyond(const Roster& roster, std::uint64_t used) {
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

std::optional<std::pair<TxnId, std::string>> find_victim(const CoordinatorState& state, const Line& line,
                                                         const OpenVersions& versions) {
  if (std::ranges::none_of(line, &OpenVersion::blocked)) return std::nullopt;
  const Room room = survey_room(state, versions);
  const std::uint64_t whole = writable(state.roster.full_capacity());
  std::uint64_t needed = room.unpersisted + room.open;
  for (const OpenVersion* version : line) {
    if (!version->blocked) continue;
    const TxnId txn = version->record.txn;
    if (whole > 0 && version->ranks.room() + version->ranks.shortfall() > whole) {
      return {
          {txn, fmt::format("with its parity it can never fit in the buffer, which takes {}; write less or "
                            "enlarge the buffer",
                            format_size(whole))}};
    }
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
  if (!line.front()->blocked || !state.ledger.unpersisted().empty()) return std::nullopt;
  // Nothing can drain. A finished version of another run will commit and then drain, though.
  const auto will_commit = [&](const OpenVersion* version) {
    return version->finished() &&
           state.ledger.run(version->record.run).open.begin()->second == version->record.txn;
  };
  if (std::ranges::any_of(line, will_commit)) return std::nullopt;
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

}  // namespace

Room survey_room(const CoordinatorState& state, const OpenVersions& versions) {
  Room room{writable(state.roster.live_capacity()), state.ledger.unpersisted_totals().footprint};
  for (const auto& [txn, version] : versions.all()) {
    room.open += version.ranks.room();
    room.wanted += version.ranks.shortfall();
  }
  // Keeping the fullest node short of its capacity leaves room to repair there. That may hold writers
  // back only while the drain can end their wait.
  if (!state.ledger.unpersisted().empty()) room.uneven = unevenness_beyond(state.roster, room.used());
  return room;
}

void share_room(CoordinatorState& state, OpenVersions& versions) {
  while (!versions.all().empty()) {
    const Line line = form_line(state, versions);
    std::uint64_t free = survey_room(state, versions).free();
    for (OpenVersion* version : line) {
      versions.grant(*version, free);
      version->blocked = version->ranks.shortfall() > 0;
      if (version->blocked) free = 0;
    }
    for (OpenVersion* version : line) set_slack(versions, *version, free / line.size());

    const auto victim = find_victim(state, line, versions);
    if (!victim) return;
    versions.abort(victim->first, Errc::buffer_full, victim->second);
  }
}

}  // namespace cairn::commit
