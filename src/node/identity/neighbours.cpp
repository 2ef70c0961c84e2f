#include "node/identity/neighbours.hpp"

#include <algorithm>

namespace cairn::node {

std::set<NodeId> neighbours(const Membership& members, NodeId self) {
  const std::vector<NodeId> present = present_nodes(members);
  const std::size_t count = present.size();
  const auto place = static_cast<std::size_t>(std::ranges::lower_bound(present, self) - present.begin());
  std::set<NodeId> near;
  if (count <= most_all_neighbours) {
    near.insert(present.begin(), present.end());
  } else {
    for (std::size_t step = 1; step <= count / 2; step *= 3)
      near.insert({present[(place + step) % count], present[(place + count - step) % count]});
  }
  near.erase(self);
  return near;
}

bool has_turn(std::size_t nodes, Millis period) {
  constexpr Millis between_calls = 5ms;
  return nodes <= most_all_neighbours || between_calls * static_cast<int>(random_u64() % nodes) < period;
}

}  // namespace cairn::node
