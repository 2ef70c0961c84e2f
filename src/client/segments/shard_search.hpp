// Reads from a shard wherever it lies: in its own slot, with a node that had that slot, or on a spare.
#pragma once

#include "client/cluster/links.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

/// Whether a failed read proves that the place has no good copy, so that asking again is of no use.
constexpr bool surely_gone(Errc code) { return code == Errc::not_found || code == Errc::corrupt; }

/// Where a search begins. Empty if no node could have the shard.
std::optional<NodeId> first_place(const commit::ClusterMap& map, const format::SegmentRef& segment,
                                  std::uint32_t index);

struct ShardSearch {
  struct Trail {
    /// Who sent the bytes. Until then, the last node that alone owed an answer.
    std::atomic<NodeId> holder = 0;
    /// Once the reply has come: spares that did not say whether they have it. Each can have only one of the
    /// segment's shards, so the reply's failure is that of the shard's own slot.
    std::set<NodeId> unheard;
  };
  /// Sends one request. Those that are not the `first` may be answered by several nodes at once.
  using Ask = std::function<void(NodeId node, bool first, Callback<Buffer> done)>;

  std::future<Result<Buffer>> reply;
  std::shared_ptr<const Trail> trail;

  /// Waits for the reply. NotFound becomes Unavailable if a spare was unheard.
  Result<Buffer> finish();
};

/// Asks `first` or else the first place, and if that fails all others at once. Unless it is `thorough`, it
/// passes over spares that are not usable.
ShardSearch search_shard(Links& links, std::shared_ptr<const commit::ClusterMap> map,
                         const format::SegmentRef& segment, std::uint32_t index, bool thorough,
                         ShardSearch::Ask ask, const std::stop_token& stop = {},
                         std::optional<NodeId> first = {});

/// A thorough search as a node's own work. See Links::pull.
ShardSearch pull_shard(Links& links, std::shared_ptr<const commit::ClusterMap> map,
                       const format::SegmentRef& segment, const protocol::ReadShard& request, Wait wait);

}  // namespace cairn::client
