#include "commit/core/slow_nodes.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

// Going around slow nodes may waste one such part of the room.
constexpr std::uint64_t parts_of_room = 16;
// In open versions, reliefs may waste only what nodes take beyond their grants, so that each still fits.
constexpr std::uint64_t parts_for_reliefs = 24;

std::size_t count_live(const LiveFacts& nodes) { return nodes.size() - std::ranges::count(nodes, nullptr); }

}  // namespace

Paces usual_paces(const LiveFacts& nodes) {
  std::map<Way, std::vector<WayPace>> all;
  for (const NodeFacts* facts : nodes) {
    if (facts == nullptr) continue;
    for (const auto& [way, pace] : facts->paces) all[way].push_back(pace);
  }
  Paces usual;
  for (auto& [way, paces] : all) {
    if (paces.size() < std::max<std::size_t>(3, count_live(nodes) / 2)) continue;
    const auto middle = paces.begin() + std::ssize(paces) / 2;
    std::ranges::nth_element(paces, middle, {}, &WayPace::bytes_per_s);
    usual[way] = *middle;
  }
  return usual;
}

void mark_slow_nodes(const LiveFacts& nodes, ClusterMap& map) {
  std::size_t places = count_live(nodes) / 3;
  // Those that have a place keep it.
  for (const bool marked : {true, false}) {
    for (NodeId id = 0; id < nodes.size(); ++id) {
      if (map.nodes[id].slow.any() != marked) continue;
      const SlowParts parts = nodes[id] != nullptr && places > 0 ? nodes[id]->slow : SlowParts{};
      if (parts.any()) --places;
      if (std::exchange(map.nodes[id].slow, parts) != parts) ++map.stamp.serial;
    }
  }
}

void weigh_pace_against_room(std::span<const std::uint8_t> reliefs, const Demand& demand, ClusterMap& map) {
  const auto relief_of = [&](NodeId id) -> std::uint8_t { return id < reliefs.size() ? reliefs[id] : 0; };
  std::uint64_t all = 0;
  std::uint64_t percent_out = 0;
  for (NodeId id = 0; id < map.nodes.size(); ++id) {
    if (!map.takes_new_segments(id)) continue;
    ++all;
    percent_out += map.slow(id) ? 100 : relief_of(id);
  }
  // Each node that is left out takes one data shard from the widest stripe.
  const std::uint64_t data_shards = all - std::min<std::uint64_t>(all, limits::parity_shards);
  std::uint64_t to_spare =
      demand.limit / parts_of_room * data_shards / std::max<std::uint64_t>(demand.all, 1);
  const auto waste = [&](std::uint64_t bytes) {
    return bytes / 100 * percent_out / std::max<std::uint64_t>(data_shards, 1);
  };
  const std::uint64_t reserve = demand.limit / parts_for_reliefs;
  const bool relieves =
      waste(demand.open) <= reserve && demand.all + 2 * waste(demand.all) + reserve <= demand.limit;
  for (NodeId id = 0; id < map.nodes.size(); ++id) {
    NodeView view = map.nodes[id];
    view.needed = map.slow(id) && to_spare == 0;
    if (map.slow(id) && map.takes_new_segments(id) && to_spare > 0) --to_spare;
    view.relief = relieves ? relief_of(id) : 0;
    if (std::exchange(map.nodes[id], view) != view) ++map.stamp.serial;
  }
}

}  // namespace cairn::commit
