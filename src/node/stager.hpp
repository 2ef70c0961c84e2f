// Serves evicted segments that this node owns: from a staged copy, or from the archive, fetched once.
#pragma once

#include "client/protocol.hpp"
#include "node/fetch_cache.hpp"
#include "node/fetch_window.hpp"
#include "node/impatience.hpp"
#include "node/shard_service.hpp"

namespace cairn::node {

class Stager {
 public:
  Stager(Resources& node, ShardService& shards, net::Router& router);

  void forget(TxnId txn) { cache_.forget(txn); }
  void stop();

 private:
  void read(const protocol::ReadArchived& request, Owner client, const Callback<Buffer>& done);
  void read_archive(const protocol::ReadArchived& request, Owner client, Callback<Buffer> done);
  template <class Order, class Work>
  void take_order(const Order& order, net::Call<Order> call, Pool& pool, Work work);
  void read_ahead(const protocol::StageSegment& order, Owner client);
  void stage(const format::SegmentRef& segment, Millis patience);
  /// Throws NotFound or Corrupt if the archive lacks these frames.
  archive::Patience fetch_patience(Millis patience);
  Buffer download(const format::FrameRef& range, Millis patience);
  void check_due(Instant due) const;
  bool has_room(const format::SegmentRef& segment, std::uint64_t coming_bytes = 0) const;
  Result<Done> keep(const Buffer& record);

  Resources& node_;
  ShardService& shards_;
  FetchCache cache_{node_.memory.archive_cache};
  HotSpots hot_;
  Impatience impatience_{node_.session.network};
  std::atomic<bool> unanswered_ = false;  ///< The last fetch that ended got no answer from the archive.
  // A cell read must not queue behind a restart's segments. These threads wait only for the archive and the
  // disk, never for another node, so nodes that stage from each other cannot deadlock.
  Pool small_fetches_{16};
  FetchWindow bulk_fetches_{node_.memory.archive_fetches};
  Pool stage_orders_{128};
  Pool verify_orders_{8};
};

}  // namespace cairn::node
