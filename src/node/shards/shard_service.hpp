// Stores and serves the shards on this node's disk.
#pragma once

#include "client/cluster/protocol.hpp"
#include "node/common/resources.hpp"
#include "node/shards/hot_spots.hpp"
#include "node/shards/outcome_handler.hpp"

namespace cairn::node {

/// `txns` are in order.
protocol::HeldPage held_page(const std::vector<store::TxnUsage>& txns, const protocol::ListHeld& request);

class ShardService {
 public:
  ShardService(Resources& node, const OutcomeHandler& housekeeper, net::Router& router);

  /// Reads from the disk once the memory for the reply is free.
  void read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
            Priority priority, Callback<Buffer> done, Owner client = Owner::none,
            const std::stop_token& withdrawn = {});
  bool short_of_memory() const { return small_reads_.contended() || bulk_reads_.contended(); }
  /// Waits for the reads under way, whose callbacks may refer to other duties. No new one may come.
  void stop();

 private:
  bool full_until_drained(std::size_t bytes) const;

  Resources& node_;
  const OutcomeHandler& housekeeper_;
  Budget small_reads_{node_.memory.small_reads};
  Budget bulk_reads_{node_.memory.bulk_reads};
  HotSpots hot_;
  std::atomic<std::size_t> under_way_ = 0;
};

}  // namespace cairn::node
