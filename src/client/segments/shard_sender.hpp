// Sends segments' shards to their nodes. It tries for all k+2, and settles for k+1 when the last node is
// dead, silent or far slower than the rest. At the end, such a shard is still sent until it is closed. If two
// fail, it places the segment anew. See journal/placing-anew.md.
#pragma once

#include <list>

#include "client/cluster/home.hpp"
#include "client/cluster/protocol.hpp"
#include "client/segments/memory_pool.hpp"
#include "commit/protocol/holding_set.hpp"
#include "format/shard.hpp"

namespace cairn::client {

/// A shard's header and bytes, as the body of a PutShard.
format::ShardRecord shard_record(const format::SegmentRef& segment, std::uint32_t number,
                                 const Buffer& bytes);

class ShardSender : public std::enable_shared_from_this<ShardSender> {
 public:
  struct Limits {
    Millis unavailable{0};  ///< How long a segment may wait for nodes that are down.
    Millis full{0};         ///< And for nodes that are full.
    bool may_move = false;  ///< Nothing names a segment's placement before `finish`. Otherwise one that
                            ///< should move fails.
    bool hurried = false;   ///< Many ranks wait for the last.
  };
  /// The segments that were placed anew, and what that adds to the totals of their first placements.
  struct Moves {
    std::map<format::SegmentId, format::Placement> placements;
    commit::Totals added;
  };

  /// `failed` is called once, on a network thread, if a segment cannot be stored.
  ShardSender(Links& links, Limits limits, std::shared_ptr<Gauge> gauge, std::function<void()> failed);

  /// `memory` is kept until the segment is settled.
  void send(const format::SegmentRef& segment, std::vector<format::ShardRecord> records,
            MemoryPool::Piece memory);
  /// No more will be sent. Waits until every segment is settled, and says who holds those that it has not yet
  /// told of.
  std::vector<commit::Holding> finish(const std::stop_token& stop);
  /// Whether `finish` would no longer wait after that time.
  bool settles_within(Millis time);
  /// Says who holds the segments that are settled so far.
  std::vector<commit::Holding> take_holdings();
  Instant last_settled() const;
  Moves moves() const;
  /// For how long nodes held its shards back before they could evict.
  Instant::duration room_wait() const;
  /// Gives up what is in flight. Returns why a segment could not be stored, if one could not.
  Status close();

 private:
  struct Shard {
    format::ShardRecord record;  ///< Data is kept until the segment is settled.
    NodeId node = 0;
    std::shared_ptr<net::Channel> channel;  ///< While a call is under way.
    std::uint64_t ticket = 0;
    std::optional<BootId> synced_by;
    Status failure;
    bool awaits_drain = false;
    std::uint32_t failures = 0;
    Instant last_heard = Clock::now();  ///< When its node was not silent.
    Instant last_evicting;              ///< When its node was waiting to evict.

    bool silent() const { return channel && channel->silence() >= silence_grace; }
  };
  struct Flight {
    format::SegmentRef segment;
    std::vector<Shard> shards;
    MemoryPool::Piece memory;
    std::uint32_t synced = 0;
    Instant began;
    Instant last_synced;
    std::optional<Instant> dropped;  ///< When a node first said that the version is aborted.
    std::set<NodeId> shunned;        ///< Its earlier placements failed at these.
    bool settled = false;
    bool over = false;
  };
  using FlightPtr = std::shared_ptr<Flight>;

  void launch(Flight flight, std::vector<format::ShardRecord> records);
  void put(const FlightPtr& flight, std::uint32_t index);
  void answered(const FlightPtr& flight, std::uint32_t index, Result<protocol::Stored> result);
  bool may_leave_out(const Flight& flight, const Shard& shard);
  void settle_if_ready(const FlightPtr& flight);
  /// Whether the shard that a settled segment lacks may yet spare it a repair.
  bool worth_sending_on(const Flight& flight) const;
  bool all_settled() const;
  void end(const FlightPtr& flight);
  /// The nodes to shun, if two or more keep the segment from being settled and other nodes would not.
  std::optional<std::set<NodeId>> failed_nodes(const Flight& flight) const;
  void move_if_failed(const FlightPtr& flight);
  bool held_up(const Flight& flight);
  void tick();

  Links& links_;
  const Limits limits_;
  const std::shared_ptr<Gauge> gauge_;
  std::function<void()> failed_;

  mutable std::mutex mutex_;
  std::condition_variable_any settled_;
  std::list<FlightPtr> flights_;
  commit::HoldingSet holdings_;
  Moves moves_;
  Status failure_;
  Instant::duration room_wait_{0};
  Instant waited_until_;
  Instant last_settled_;
  bool finishing_ = false;
  bool ticking_ = false;
};

}  // namespace cairn::client
