#include "client/segments/shard_search.hpp"

namespace cairn::client {
namespace {

class Search : public ShardSearch::Trail, public std::enable_shared_from_this<Search> {
 public:
  Search(Links& links, std::shared_ptr<const commit::ClusterMap> map, const format::SegmentRef& segment,
         std::uint32_t index, bool thorough, ShardSearch::Ask ask, std::stop_token stop,
         std::optional<NodeId> first)
      : links_(links),
        map_(std::move(map)),
        segment_(segment),
        index_(index),
        thorough_(thorough),
        ask_(std::move(ask)),
        stop_(std::move(stop)),
        first_(first ? first : first_place(*map_, segment, index)) {
    holder = first_.value_or(0);
  }

  std::future<Result<Buffer>> start() {
    auto reply = promise_.get_future();
    if (first_) ask(*first_);
    // Whoever asks a node that is thought to be down has no time to lose.
    if (first_ && !links_.usable(*first_)) ask_others();
    end_step();
    return reply;
  }

 private:
  bool is_own(NodeId node) const { return std::ranges::count(map_->holders(segment_, index_), node) > 0; }

  void ask(NodeId node) {
    ++steps_;
    ask_(node, node == first_, [self = shared_from_this(), node](Result<Buffer> bytes) {
      if (!self->take(node, std::move(bytes))) self->ask_others();
      self->end_step();
    });
  }

  void ask_others() {
    if (stop_.stop_requested() || asked_others_.test_and_set()) return;
    const std::span<const NodeId> own = map_->holders(segment_, index_);
    const std::vector<NodeId> spares = map_->spare_holders(segment_);
    std::set<NodeId> others(own.begin(), own.end());
    others.insert(spares.begin(), spares.end());
    if (first_) others.erase(*first_);
    {
      const std::lock_guard lock(mutex_);
      owing_ = others;
    }
    for (const NodeId node : others) {
      if (thorough_ || is_own(node) || links_.usable(node)) {
        ask(node);
      } else {
        take(node, Status{Errc::unavailable, "it is thought to be down"});
      }
    }
  }

  /// Returns whether the search is over.
  bool take(NodeId node, Result<Buffer> bytes) {
    const std::lock_guard lock(mutex_);
    if (over_) return true;
    if (owing_.erase(node) > 0 && owing_.size() == 1) holder = *owing_.begin();
    if (bytes.ok()) {
      holder = node;
      over_ = true;
      promise_.set_value(std::move(bytes));
    } else if (!is_own(node) && !surely_gone(bytes.code())) {
      unheard.insert(node);
    } else if (failure_.ok() || (surely_gone(failure_.code) && bytes.code() != Errc::not_found)) {
      failure_ = bytes.failure();
    }
    return over_;
  }

  void end_step() {
    if (--steps_ > 0) return;
    const std::lock_guard lock(mutex_);
    if (stop_.stop_requested()) failure_ = {Errc::unavailable, "it was cancelled"};
    if (failure_.ok()) failure_ = {Errc::not_found, "no node has its slot"};
    if (!std::exchange(over_, true)) promise_.set_value(failure_);
  }

  Links& links_;
  const std::shared_ptr<const commit::ClusterMap> map_;
  const format::SegmentRef segment_;
  const std::uint32_t index_;
  const bool thorough_;
  const ShardSearch::Ask ask_;
  const std::stop_token stop_;
  const std::optional<NodeId> first_;

  std::atomic<unsigned> steps_ = 1;  ///< The start, and each request that has no answer yet.
  std::atomic_flag asked_others_;
  std::mutex mutex_;
  std::promise<Result<Buffer>> promise_;
  std::set<NodeId> owing_;  ///< Of the others.
  Status failure_;
  bool over_ = false;
};

}  // namespace

Result<Buffer> ShardSearch::finish() {
  Result<Buffer> bytes = reply.get();
  if (bytes.code() != Errc::not_found || trail->unheard.empty()) return bytes;
  return failure(Errc::unavailable, "node {}, which may have the shard, does not answer",
                 *trail->unheard.begin());
}

std::optional<NodeId> first_place(const commit::ClusterMap& map, const format::SegmentRef& segment,
                                  std::uint32_t index) {
  if (const auto own = map.node_in(segment, segment.slot_of(index))) return own;
  const std::vector<NodeId> spares = map.spare_holders(segment);
  return spares.empty() ? std::nullopt : std::optional(spares.front());
}

ShardSearch search_shard(Links& links, std::shared_ptr<const commit::ClusterMap> map,
                         const format::SegmentRef& segment, std::uint32_t index, bool thorough,
                         ShardSearch::Ask ask, const std::stop_token& stop, std::optional<NodeId> first) {
  const auto search =
      std::make_shared<Search>(links, std::move(map), segment, index, thorough, std::move(ask), stop, first);
  return {search->start(), search};
}

ShardSearch pull_shard(Links& links, std::shared_ptr<const commit::ClusterMap> map,
                       const format::SegmentRef& segment, const protocol::ReadShard& request, Wait wait) {
  return search_shard(links, std::move(map), segment, request.id.number(), true,
                      [&links, request, wait](NodeId node, bool, Callback<Buffer> done) {
                        links.call_in_turn(node, request, request.length, wait, std::move(done));
                      });
}

}  // namespace cairn::client
