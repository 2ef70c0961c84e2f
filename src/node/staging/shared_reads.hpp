// Serves index pages, and blocks that every rank reads, from this node's memory.
#pragma once

#include "client/cluster/common_reads.hpp"
#include "client/segments/segment_reader.hpp"
#include "node/common/resources.hpp"
#include "node/staging/fetch_cache.hpp"

namespace cairn::node {

class SharedReads {
 public:
  SharedReads(Resources& node, net::Router& router)
      : cache_(node.memory.shared_cache),
        common_(std::make_shared<client::CommonReads>(node.links(), node.memory.common_reads)) {
    router.on_call<protocol::ReadCommon>(std::bind_front(&client::CommonReads::serve, common_));
    using protocol::ReadShared;
    router.on_call<ReadShared>([this, &node](const ReadShared& request, net::Call<ReadShared> call) {
      if (!request.range.valid()) fail(Errc::invalid, "the range lies outside any possible segment");
      const auto load = [&node, request](const FetchCache::Publish& publish) {
        publish(client::SegmentReader(node.session, {request.patience, node.stop()})
                    .read(request.range, {request.priority, false, client::ReadMode::Sharing::never}));
      };
      if (cache_.get(request.range, std::move(call.reply)))
        loads_.run([this, range = request.range, load] { cache_.load(range, load); }, call.client);
    });
  }

  void forget(TxnId txn) { cache_.forget(txn); }
  bool short_of_memory() const { return common_->short_of_memory(); }
  void stop() { loads_.stop(); }

 private:
  FetchCache cache_;
  const std::shared_ptr<client::CommonReads> common_;
  Pool loads_{128};
};

}  // namespace cairn::node
