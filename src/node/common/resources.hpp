// What a node's duties share.
#pragma once

#include "archive/archive.hpp"
#include "base/budget.hpp"
#include "base/membership.hpp"
#include "client/cluster/archived_frames.hpp"
#include "client/cluster/session.hpp"
#include "client/segments/memory_pool.hpp"
#include "node/common/answered_looks.hpp"
#include "node/common/read_line.hpp"
#include "node/common/readers_share.hpp"
#include "node/common/watch.hpp"
#include "store/disk_set.hpp"

namespace cairn::node {

/// How a node divides its memory budget.
struct MemoryPlan {
  std::size_t total;
  std::size_t unit = total / 64;
  std::size_t incoming_shards = 9 * unit;  ///< Until they are durable.
  std::size_t message_heads = unit;
  std::size_t handshakes = 3 * unit;
  std::size_t listings = unit;
  std::size_t bulk_reads = 6 * unit;
  std::size_t small_reads = 2 * unit;
  std::size_t background = 8 * unit;  ///< Packs being drained and segments being repaired.
  std::size_t pack_checks = unit;
  std::size_t archive_fetches = 17 * unit;  ///< Segments on their way from the archive to the disk.
  std::size_t archive_cache = 4 * unit;
  std::size_t shared_cache = 2 * unit;
  std::size_t common_reads = 3 * unit;
  std::size_t index_pages = 2 * unit;
  std::size_t found_pages = unit;  ///< In which readers have had keys looked up.
  std::size_t shelved_keys = 2 * unit;
  std::size_t merging_keys = 2 * unit;

  constexpr std::size_t sum() const {
    return incoming_shards + message_heads + handshakes + listings + bulk_reads + small_reads + background +
           pack_checks + archive_fetches + archive_cache + shared_cache + common_reads + index_pages +
           found_pages + shelved_keys + merging_keys;
  }
};
static_assert(MemoryPlan{GiB}.sum() == GiB, "the shares add up to the budget");

/// One on each disk. Throws Invalid if the node's folder has shards that these leave out.
std::vector<std::filesystem::path> shard_folders(const NodeConfig& node);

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
  Watches watches;
  std::atomic<bool> misses_disk = false;    ///< A shard that it lacks may only be out of reach.
  AddressBook book{membership_of(config)};  ///< For the catalog. It learns only what is on this disk.
  AnsweredLooks answered_looks;
  ReadersShare readers_share;
  const std::shared_ptr<ReadLine> read_line = std::make_shared<ReadLine>();

  const std::unique_ptr<archive::Archive> archive;
  store::DiskSet store;
  client::Session session;  ///< For its calls to nodes, itself included.
};

using client::object_name;

}  // namespace cairn::node
