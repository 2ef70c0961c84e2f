// The few nodes that remember a node's mount, and that it asks first when it starts. In a large cluster, a
// start in which all ask all would cost the square of its size. journal/sparse-start.md has the reasons.
#pragma once

#include <set>

#include "base/clock.hpp"
#include "base/membership.hpp"

namespace cairn::node {

/// In a cluster of up to so many, every node is every other's neighbour.
constexpr std::size_t most_all_neighbours = 32;

/// Those 1, 3, 9 and so on places before and after it among the present nodes. So each is its neighbours'
/// neighbour, and no rack holds them all.
std::set<NodeId> neighbours(const Membership& members, NodeId self);

/// For a call that all nodes may want to make once in each `period`, and that costs a connection: whether
/// this one is to make it now. However large a cluster is, it then makes a few hundred a second.
bool has_turn(std::size_t nodes, Millis period);

}  // namespace cairn::node
