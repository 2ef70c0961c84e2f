// One try at reading a range of a segment from the buffer, with parity standing in for what is missing.
#pragma once

#include "client/cluster/host_proxy.hpp"
#include "client/cluster/host_sharer.hpp"
#include "client/segments/shard_search.hpp"

namespace cairn::client {

struct FetchOptions {
  using Archive = std::function<void(const format::FrameRef&, Callback<Buffer>, const std::stop_token&)>;

  Priority priority = Priority::checkpoint;
  /// For when the frames were wrong. All nodes check their whole shards, damage on the way shows, and every
  /// set of shards is tried.
  bool verify = false;
  std::shared_ptr<HostSharer> sharer;  ///< If set, what the nodes find to be common comes through it.
  bool likely_common = false;          ///< All does.
  Millis silence = silence_grace;
  std::shared_ptr<HostProxy> proxy;  ///< If set, the requests go through it while it works.
  Millis idle_trip = 20ms;           ///< A longer round trip shows a full link, or a busy host.
  Archive archive;  ///< If set, it is asked for the data shards that parity cannot replace. It may lack them.
};

/// Whether parity can stand in for any of its shards at about no cost.
constexpr bool nearly_whole(const format::FrameRef& range) {
  return range.length + range.segment.shard_bytes() >= range.segment.length;
}

/// What a node replies to a ReadShard `with_checksum`.
Buffer append_checksum(const Buffer& bytes);

class ShardFetch {
 public:
  /// Sends the first requests.
  ShardFetch(Links& links, const format::FrameRef& range, const FetchOptions& options);

  /// The bytes, unchecked unless it verifies. Fails with NotFound if the
  /// nodes that answered prove that too few shards are left, with Corrupt if no set of them is right, and
  /// otherwise with Unavailable.
  Result<Buffer> finish();
  /// Takes what has come, and asks for what that shows to be needed. Returns whether finish would not wait.
  bool advance();
  /// Waits until it is time to advance again.
  void pause() const;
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
    std::uint32_t size() const { return end - begin; }
    bool covers(const Span& other) const { return begin <= other.begin && other.end <= end; }
    Span with(const Span& other) const;
  };
  struct Withdraw {
    void operator()(std::stop_source* call) const { std::unique_ptr<std::stop_source>(call)->request_stop(); }
  };
  /// To drop one spares its node the reply.
  struct Request {
    Span asked;
    bool held = false;  ///< Its node sends it only once it has time.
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
    std::optional<NodeId> node;  ///< That of its slot, or the spare to which it seems to have gone.
    bool avoided = false;        ///< Its node is thought to be down or slow, so it is a last resort.
    bool outrun = false;         ///< It is avoided only as its node has just lost a race, so it may stand in.
    bool archived = false;       ///< The archive is asked in place of its node.
    bool hurried = false;        ///< It goes before its host's other reads.
    bool ever_asked = false;
    bool has_place = false;  ///< A reply has been sent to its part of `whole_`.
    Request stand_in;        ///< For what it lacks of the span that rebuilds late shards, which it races.
    Instant raced;           ///< When that was asked for.
    bool left_out = false;   ///< Of the set that is being tried.

    bool out() const { return avoided || left_out || !failure.ok(); }
    /// Its reply has not been taken.
    bool late() const { return !out() && reply.valid(); }
    bool awaited() const { return !out() && under_way(); }
    /// What to ask for, so that it has the span and all that is wanted of it.
    Span rest_of(Span span) const;
    /// The stand-in's bytes have come, and join its own.
    void adopt_stand_in();
    /// Withdraws its request, as others are quicker.
    void pass_over();
  };
  enum class Progress : std::uint8_t { waiting, plan_anew, came };
  /// For the replies to one plan.
  struct Waiting {
    Instant began;
    Instant moved;  ///< When the last was seen to have come, before any race.
    Instant insists;
    std::ptrdiff_t awaited;
    bool racing;
  };

  /// The span that must be rebuilt from other shards.
  Span missing() const;
  /// If the proxy has failed, forgets all that it has not brought, and returns true.
  bool leave_proxy();
  /// Asks for whatever is still needed. False if that cannot be enough.
  bool plan();
  void ask(std::uint32_t index, Span span);
  Request send(std::uint32_t index, Span span, std::uint8_t precedence, bool held = false,
               const Buffer& place = {});
  Request send_to_archive(std::uint32_t index, Span span) const;
  /// How many more bytes it takes to rebuild these, in eighths of their size.
  std::uint8_t cost_of(std::uint32_t index, Span span) const;
  /// Has the archive stand in for one more node, if more have failed or are down than parity covers.
  bool turn_to_archive();
  static NodeId holder_of(const Shard& shard) { return shard.node.value(); }
  /// Gives up the wanted or awaited shards of such nodes, as far as parity allows. Returns whether it did.
  bool avoid_slow();
  /// Takes the reply if it has come.
  void take_reply(Request& request);
  /// Returns whether none was a failure.
  bool take_replies();
  /// What is missing or late.
  Span lacking() const;
  /// Whether idle nodes may stand in for late shards.
  bool races() const { return options_.priority == Priority::checkpoint && !options_.verify; }
  /// Those are nodes whose lines are far longer than the others', or that have just lost a race. It leaves
  /// them out where that costs nothing, and hurries the shards that parity cannot replace. Returns whether it
  /// must plan anew.
  bool avoid_laggards(const commit::ClusterMap& map);
  /// Asks for what would rebuild that, unless it is too soon. Busy nodes send it only if it must `insist`.
  /// False if there are too few shards.
  bool ask_stand_ins(bool insist);
  /// Whether one byte comes from its node at once. It waits for that.
  bool way_is_free(const Shard& shard);
  /// Gives up the late shards if what has come can rebuild them. Returns whether it did.
  bool stand_ins_win();
  /// How long the last shard may take before even busy nodes must stand in for it.
  Millis patience() const;
  /// Whether enough replies have come.
  Progress collect();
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
  std::optional<Waiting> wait_;
  std::optional<Result<Buffer>> result_;
  unsigned price_ = 0;  ///< How many shards its race costs.
  bool archive_failed_ = false;
  bool planned_ = false;
  std::optional<commit::MapStamp> steered_by_;
  /// Others wait for the same shards, and would each fetch stand-ins of their own.
  const std::shared_ptr<std::atomic<bool>> common_ =
      std::make_shared<std::atomic<bool>>(options_.likely_common);
  bool last_resort_ = false;  ///< It needs the slow nodes too.
  bool thorough_ = false;     ///< See search_shard.
  bool gave_up_ = false;      ///< A straggler that nothing could race. That is done only once.
};

}  // namespace cairn::client
