// Has a version's keys gathered, and cuts them into ranges that nodes can merge side by side.
#pragma once

#include "client/segments/segment_reader.hpp"
#include "commit/protocol/holding_set.hpp"
#include "node/common/peer_protocol.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// How many ranges of keys to build at once.
std::size_t ranges_for(std::uint64_t entries, std::uint32_t nodes);

/// What the tasks of one series have found so far.
class RangePlan {
 public:
  /// Chooses the hubs and the builders.
  RangePlan(Resources& node, const commit::BuildTask& first);

  /// Has the task's keys merged, and cuts the ranges anew if those leave them uneven.
  void gather(Resources& node, const commit::BuildTask& task, client::SegmentReader& reader,
              const std::stop_token& stop);
  /// Has the builders fetch what the last round has added.
  void fetch_ahead(client::Links& links, bool has_base);
  std::vector<protocol::BuildRange> orders(Resources& node, const commit::BuildTask& task) const;

  const commit::Series& series() const { return keys_.series; }
  std::uint32_t rounds() const { return rounds_; }
  std::uint64_t entries() const { return entries_; }
  std::size_t homes() const { return hub_of_.size(); }
  std::size_t hubs() const { return hubs_; }
  bool has_hubs() const { return hubs_ < homes(); }
  /// At least one for each range.
  const std::vector<NodeId>& builders() const { return builders_; }
  commit::HoldingSet holdings() && { return std::move(holdings_); }

 private:
  /// By the node that gets it.
  std::map<NodeId, protocol::MergeKeys> requests_for(Resources& node, const commit::BuildTask& task) const;
  /// Keeps the entries here, unless that would crowd an order.
  bool enclose(const protocol::KeyPage& page);
  void cut();
  protocol::KeyRange keys_of(std::size_t range) const;

  std::map<NodeId, NodeId> hub_of_;
  std::size_t hubs_ = 0;
  std::vector<NodeId> builders_;
  std::uint64_t stride_ = 0;

  std::uint32_t rounds_ = 0;
  std::uint64_t entries_ = 0;
  protocol::KeyRange keys_;             ///< All but the enclosed.
  std::size_t fetched_rounds_ = 0;      ///< Of those.
  std::vector<std::string> enclosed_;   ///< Runs of the entries that go with the orders.
  std::uint64_t enclosed_entries_ = 0;  ///< These two count those that were asked for here.
  std::size_t enclosed_bytes_ = 0;
  std::vector<std::string> samples_;  ///< Sorted.
  std::vector<std::string> starts_;   ///< Of the ranges.
  commit::HoldingSet holdings_;
};

}  // namespace cairn::node
