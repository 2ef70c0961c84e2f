#pragma once

#include <algorithm>

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn::node {

/// How many nodes run on this one's host, itself included.
inline unsigned nodes_on_host(const ClusterConfig& config, NodeId self) {
  return std::ranges::count_if(config.nodes, [&own = config.nodes[self]](const NodeConfig& node) {
    return &node == &own || (!node.retired && node.address.host == own.address.host);
  });
}

}  // namespace cairn::node
