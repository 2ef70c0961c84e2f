// Which nodes should be the catalog's members. Safety depends on none of this.
#pragma once

#include "base/membership.hpp"
#include "catalog/head.hpp"

#include <map>

namespace cairn::catalog {

/// What a coordinator knows of the nodes.
struct Availability {
  Nodes ready;                      ///< They answer, and have promised its ballot.
  std::map<NodeId, Millis> silent;  ///< Those that count as down, and for how long.
};

inline std::size_t most_seats(const Membership& members) { return protection_of(members).catalog_seats(); }

/// So many seats, or else as few as four, spread over the failure domains. One member that is down keeps its
/// seat for `replace_after`; two do not. Members stay where the choice is free.
Nodes choose_seats(const Nodes& current, const Membership& members, const Availability& nodes,
                   Millis replace_after);

/// The order in which members follow a coordinator: downwards, since nodes are usually restarted upwards, and
/// the role should not run ahead of the restarts.
constexpr bool stands_before(NodeId one, NodeId other, NodeId coordinator) {
  return coordinator - one - 1 < coordinator - other - 1;
}

/// The seats of a new incarnation: the first five of the nodes that answer, with silent ones to make up four.
Nodes founding_seats(const Membership& members, const Nodes& answering);

}  // namespace cairn::catalog
