// How many threads serve a node's connections. journal/node-ingest.md has the measurements.
#pragma once

#include <algorithm>

#include "base/config.hpp"
#include "base/ids.hpp"
#include "base/threads.hpp"

namespace cairn::node {

/// One for each core that this thread may use, since they do the cipher, the checksums and the copies from
/// sockets. Nodes on one host divide its cores, as more threads than cores only cost more wake-ups.
inline unsigned network_threads(const ClusterConfig& config, NodeId self) {
  const auto others =
      std::ranges::count_if(config.nodes, [&own = config.nodes[self]](const NodeConfig& node) {
        return &node != &own && !node.retired && node.address.host == own.address.host;
      });
  return std::clamp<long>(usable_cores() / (others + 1), 2, 32);
}

}  // namespace cairn::node
