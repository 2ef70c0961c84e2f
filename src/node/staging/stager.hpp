// Serves evicted segments that this node owns: from a staged copy, or from the archive, fetched once.
#pragma once

#include "client/cluster/protocol.hpp"
#include "node/common/transfer_window.hpp"
#include "node/shards/shard_service.hpp"
#include "node/staging/fetch_cache.hpp"
#include "node/staging/fetch_deadlines.hpp"
#include "node/staging/part_reads.hpp"
#include "node/staging/segment_patchwork.hpp"
#include "node/staging/span_queue.hpp"
#include "node/tasks/archive_watch.hpp"

namespace cairn::node {

class Stager {
 public:
  /// `lacks_room` is called when a reader's copy is refused, since a job may just have begun to restore that
  /// version.
  Stager(Resources& node, ShardService& shards, ArchiveWatch& watch, net::Router& router,
         std::function<void()> lacks_room);

  void forget(TxnId txn) { cache_.forget(txn); }
  bool short_of_memory() const { return replies_.contended(); }
  TransferWindow& fetches() { return bulk_fetches_; }
  void stop();

 private:
  /// Reads once the memory for the reply is free.
  void admit(const protocol::ReadArchived& request, Owner client, Callback<Buffer> done);
  void read(const protocol::ReadArchived& request, Owner client, const Callback<Buffer>& done);
  void read_archive(const protocol::ReadArchived& request, Owner client, Callback<Buffer> done);
  /// Such bytes are neither shared nor kept, as nobody here can check them.
  void read_unframed(const protocol::ReadArchived& request, Owner client, const Callback<Buffer>& done);
  template <class Order, class Work>
  void take_order(const Order& order, const net::Call<Order>& call, Pool& pool, Work work);
  void read_ahead(const protocol::StageSegment& order, Owner client);
  bool stage(const format::SegmentRef& segment, Millis patience);
  /// Throws Io if the segment keeps giving errors in an archive that answers.
  void verify(const format::SegmentRef& segment, Millis patience);
  void await_readers_share(bool small, std::uint64_t bytes);
  archive::Patience fetch_patience(Millis patience, const TransferWindow::Progress& progress = {});
  /// Returns the frames after room for a shard's header. Throws NotFound or Corrupt if the archive lacks
  /// them.
  Buffer download(
      const format::FrameRef& range, const archive::Patience& patience,
      const std::function<void()>& before_memory = [] {});
  /// The same for adjacent ranges, in one request. Each is handed on as it comes.
  void download(const std::vector<format::FrameRef>& ranges, const archive::Patience& patience,
                const std::function<void()>& before_memory, const std::function<void(const Buffer&)>& arrived,
                bool framed = true);
  std::size_t fetch_run(const std::vector<SpanQueue::Fetch>& run, const TransferWindow::Progress& progress);
  /// Like download. If the archive fails, it tries a copy that another node has staged.
  Buffer fetch(const format::FrameRef& range, Instant due, const archive::Patience& patience,
               const std::function<void()>& before_memory);
  /// The same, but for what the `known` ranges have.
  Buffer fetch_rest(const format::FrameRef& range, std::span<const format::FrameRef> known, Instant due,
                    Millis patience, const TransferWindow::Progress& progress,
                    const std::function<void()>& before_memory);
  std::optional<Buffer> borrow(const format::FrameRef& range);
  void check_due(Instant due) const;
  /// For a reader's copy, which takes nothing that a restart or the next checkpoint needs.
  bool has_room(const format::SegmentRef& segment, std::uint64_t coming_bytes = 0) const;
  /// For one that `stage` has ordered.
  bool can_make_room(const format::SegmentRef& segment) const;
  Result<Done> keep(const Buffer& record);

  Resources& node_;
  ShardService& shards_;
  ArchiveWatch& watch_;
  const std::function<void()> lacks_room_;
  FetchCache cache_{node_.memory.archive_cache};
  HotSpots hot_;
  std::atomic<std::uint64_t> keeping_bytes_ = 0;  ///< On their way into the store.
  FetchDeadlines impatience_{node_.session.network};
  std::atomic<bool> unanswered_ = false;  ///< The last fetch that ended got no answer from the archive.
  /// For one try. It grows while the archive takes longer than that to answer.
  std::atomic<Millis> longest_patience_;
  // A cell read must not queue behind a restart's segments. These threads wait only for the archive and for
  // disks, never for another node's fetch, so nodes that stage from each other cannot deadlock.
  Pool small_fetches_{64};
  Budget fetch_memory_{node_.memory.archive_fetches};
  /// Held until a reply is sent. Its bytes are those of a fetch, so the two budgets have one place in the
  /// plan.
  Budget replies_{node_.memory.archive_fetches};
  TransferWindow bulk_fetches_{
      {.least_streams = 8, .most_streams = 256, .memory_bytes = node_.memory.archive_fetches}};
  SpanQueue spans_{bulk_fetches_, std::bind_front(&Stager::fetch_run, this)};
  Pool stage_orders_{128};
  Pool verify_orders_{8};
  SegmentPatchwork patchwork_{cache_};
  PartReads parts_;
};

}  // namespace cairn::node
