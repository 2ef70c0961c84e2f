// Which node of which cluster is meant. A secret can be copied and a host can pass to another cluster, so a
// cluster is known by its list of nodes: every file has one, and an old list is the start of today's.
#pragma once

#include "base/membership.hpp"
#include "base/result.hpp"

namespace cairn {

struct NodeName {
  NodeId number = 0;
  /// A digest of the address of each of the first nodes, or 0 for one that the list leaves out.
  std::vector<std::uint32_t> listed;
};

NodeName name_in(const Membership& members, NodeId number);

/// The first entry of `list` whose address `other` has, but only under another number.
std::optional<NodeId> first_misplaced(const Membership& list, const Membership& other);

/// Throws Refused unless a client that asks for `wanted` means the node `own`. A list that has no address in
/// common with the node's knows the hosts by other names, so only the number is compared.
void require_same_node(const NodeName& wanted, const NodeName& own);

}  // namespace cairn
