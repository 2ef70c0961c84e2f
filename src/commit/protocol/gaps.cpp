#include "commit/protocol/gaps.hpp"

#include <algorithm>

namespace cairn::commit {

std::vector<Gap> choose_gaps(const ClusterMap& map, const format::SegmentRef& segment, Holding found,
                             const std::map<std::uint8_t, std::uint8_t>& slots, Mend mend,
                             const std::function<bool(NodeId)>& silent) {
  std::vector<Gap> gaps;
  Seating seating(segment);
  for (const auto& [index, slot] : slots) seating.seat(slot, index);
  const auto lacks = [&](std::uint8_t index) {
    return !slots.contains(index) && std::ranges::count(gaps, index, &Gap::index) == 0;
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
    const auto own = static_cast<std::uint8_t>(segment.slot_of(index));
    return Gap{index, slots.contains(index) ? slots.at(index) : own, own, holders.front(),
               holders.size() > 1 && std::ranges::count_if(group, is_held) > 1};
  };
  const auto add_own = [&](bool second) {
    const auto shards = static_cast<std::uint8_t>(segment.placement.shards());
    for (std::uint8_t index = 0; index < shards; ++index) {
      const auto gap = lacks(index) ? in_own_slot(index) : std::nullopt;
      if (gap && gap->borrowed == second && (mend != Mend::margin || !has_margin(found))) add(*gap);
    }
  };
  // A spare that has a detoured shard is freed by sending that to its own slot after all.
  const auto add_spares = [&](bool taken) {
    for (const std::uint8_t slot : map.spare_slots(segment)) {
      const NodeId node = map.node_in(segment, slot).value();
      const auto guest = seating.shard_in(slot);
      const auto home = guest && slots.contains(*guest) ? in_own_slot(*guest) : std::nullopt;
      if (!map.takes_new_segments(node) || silent(node) ||
          (taken ? !home || home->borrowed : guest.has_value()))
        continue;
      for (std::uint8_t index = 0; index < segment.placement.shards() && !has_margin(found); ++index) {
        Seating trial = seating;
        trial.seat(slot, index);
        if (!lacks(index) || !trial.admits(map, slot, index)) continue;
        if (home) add(*home);
        add({index, static_cast<std::uint8_t>(segment.slot_of(index)), slot, node, true});
        break;
      }
    }
  };

  add_own(false);
  if (mend != Mend::own_slots) {
    add_spares(false);
    add_spares(true);
  }
  add_own(true);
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
