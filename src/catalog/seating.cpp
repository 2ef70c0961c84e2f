#include "catalog/seating.hpp"

#include <algorithm>

#include "base/domains.hpp"

namespace cairn::catalog {
namespace {

void fill(Nodes& seats, std::size_t size, const std::vector<NodeId>& from) {
  for (const NodeId node : from) {
    if (seats.size() < size) seats.insert(node);
  }
}

/// Takes each seat from a domain that has the fewest so far, and otherwise in the order given.
Nodes spread(std::vector<NodeId> candidates, const Domains& domains) {
  Nodes seats;
  std::map<std::uint32_t, std::size_t> taken;
  while (seats.size() < most_seats && !candidates.empty()) {
    const auto best =
        std::ranges::min_element(candidates, {}, [&](NodeId node) { return taken[domains.of(node)]; });
    ++taken[domains.of(*best)];
    seats.insert(*best);
    candidates.erase(best);
  }
  return seats;
}

}  // namespace

Nodes choose_seats(const Nodes& current, const Membership& members, const Availability& nodes,
                   Millis replace_after) {
  // A coordinator's list of nodes can lag behind the seats for a moment.
  if (*current.rbegin() >= members.size()) return current;
  std::vector<NodeId> candidates;
  std::vector<NodeId> leaving;
  std::vector<NodeId> down;
  for (const NodeId node : current)
    (nodes.silent.contains(node) ? down : members[node].active() ? candidates : leaving).push_back(node);
  std::ranges::sort(down, {},
                    [&](NodeId node) { return std::pair(!members[node].active(), nodes.silent.at(node)); });

  const bool one_down = down.size() == 1 && members[down.front()].active();
  if (one_down && nodes.silent.at(down.front()) < replace_after) candidates.push_back(down.front());
  for (const NodeId node : nodes.ready) {
    if (!current.contains(node) && node < members.size() && members[node].active())
      candidates.push_back(node);
  }
  Nodes seats = spread(std::move(candidates), domains_of(members));
  if (one_down) fill(seats, most_seats, down);
  // A leaving member stays while fewer than four others run.
  fill(seats, one_down ? most_seats : fewest_seats, leaving);
  fill(seats, fewest_seats, down);
  return seats;
}

Nodes founding_seats(const Membership& members, const Nodes& answering) {
  std::vector<NodeId> nodes = present_nodes(members);
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    return std::tuple(!answering.contains(node), !members[node].active(), node);
  });
  Nodes seats;
  fill(seats, std::clamp(answering.size(), fewest_seats, most_seats), nodes);
  return seats;
}

}  // namespace cairn::catalog
