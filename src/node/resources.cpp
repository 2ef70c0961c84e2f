#include "node/resources.hpp"

namespace cairn::node {

Resources::Resources(const ClusterConfig& cluster, NodeId node)
    : config(cluster),
      self(node),
      archive(archive::open(config.archive)),
      store({own().folder / "shards", own().capacity_bytes, config.scrub_bytes_per_s}),
      session(config.for_clients(), 2) {}

}  // namespace cairn::node
