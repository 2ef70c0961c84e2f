// Merges the writers' sorted keys into a version's index: on their homes first, among many
// then on hubs, and last by key range.
#pragma once

#include "client/segments/memory_pool.hpp"
#include "node/common/resources.hpp"
#include "node/index/range_keys.hpp"
#include "node/index/range_race.hpp"
#include "node/index/ranges.hpp"

namespace cairn::node {

class Indexer {
 public:
  /// See RelayHost::open_receipts.
  using OpenReceipts = std::function<std::vector<commit::Holding>(const protocol::MergeKeys&)>;

  Indexer(Resources& node, KeySpool& shelf, OpenReceipts open_receipts, net::Router& router);

  /// Throws Invalid, naming the ranks, if two wrote one key, or boxes overlap or are not alike.
  commit::TaskResult build(const commit::BuildTask& task, const std::stop_token& stop);
  void stop();

 private:
  /// Starts from what the earlier rounds of its series have left here.
  RangePlan plan_for(const commit::BuildTask& task);
  void keep(RangePlan plan);
  std::shared_ptr<RangeRace> start_race(const RangePlan& plan, std::vector<protocol::BuildRange> ranges);
  /// Has the nodes check the boxes that no range could check alone.
  void check_boxes(TxnId txn, const format::FrameRef& root, std::vector<format::Suspects> suspects);

  Resources& node_;
  const OpenReceipts open_receipts_;
  client::MemoryPool memory_{node_.memory.index_pages};
  std::mutex mutex_;
  std::deque<std::shared_ptr<const RangePlan>> plans_;  ///< The latest of a few versions.
  std::vector<std::weak_ptr<RangeRace>> races_;
  RangeKeys keys_;
  // A range waits for pages of keys, which wait for nothing.
  Pool key_pages_{4};
  Pool gatherings_{4};  ///< They wait for other nodes' `ranges_`.
  Pool ranges_{16};
  Pool ranges_on_base_{16};  ///< They may wait for the archive.
};

}  // namespace cairn::node
