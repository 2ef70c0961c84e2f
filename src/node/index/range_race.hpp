// Awaits the ranges of one build, and has another node repeat one that fails or is late.
#pragma once

#include <condition_variable>

#include "commit/protocol/nonces.hpp"
#include "net/rpc.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

/// The upper half of a build's block of nonces is for second tries.
constexpr std::uint32_t spare_nonces = commit::nonces_per_block / 2;

/// One thread starts and awaits it. News may come on any.
class RangeRace : public std::enable_shared_from_this<RangeRace> {
 public:
  using Order = std::function<void(NodeId, const protocol::BuildRange&, Callback<protocol::BuiltRange>)>;

  /// A failed range goes to `self`. The loser of a race leaves its pages in the buffer until the version is
  /// evicted, which is worth it only where some builder is always late: among `many`.
  RangeRace(std::vector<protocol::BuildRange> ranges, Order order, NodeId self, bool many)
      : ranges_(std::move(ranges)),
        order_(std::move(order)),
        self_(self),
        many_(many),
        tries_(ranges_.size()) {}

  void start(const std::vector<NodeId>& builders);
  /// A range's links come ahead, so that the root is stored beside its pages.
  void hear(const protocol::RangeMerged& news);
  /// These two throw why a range cannot be built.
  std::vector<protocol::BuiltRange> await_merged(const std::stop_token& stop);
  /// Completes the parts. Returns whether the links of some are others now.
  bool await_stored(std::vector<protocol::BuiltRange>& parts, const std::stop_token& stop);
  std::size_t repeated() const { return repeated_; }

 private:
  enum class Stage : std::uint8_t { ordered, merged, stored };

  struct Try {
    NodeId builder = 0;
    Stage stage = Stage::ordered;
    Status failure;
    protocol::BuiltRange built;
  };

  /// At most two, and the one whose result is taken.
  struct Tries {
    std::vector<Try> all;
    std::size_t chosen = 0;
  };

  /// These need the lock.
  void order(std::size_t range, NodeId builder, std::unique_lock<std::mutex>& lock);
  void advance(std::size_t range, std::size_t number, Stage stage, protocol::BuiltRange built);
  /// Returns whether it has chosen another try of some range.
  bool await(Stage stage, std::unique_lock<std::mutex>& lock, const std::stop_token& stop);

  const std::vector<protocol::BuildRange> ranges_;
  const Order order_;
  const NodeId self_;
  const bool many_;
  const Instant began_ = Clock::now();
  std::size_t repeated_ = 0;

  std::mutex mutex_;
  std::condition_variable_any news_;
  std::uint64_t heard_ = 0;
  std::vector<Tries> tries_;
  /// For each stage, the builders whose first tries have reached it, the quickest first.
  std::map<Stage, std::vector<std::pair<NodeId, Instant>>> arrivals_;
};

}  // namespace cairn::node
