#include "node/shard_service.hpp"

#include "node/peer_protocol.hpp"

namespace cairn::node {

using namespace protocol;

ShardService::ShardService(Resources& node, net::Router& router) : node_(node) {
  router.on_call<PutShard>([this](const PutShard& request, net::Call<PutShard> call) {
    const Priority priority = std::clamp(request.priority, Priority::checkpoint, Priority::background);
    node_.store.put(std::move(call.body), priority,
                    [boot = node_.boot, reply = std::move(call.reply)](const Result<Done>& put) {
                      put.ok() ? reply(Stored{boot}) : reply(put.failure());
                    });
  });

  router.on_call<ReadShard>([this](const ReadShard& request, net::Call<ReadShard> call) {
    const std::uint64_t place =
        format::hash_of(request.id.segment) + (std::uint64_t{request.offset} << 8) + request.id.index;
    if (request.may_redirect && hot_.note(place)) return call.reply(Buffer());
    read(request.id, request.offset, request.length, request.verify, request.priority, std::move(call.reply),
         call.client);
  });

  serve_now<ListHeld>(router, [this](ListHeld) {
    std::vector<Held> held;
    for (const store::TxnUsage& txn : node_.store.usage().txns) {
      held.push_back({txn.txn, txn.shard_bytes, txn.staged_bytes, txn.trimmed});
    }
    return held;
  });
}

void ShardService::read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
                        Priority priority, Callback<Buffer> done, Owner client) {
  if (length == 0 || length > limits::segment_bytes || priority > Priority::background) {
    return done(failure(Errc::invalid, "a read of {} bytes of a shard is not possible", length));
  }
  ++reading_;
  Budget& budget = priority == Priority::small_read ? small_reads_ : bulk_reads_;
  budget.acquire(
      length,
      [=, this, done = std::move(done)](const Budget::Share& share) {
        node_.store.read(id, offset, length, verify, priority, [this, share, done](Result<Buffer> bytes) {
          bytes.ok() ? done(bytes.value().holding(share)) : done(bytes.failure());
          --reading_;
        });
      },
      client);
}

void ShardService::stop() {
  while (reading_ > 0) std::this_thread::sleep_for(1ms);
}

}  // namespace cairn::node
