// How much of nodes of unequal sizes can be filled. A stripe puts equal shards on its nodes, so each of them
// counts as being as small as the smallest.
#pragma once

#include "base/domains.hpp"

namespace cairn::commit {

struct SizedNode {
  NodeId id = 0;
  std::uint64_t bytes = 0;
};

struct NodeUse {
  std::uint64_t node_bytes = 0;  ///< The size of the smallest node that is used.
  std::uint64_t bytes = 0;       ///< What stripes can fill in all, parity included.
  std::uint32_t width = 0;       ///< Of those stripes.
};

/// With all of the nodes.
NodeUse even_use(const std::vector<SizedNode>& nodes, const Domains& domains);
/// Without the smallest nodes, if the others then hold more data and are still enough for a cluster.
NodeUse best_use(std::vector<SizedNode> nodes, const Domains& domains);

}  // namespace cairn::commit
