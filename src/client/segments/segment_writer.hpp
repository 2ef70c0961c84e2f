// Names, places and sends the segments of one writer: a rank, or a node that builds part of an index.
#pragma once

#include "client/segments/placement.hpp"
#include "client/segments/shard_sender.hpp"
#include "format/pack_numbers.hpp"
#include "format/segment_builder.hpp"

namespace cairn::client {

class SegmentWriter {
 public:
  /// Waits until the writer may have used that much room in all.
  using AwaitRoom = std::function<void(std::uint64_t footprint)>;

  struct Setup {
    TxnId txn = TxnId::none;
    std::uint32_t rank = 0;
    std::uint32_t nonce = 0;  ///< No other writer of the transaction may have it with the same rank.
    Patience patience;
    Millis room_wait{0};
    AwaitRoom await_room = [](std::uint64_t) {};
    std::shared_ptr<Gauge> gauge = std::make_shared<Gauge>();
    std::function<void()> failed;  ///< Called on a network thread when a segment cannot be stored.
    /// Picks the first placement group. Keeping it from version to version keeps the connections too.
    std::uint64_t spread = random_u64() >> 1;
    std::uint32_t ranks = 1;
  };

  SegmentWriter(Links& links, MemoryPool& memory, Setup setup);
  ~SegmentWriter() { sender_->close(); }

  /// How many data shards the next segment would get.
  std::uint32_t data_shards();
  /// Of the next segment; see SegmentSize.
  std::size_t usual_capacity(std::size_t first_shard_bytes);
  /// Starts a segment, once there is memory for `capacity` bytes of it.
  format::SegmentBuilder& open(std::size_t capacity);
  /// Sends the open segment, without waiting for it to be stored. A rank's may yet be `moved`.
  format::SegmentRef seal();
  /// Of the frames in all its segments, before compression.
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  void count_raw(std::uint32_t bytes) { raw_bytes_ += bytes; }

  /// What it needs a grant for. Shards that were sent twice go into the nodes' slack, as they must not make a
  /// version too large for the buffer.
  std::uint64_t room() const;
  /// These two are final only after `finish`.
  commit::Totals totals() const;
  std::map<format::SegmentId, format::Placement> moved() const { return sender_->moves().placements; }
  std::vector<commit::Holding> finish() { return sender_->finish(setup_.patience.stop); }
  /// See ShardSender.
  bool settles_within(Millis time) { return sender_->settles_within(time); }
  std::vector<commit::Holding> take_holdings() { return sender_->take_holdings(); }
  Instant last_settled() const { return sender_->last_settled(); }
  Instant::duration room_wait() const { return sender_->room_wait(); }
  Status close() { return sender_->close(); }

 private:
  /// Repeats `step` until it returns something, which it cannot while too few nodes are up.
  template <class Step>
  auto await_nodes(const Step& step);

  Links& links_;
  MemoryPool& memory_;
  const MemoryPool::Account account_ = MemoryPool::open_account();
  const Setup setup_;
  Placer placer_;
  const std::shared_ptr<ShardSender> sender_;

  const format::PackCutter cutter_;
  format::SegmentId id_;
  MemoryPool::Piece piece_;
  std::optional<format::SegmentBuilder> open_;
  commit::Totals totals_;
  std::uint64_t raw_bytes_ = 0;
};

}  // namespace cairn::client
