// How many threads serve a node's connections. journal/node-ingest.md has the measurements.
#pragma once

#include <algorithm>

#include "base/threads.hpp"
#include "node/common/neighbours.hpp"

namespace cairn::node {

/// One for each core that this thread may use, since they do the cipher, the checksums and the copies from
/// sockets. Nodes on one host divide its cores, as more threads than cores only cost more wake-ups.
inline unsigned network_threads(const ClusterConfig& config, NodeId self) {
  return std::clamp(usable_cores() / nodes_on_host(config, self), 2U, 16U);
}

}  // namespace cairn::node
