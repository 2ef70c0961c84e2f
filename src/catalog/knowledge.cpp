#include "catalog/knowledge.hpp"

#include <algorithm>
#include <utility>

namespace cairn::catalog {
namespace {

void add(Departures& departures, NodeId node, const Departure& departure) {
  Departure& last = departures.try_emplace(node, departure).first->second;
  if (std::pair(departure.index, departure.token) > std::pair(last.index, last.token)) last = departure;
}

bool votes(const Roster& roster, Token token) {
  const Seat* seat = roster.find(token);
  return seat != nullptr && seat->voter;
}

/// The voters of `roster` that are none in `other`.
std::vector<Seat> only_in(const Roster& roster, const Roster& other) {
  std::vector<Seat> seats = roster.voters();
  std::erase_if(seats, [&](const Seat& seat) { return votes(other, seat.token); });
  return seats;
}

/// The nodes with a voter that was promoted after `earlier`, and removed again.
std::set<NodeId> came_and_went(const Knowledge& knows, const Roster& earlier) {
  std::set<NodeId> nodes;
  for (const auto& [node, gone] : knows.departures) {
    if (gone.index > earlier.index && !votes(earlier, gone.token) && !votes(knows.roster, gone.token))
      nodes.insert(node);
  }
  return nodes;
}

}  // namespace

void Knowledge::hear_of(const Roster& other) {
  const Roster before = std::exchange(roster, newest(roster, other));
  for (const Roster* heard : {&before, &other}) {
    for (const Seat& seat : only_in(*heard, roster)) add(departures, seat.node, {seat.token, heard->index});
  }
}

void Knowledge::hear_of(const Knowledge& other) {
  hear_of(other.roster);
  settled = newest(settled, other.settled);
  saved = newest(saved, other.saved);
  floor = std::max(floor, other.floor);
  for (const auto& [node, departure] : other.departures) add(departures, node, departure);
}

std::set<NodeId> Knowledge::removed_since(const Roster& earlier) const {
  std::set<NodeId> nodes = came_and_went(*this, earlier);
  for (const Seat& seat : only_in(earlier, roster)) nodes.insert(seat.node);
  return nodes;
}

std::size_t Knowledge::changes_since(const Roster& earlier) const {
  return only_in(earlier, roster).size() + only_in(roster, earlier).size() +
         2 * came_and_went(*this, earlier).size();
}

}  // namespace cairn::catalog
