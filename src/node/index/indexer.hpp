// Merges the writers' sorted keys into a version's index: on their homes first, among many
// then on hubs, and last by key range.
#pragma once

#include "client/segments/memory_pool.hpp"
#include "node/common/resources.hpp"
#include "node/index/key_spool.hpp"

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
  /// A range that some node builds. Its links come ahead, so that the root is stored beside its pages.
  struct Order {
    using Reply = Result<protocol::BuiltRange>;

    std::once_flag told;
    std::promise<Reply> merged;  ///< Or stored, if that is heard first.
    std::promise<Reply> stored;

    void tell(const Reply& reply) {
      std::call_once(told, [&] { merged.set_value(reply); });
    }
  };

  std::shared_ptr<Order> order(NodeId builder, const protocol::BuildRange& range);
  /// Has the nodes check the boxes that no range could check alone.
  void check_boxes(TxnId txn, const format::FrameRef& root, std::vector<format::Suspects> suspects);

  Resources& node_;
  const OpenReceipts open_receipts_;
  client::MemoryPool memory_{node_.memory.index_pages};
  std::mutex mutex_;
  std::map<std::pair<TxnId, std::uint32_t>, std::weak_ptr<Order>> orders_;  ///< By their pages' nonces.
  // A range waits for pages of keys, which wait for nothing.
  Pool key_pages_{4};
  Pool gatherings_{4};  ///< They wait for other nodes' `ranges_`.
  Pool ranges_{16};
  Pool ranges_on_base_{16};  ///< They may wait for the archive.
};

}  // namespace cairn::node
