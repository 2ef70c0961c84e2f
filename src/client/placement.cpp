#include "client/placement.hpp"

#include <algorithm>
#include "base/trial.hpp"

namespace cairn::client {
namespace {

// Thinner shards would cost more in messages and padding than they save in parity.
constexpr std::uint32_t smallest_shard_bytes = 16 * KiB;
constexpr std::uint32_t fewest_slots = limits::parity_shards + 1;
// A writer that changes groups opens more connections, so the other must be clearly emptier.
constexpr double fill_margin_percent = 1.5;

double mean_fill(const commit::ClusterMap& map, const commit::Group& group) {
  double sum = 0;
  for (const commit::Slot& slot : group) sum += map.nodes.at(slot.front()).fill;
  return sum / static_cast<double>(group.size());
}

}  // namespace

std::vector<std::uint32_t> Placer::open_slots(const commit::ClusterMap& map) {
  for (std::size_t tried = 0; tried < map.groups.size(); ++tried, ++spread_) {
    const commit::Group& group = map.groups[spread_ % map.groups.size()];
    for (const bool heed_suspicion : {true, false}) {
      std::vector<std::uint32_t> slots;
      for (std::uint32_t slot = 0; slot < group.size(); ++slot) {
        const NodeId node = group[slot].front();
        if (heed_suspicion ? links_.usable(node) : map.up(node)) slots.push_back(slot);
      }
      if (slots.size() >= fewest_slots) return slots;
    }
  }
  return {};
}

void Placer::consider_another_group(const commit::ClusterMap& map, std::uint64_t random) {
  const auto fill = [&](std::uint64_t group) {
    return mean_fill(map, map.groups[group % map.groups.size()]);
  };
  if (map.groups.size() > 1 && fill(random >> 1) + fill_margin_percent < fill(spread_)) spread_ = random >> 1;
}

std::uint32_t Placer::data_shards() {
  const std::size_t slots = open_slots(*links_.map()).size();
  if (on_trial("mirror")) return slots == 0 ? 0 : 1;
  return slots == 0 ? 0 : slots - limits::parity_shards;
}

std::optional<format::Placement> Placer::place(const format::SegmentId& id, std::uint32_t length) {
  const auto map = links_.map();
  const std::uint64_t random = mix(format::hash_of(id));
  if (id.offset > 0 || id.pack.number > 0) consider_another_group(*map, random);
  const std::vector<std::uint32_t> slots = open_slots(*map);
  if (slots.empty()) return std::nullopt;

  const std::size_t width =
      on_trial("mirror") ? fewest_slots
                         : std::clamp<std::size_t>(length / smallest_shard_bytes + limits::parity_shards,
                                                   fewest_slots, slots.size());
  format::Placement placement{static_cast<std::uint16_t>(spread_ % map->groups.size())};
  for (std::size_t i = 0; i < width; ++i)
    placement.slots |= 1U << slots[(random % slots.size() + i) % slots.size()];
  return placement;
}

}  // namespace cairn::client
