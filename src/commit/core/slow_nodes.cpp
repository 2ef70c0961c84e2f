#include "commit/core/slow_nodes.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

// Going around slow nodes may waste one such part of the room.
constexpr std::uint64_t parts_of_room = 16;
// In open versions, reliefs may waste only what nodes take beyond their grants, so that each still fits.
constexpr std::uint64_t parts_for_reliefs = 24;

std::size_t count_live(const LiveFacts& nodes) { return nodes.size() - std::ranges::count(nodes, nullptr); }

/// The data that domains of these sizes can hold, in units of one node's room.
double data_room(std::vector<std::uint32_t> sizes, Protection protection) {
  std::erase(sizes, 0);
  return sizes.size() >= protection.narrowest() ? data_nodes(best_striping(sizes, protection), protection)
                                                : 0;
}

/// By node, the part of the room that is lost while stripes go without it. Its rack's other nodes take its
/// shards, and so can be full long before the rest.
std::vector<double> costs_of_absence(const ClusterMap& map) {
  std::vector<NodeId> takers;
  std::vector<std::uint32_t> sizes(map.nodes.size());
  for (NodeId id = 0; id < map.nodes.size(); ++id) {
    if (map.takes_new_segments(id)) ++sizes.at(map.domains.of(takers.emplace_back(id)));
  }
  const double whole = data_room(sizes, map.protection());
  std::map<std::uint32_t, double> by_size;
  std::vector<double> costs(map.nodes.size());
  for (const NodeId id : takers) {
    const auto [cost, fresh] = by_size.try_emplace(sizes[map.domains.of(id)], 1);
    if (fresh && whole > 0) {
      std::vector<std::uint32_t> rest = sizes;
      --rest[map.domains.of(id)];
      cost->second -= data_room(std::move(rest), map.protection()) / whole;
    }
    costs[id] = cost->second;
  }
  return costs;
}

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
    const auto quartile = paces.begin() + (std::ssize(paces) + 1) / 4;
    std::ranges::nth_element(paces, quartile, {}, &WayPace::slowest_bytes_per_s);
    usual[way].slowest_bytes_per_s = quartile->slowest_bytes_per_s;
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
  const bool any = std::ranges::any_of(reliefs, std::identity()) ||
                   std::ranges::any_of(map.nodes, [](const NodeView& view) { return view.slow.any(); });
  const std::vector<double> costs = any ? costs_of_absence(map) : std::vector<double>(map.nodes.size());
  double lost = 0;
  for (NodeId id = 0; id < costs.size(); ++id) lost += costs[id] * (map.slow(id) ? 100 : relief_of(id)) / 100;
  const auto all = static_cast<double>(demand.all);
  const auto limit = static_cast<double>(demand.limit);
  const double reserve = limit / parts_for_reliefs;
  const bool relieves =
      static_cast<double>(demand.open) * lost <= reserve && all * (1 + 2 * lost) + reserve <= limit;
  double wasted = 0;
  for (NodeId id = 0; id < map.nodes.size(); ++id) {
    NodeView view = map.nodes[id];
    if (map.slow(id)) wasted += all * costs[id];
    view.needed = map.slow(id) && wasted > limit / parts_of_room;
    view.relief = relieves ? relief_of(id) : 0;
    if (std::exchange(map.nodes[id], view) != view) ++map.stamp.serial;
  }
}

}  // namespace cairn::commit
