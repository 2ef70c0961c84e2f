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

/// Takes each seat from a domain that has the fewest so far, then from such a fifth or seventh of the nodes,
/// and otherwise in the order given. Where racks are not named, nodes with near numbers are likely to share
/// one.
Nodes spread(std::vector<NodeId> candidates, const Membership& members) {
  const std::size_t most = most_seats(members);
  const Domains domains = domains_of(members);
  const std::vector<NodeId> active = active_nodes(members);
  const auto part_of = [&](NodeId node) -> std::size_t {
    if (domains.kind == DomainKind::rack || active.size() < 2 * most) return 0;
    return (std::ranges::lower_bound(active, node) - active.begin()) * most / active.size();
  };
  Nodes seats;
  std::map<std::size_t, std::size_t> in_part;
  std::map<std::uint32_t, std::size_t> taken;
  while (seats.size() < most && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&](NodeId node) {
      return std::pair(taken[domains.of(node)], in_part[part_of(node)]);
    });
    ++taken[domains.of(*best)];
    ++in_part[part_of(*best)];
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
  Nodes seats = spread(std::move(candidates), members);
  const std::size_t most = most_seats(members);
  if (one_down) fill(seats, most, down);
  // A leaving member stays while fewer than four others run.
  fill(seats, one_down ? most : fewest_seats, leaving);
  fill(seats, fewest_seats, down);
  return seats;
}

Nodes founding_seats(const Membership& members, const Nodes& answering) {
  std::vector<NodeId> nodes = present_nodes(members);
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    return std::tuple(!answering.contains(node), !members[node].active(), node);
  });
  Nodes seats;
  fill(seats, std::clamp(answering.size(), fewest_seats, first_seats), nodes);
  return seats;
}

}  // namespace cairn::catalog
