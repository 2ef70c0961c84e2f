// One try at reading a range of a segment from the buffer, with parity standing in for what is missing.
#pragma once

#include "client/cluster/host_proxy.hpp"
#include "client/segments/shard_search.hpp"

namespace cairn::client {

struct FetchOptions {
  Priority priority = Priority::checkpoint;
  /// For when the frames were wrong. All nodes check their whole shards, damage on the way shows, and every
  /// set of shards is tried.
  bool verify = false;
  bool may_redirect = false;
  Millis silence = silence_grace;
  std::shared_ptr<HostProxy> proxy;  ///< If set, the requests go through it while it works.
  Millis idle_trip = 20ms;           ///< A longer round trip shows a full link, or a busy host.
};

constexpr Lane lane_for(Priority priority) {
  return priority == Priority::small_read ? Lane::small : Lane::bulk_read;
}

/// What a node replies to a ReadShard `with_checksum`.
Buffer append_checksum(const Buffer& bytes);

class ShardFetch {
 public:
  /// Sends the first requests.
  ShardFetch(Links& links, const format::FrameRef& range, const FetchOptions& options);

  /// The bytes, unchecked unless it verifies; none if a node redirected the read. Fails with NotFound if the
  /// nodes that answered prove that too few shards are left, with Corrupt if no set of them is right, and
  /// otherwise with Unavailable.
  Result<Buffer> finish();
  /// Reads around the nodes that a newer map calls slow or down, and a proxy that has failed. Waits for
  /// nothing.
  void steer();
  /// Whether any node had a shard of the segment.
  bool found_any() const;

 private:
  /// Bytes within a shard.
  struct Span {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;

    bool empty() const { return begin == end; }
    bool covers(const Span& other) const { return begin <= other.begin && other.end <= end; }
    Span with(const Span& other) const;
  };
  struct Withdraw {
    void operator()(std::stop_source* call) const { std::unique_ptr<std::stop_source>(call)->request_stop(); }
  };
  /// To drop one spares its node the reply.
  struct Request {
    Span asked;
    std::optional<Instant> offered;  ///< When it was sent, if its node may decline it.
    std::future<Result<Buffer>> reply;
    std::unique_ptr<std::stop_source, Withdraw> call;
    Buffer bytes;
    std::shared_ptr<const ShardSearch::Trail> trail;
    Status failure;

    bool under_way() const { return reply.valid() && reply.wait_for(0ms) != std::future_status::ready; }
    /// Whether they have come. Any other reply that has come is lost.
    bool take_bytes();
  };
  struct Shard : Request {
    Span wanted;
    bool avoided = false;  ///< Its node is thought to be down or slow, so it is a last resort.
    bool ever_asked = false;
    Request stand_in;       ///< For the span that rebuilds late shards, which it races.
    Instant raced;          ///< When that was asked for.
    Instant declined;       ///< When its node last had no time for that.
    bool left_out = false;  ///< Of the set that is being tried.

    bool out() const { return avoided || left_out || !failure.ok(); }
    /// Its reply has not been taken.
    bool late() const { return !out() && reply.valid(); }
    bool awaited() const { return !out() && under_way(); }
  };

  /// The span that must be rebuilt from other shards.
  Span missing() const;
  /// If the proxy has failed, forgets all that it has not brought, and returns true.
  bool leave_proxy();
  /// Asks for whatever is still needed. False if that cannot be enough.
  bool plan();
  void ask(std::uint32_t index, Span span);
  Request send(std::uint32_t index, Span span, const Buffer& place = {}, Millis only_if_within = 0ms);
  NodeId holder_of(const Shard& shard) const;
  /// Gives up the wanted or awaited shards of such nodes, as far as parity allows. Returns whether it did.
  bool avoid_slow();
  /// Takes the reply if it has come.
  void take_reply(Request& request);
  /// Returns whether none was a failure.
  bool take_replies();
  /// What is missing or late.
  Span lacking() const;
  /// Asks for what would rebuild that, if there are enough shards. See ReadShard for `only_if_within`.
  bool ask_stand_ins(Millis only_if_within);
  /// Whether its node has time, and one byte comes from there at once. It waits for that.
  bool way_is_free(const Shard& shard, Millis only_if_within);
  /// Gives up the late shards if what has come can rebuild them. Returns whether it did.
  bool stand_ins_win();
  /// How long the last shard may take before even busy nodes must stand in for it.
  Millis patience() const;
  /// Waits until enough replies have come. False if it must plan anew first.
  bool collect();
  Buffer assemble() const;
  /// The bytes from some set of shards whose frames pass, or none.
  Buffer search();
  Protection protection() const { return range_.segment.placement.protection(); }
  /// Makes the avoided shards a last resort. False if there are none.
  bool stop_avoiding();
  /// The spares that may have a shard for which the search has failed.
  std::set<NodeId> unheard_spares() const;
  /// Searches again for such shards, also on spares that are thought to be down. False if it has done so.
  bool try_all_spares();
  bool too_many_gone() const;
  Status explain() const;

  Links& links_;
  const format::FrameRef range_;
  FetchOptions options_;
  const std::shared_ptr<const commit::ClusterMap> map_;
  std::vector<Shard> shards_;
  Buffer whole_;  ///< If the range lies in several shards, their replies arrive here, side by side.
  Instant began_ = Clock::now();
  std::optional<Clock::duration> scout_took_;  ///< The first stand-in that a node had time for.
  commit::MapStamp steered_by_;
  bool redirected_ = false;
  bool last_resort_ = false;  ///< It needs the slow nodes too.
  bool thorough_ = false;     ///< See search_shard.
  bool gave_up_ = false;      ///< A straggler that nothing could race. That is done only once.
};

}  // namespace cairn::client
