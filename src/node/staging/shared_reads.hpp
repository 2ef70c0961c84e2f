// Serves index pages, and blocks that every rank reads, from this node's memory.
#pragma once

#include "client/segments/segment_reader.hpp"
#include "node/common/resources.hpp"
#include "node/staging/fetch_cache.hpp"

namespace cairn::node {

class SharedReads {
 public:
  SharedReads(Resources& node, net::Router& router) : cache_(node.memory.shared_cache) {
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
  void stop() { loads_.stop(); }

 private:
  FetchCache cache_;
  Pool loads_{128};
};

}  // namespace cairn::node
