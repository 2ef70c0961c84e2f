#include "node/resources.hpp"

namespace cairn::node {

Resources::Resources(const ClusterConfig& cluster, NodeId node)
    : config(cluster),
      self(node),
      archive(archive::open(config.archive)),
      store({own().folder / "shards", own().capacity_bytes, config.scrub_bytes_per_s}),
      session(config.for_clients(), 2) {}

std::string object_name(const format::PackId& pack) {
  const std::string writer = pack.rank == format::index_rank ? "index" : std::to_string(pack.rank);
  return fmt::format("data/{:016x}/{}-{:08x}-{}", number_of(pack.txn), writer, pack.nonce, pack.number);
}

}  // namespace cairn::node
