#include "commit/repair/open_repair.hpp"

#include <ranges>

#include "commit/protocol/timing.hpp"
#include "commit/repair/decision.hpp"
#include "commit/room/room.hpp"
#include "commit/versions/open_losses.hpp"
#include "commit/versions/waiting.hpp"

namespace cairn::commit {
namespace {

// Ranks that have stored nothing for this long are not being held up.
constexpr Millis write_lull = 2s;
constexpr Millis longest_right_of_way = 60s;

// Of the groups in which nodes that are down may have cost a stripe its margin.
LostSlots thinned_groups(const ClusterMap& map) {
  LostSlots thinned;
  const auto down = [&](NodeId node) { return !map.up(node); };
  for (std::size_t group = 0; group < map.groups.size(); ++group) {
    std::uint16_t slots = 0;
    for (std::size_t slot = 0; slot < map.groups[group].size(); ++slot)
      slots |= std::ranges::any_of(map.groups[group][slot], down) ? 1U << slot : 0;
    if (std::cmp_greater(std::popcount(slots), Protection::left_out)) thinned[group] = slots;
  }
  return thinned;
}

bool is_over(const std::vector<TaskScheduler::Handle>& round) {
  return std::ranges::all_of(round, [](const auto& task) { return task->result().has_value(); });
}

}  // namespace

void OpenRepair::advance(OpenVersions& versions) {
  const NodeSessions& roster = state_.roster;
  std::erase_if(watches_, [&](const auto& entry) { return !versions.all().contains(entry.first); });
  note_old_holders();
  yields_ = false;
  for (auto& [txn, version] : versions.all()) {
    Watch& watch = watches_.try_emplace(txn, roster.map().stamp.groups).first->second;
    // The commit's own repair takes over, as it deals the work evenly.
    if (version.repair || is_over(watch.rush)) watch.rush.clear();
    if (!version.finished()) note_deaths(version, watch);
    if (state_.now < watch.pressed_until && version.rises) {
      watch.pressed_until = std::min(version.rises->second + write_lull, watch.struck + longest_right_of_way);
    }
    yields_ |= state_.now < watch.pressed_until ||
               (version.repair && !version.surveyed && version.repair->trouble().ok());
  }
  for (auto& [txn, version] : versions.all()) {
    Watch& watch = watches_.at(txn);
    if (version.most_bytes.empty()) {
      watch.groups = roster.map().stamp.groups;
      watch.old_holders.clear();
    }
    // A node may lose what repair has given it before it has reported that.
    const bool outdated = watch.upheavals != 0 && watch.upheavals != roster.upheavals();
    watch.due |=
        outdated || watch.groups != roster.map().stamp.groups || !name_open_loss(state_, version).empty();
    const bool waits =
        !version.repair && (!version.trouble.ok() || version.awaits_prunes || version.index_wanted > 0);
    const bool commits_next =
        version.finished() && !waits && state_.ledger.run(version.record.run).open.begin()->second == txn;
    if (outdated || version.repair || yields_) watch.round.clear();
    if (!watch.round.empty()) {
      collect(version, watch);
    } else if (watch.due && !commits_next && !yields_ && watch.rush.empty() &&
               (outdated || state_.now >= watch.retry_at)) {
      watch.upheavals = roster.upheavals();
      for (const NodeId node : roster.up_nodes())
        watch.round.push_back(state_.tasks.start(RepairTask{.open = txn}, node));
    }
  }
}

// Nothing depends on the rush's outcome: the commit's own repair finds what it has stored, and does the rest.
void OpenRepair::note_deaths(const OpenVersion& version, Watch& watch) {
  const NodeSessions& roster = state_.roster;
  if (std::exchange(watch.rushed_at, roster.upheavals()) == roster.upheavals()) return;
  // A new coordinator does not know which of these had shards.
  const std::vector<NodeId> gone = roster.map().down_nodes();
  if (std::ranges::includes(std::exchange(watch.gone, gone), gone) || !version.rises) return;
  // Only once, so that a node which comes and goes cannot keep the other repairs waiting.
  if (watch.pressed_until == 0ms) {
    watch.struck = state_.now;
    watch.pressed_until = version.rises->second + write_lull;
  }
  watch.rush.clear();
  const LostSlots thinned = thinned_groups(roster.map());
  std::set<NodeId> nodes;
  for (const std::uint16_t group : thinned | std::views::keys) {
    for (const Slot& slot : roster.map().groups[group]) {
      if (!slot.empty() && roster.map().up(slot.front())) nodes.insert(slot.front());
    }
  }
  const RepairTask task{.open = version.record.txn, .awaited = true, .sparing = true, .lost_slots = thinned};
  for (const NodeId node : nodes) watch.rush.push_back(state_.tasks.start(task, node));
}

void OpenRepair::note_old_holders() {
  const ClusterMap& map = state_.roster.map();
  if (std::exchange(groups_stamp_, map.stamp.groups) == map.stamp.groups) return;
  const std::vector<Group> before = std::exchange(groups_, map.groups);
  for (std::size_t group = 0; group < std::min(before.size(), groups_.size()); ++group) {
    for (std::size_t slot = 0; slot < std::min(before[group].size(), groups_[group].size()); ++slot) {
      const Slot& was = before[group][slot];
      const Slot& is = groups_[group][slot];
      if (was.empty() || (!is.empty() && is.front() == was.front())) continue;
      for (auto& [txn, watch] : watches_) watch.old_holders.try_emplace({group, slot}, was.front());
    }
  }
}

bool OpenRepair::mended(const OpenVersion& version, const Watch& watch, Holding holding) const {
  const NodeSessions& roster = state_.roster;
  const std::size_t group = holding.placement.group_number();
  for (std::size_t slot = 0; group < groups_.size() && slot < groups_[group].size(); ++slot) {
    if (groups_[group][slot].empty() || std::ranges::count(holding.holders, slot, &Holder::slot) > 0)
      continue;
    const NodeId node = groups_[group][slot].front();
    const auto old = watch.old_holders.find({group, slot});
    if (roster.map().up(node) && nearly_full(roster.facts(node)) && kept_its_shards(version, node) &&
        (old == watch.old_holders.end() || old->second == node))
      holding.placement.slots &= ~(1U << slot);
  }
  return is_whole(roster, holding);
}

void OpenRepair::collect(OpenVersion& version, Watch& watch) {
  if (!is_over(watch.round)) return;
  const auto whole = [&](const Holding& holding) { return mended(version, watch, holding); };
  bool failed = false;
  // A segment of which too few shards answer passes for one that is still being sent, and is not reported.
  const ClusterMap& map = state_.roster.map();
  watch.due = std::ranges::any_of(map.groups | std::views::join,
                                  [&](const Slot& slot) { return !slot.empty() && !map.up(slot.front()); });
  for (const auto& task : std::exchange(watch.round, {})) {
    failed |= !task->result()->status.ok();
    watch.due |= failed || !std::ranges::all_of(task->result()->holdings, whole);
  }
  watch.retry_at = state_.now + (failed ? timing::task_retry : timing::repair_retry);
  if (watch.due) return;
  watch.groups = state_.roster.map().stamp.groups;
  watch.old_holders.clear();
  forget_open_losses(state_, version);
}

bool OpenRepair::in_place(TxnId txn) const {
  const auto watch = watches_.find(txn);
  return watch != watches_.end() && !watch->second.due &&
         watch->second.upheavals == state_.roster.upheavals();
}

void OpenRepair::describe(const OpenVersions& versions, Health& health) const {
  for (const auto& [txn, version] : versions.all()) {
    std::string why = name_open_loss(state_, version);
    if (why.empty()) why = name_fresh_restart(state_, version);
    if (const auto watch = watches_.find(txn); why.empty() && watch != watches_.end() && watch->second.due)
      why = "the nodes have changed, and perhaps one lacks shards of an open version";
    if (why.empty()) continue;
    ++health.versions_awaiting_repair;
    health.problems.push_back(fmt::format("{}, which is repaired during the wait for {}", why,
                                          name_commit(state_, versions, version)));
  }
}

}  // namespace cairn::commit
