#include "commit/core/slow_nodes.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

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

}  // namespace cairn::commit
