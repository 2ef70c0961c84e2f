// What a node's duties share.
#pragma once

#include "archive/archive.hpp"
#include "base/budget.hpp"
#include "base/membership.hpp"
#include "client/read/archived_frames.hpp"
#include "client/session.hpp"
#include "client/write/memory_pool.hpp"
#include "store/disk_set.hpp"

namespace cairn::node {

/// How a node divides its memory budget.
struct MemoryPlan {
  std::size_t total;
  std::size_t incoming_shards = total / 4;
  std::size_t bulk_reads = total / 8;
  std::size_t small_reads = total / 32;
  std::size_t background = total / 4;       ///< Packs being drained and segments being repaired.
  std::size_t archive_fetches = total / 4;  ///< Segments on their way from the archive to the disk.
  std::size_t archive_cache = total / 8;
  std::size_t shared_cache = total / 8;
  std::size_t index_pages = total / 32;
  std::size_t shelved_keys = total / 32;
  std::size_t merging_keys = total / 32;
};

struct Resources {
  Resources(const ClusterConfig& cluster, NodeId node);

  const NodeConfig& own() const { return config.nodes[self]; }
  client::Links& links() { return session.links; }
  std::stop_token stop() const { return stopping.get_token(); }

  const ClusterConfig config;
  const NodeId self;
  const BootId boot = random_u64();
  const MemoryPlan memory{config.node_memory_bytes};
  std::stop_source stopping;
  AddressBook book{membership_of(config.nodes)};  ///< For the catalog. It learns only what is on this disk.

  const std::unique_ptr<archive::Archive> archive;
  store::DiskSet store;
  client::Session session;  ///< For its calls to nodes, itself included.
};

using client::object_name;

}  // namespace cairn::node
