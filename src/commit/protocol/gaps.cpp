#include "commit/protocol/gaps.hpp"

#include <algorithm>

namespace cairn::commit {

std::vector<Gap> choose_gaps(const ClusterMap& map, const format::SegmentRef& segment, Holding found,
                             const std::map<std::uint8_t, std::uint8_t>& slots, Mend mend,
                             const std::function<bool(NodeId)>& silent) {
  std::vector<Gap> gaps;
  Seating seating(segment);
  for (const auto& [index, slot] : slots) seating.seat(slot, index);
  const auto is_left = [&](std::uint8_t index) { return std::ranges::count(gaps, index, &Gap::index) == 0; };
  const auto lacks = [&](std::uint8_t index) { return !slots.contains(index) && is_left(index); };
  const auto shards_on = [&](NodeId node) { return std::ranges::count(found.holders, node, &Holder::node); };
  // A second slot has put it beside another, as when a node that is back now did not answer.
  const auto is_doubled = [&](std::uint8_t index) {
    return slots.contains(index) && is_left(index) &&
           shards_on(map.node_in(segment, slots.at(index)).value()) > 1;
  };
  const auto slot_so_far = [&](std::uint8_t index) {
    return slots.contains(index) ? slots.at(index) : static_cast<std::uint8_t>(segment.slot_of(index));
  };
  const auto add = [&](const Gap& gap) {
    gaps.push_back(gap);
    seating.seat(gap.slot, gap.index);
    fill_gap(found, gap, 0);
  };
  const auto in_own_slot = [&](std::uint8_t index) -> std::optional<Gap> {
    const auto holders = map.holders(segment, index);
    if (holders.empty() || !map.up(holders.front()) || silent(holders.front())) return std::nullopt;
    // Once the missed node is up again, nothing tells which of a node's two slots is its own.
    const auto is_held = [&](const Slot& slot) { return !slot.empty() && slot.front() == holders.front(); };
    const Group& group = map.groups[segment.placement.group_number()];
    return Gap{index, slot_so_far(index), static_cast<std::uint8_t>(segment.slot_of(index)), holders.front(),
               holders.size() > 1 && std::ranges::count_if(group, is_held) > 1};
  };
  const auto add_own = [&](const auto& suits) {
    const auto shards = static_cast<std::uint8_t>(segment.placement.shards());
    for (std::uint8_t index = 0; index < shards; ++index) {
      const auto gap = lacks(index) ? in_own_slot(index) : std::nullopt;
      if (gap && suits(*gap) && (mend != Mend::margin || !has_margin(found))) add(*gap);
    }
  };
  // A spare that has a detoured shard is freed by sending that to its own slot after all.
  const auto add_spares = [&](bool taken, const auto& wants_one) {
    for (const std::uint8_t slot : map.spare_slots(segment)) {
      const NodeId node = map.node_in(segment, slot).value();
      const auto guest = seating.shard_in(slot);
      const auto home =
          guest && slots.contains(*guest) && is_left(*guest) ? in_own_slot(*guest) : std::nullopt;
      if (!map.takes_new_segments(node) || silent(node) ||
          (taken ? !home || (home->borrowed && shards_on(home->node) > 0) : guest.has_value()))
        continue;
      for (std::uint8_t index = 0; index < segment.placement.shards() && !has_margin(found); ++index) {
        Seating trial = seating;
        trial.seat(slot, index);
        if (!wants_one(index) || index == guest || !trial.admits(map, slot, index)) continue;
        if (home) add(*home);
        add({index, slot_so_far(index), slot, node, true});
        break;
      }
    }
  };

  add_own([](const Gap& gap) { return !gap.borrowed; });
  // Its node could take no other shard, not even as a spare.
  add_own([&](const Gap& gap) { return shards_on(gap.node) == 0; });
  if (mend != Mend::own_slots) {
    for (const bool taken : {false, true}) add_spares(taken, lacks);
    for (const bool taken : {false, true}) add_spares(taken, is_doubled);
  }
  add_own([](const Gap&) { return true; });
  return gaps;
}

void fill_gap(Holding& holding, const Gap& gap, BootId boot) {
  // The shard that was to leave that spare has not.
  if (std::ranges::count(holding.holders, gap.slot, &Holder::slot) > 0) return;
  std::erase_if(holding.holders, [&](const Holder& holder) { return holder.slot == gap.from; });
  holding.placement.slots &= ~(1U << gap.from);
  holding.placement.slots |= 1U << gap.slot;
  holding.holders.push_back({gap.slot, gap.node, boot});
}

}  // namespace cairn::commit
