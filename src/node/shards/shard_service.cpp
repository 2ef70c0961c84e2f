#include "node/shards/shard_service.hpp"

#include "client/segments/shard_fetch.hpp"
#include "commit/room/room.hpp"
#include "format/shard.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

using namespace protocol;

HeldPage held_page(const std::vector<store::TxnUsage>& txns, const ListHeld& request) {
  // The gate may ask the coordinator for each one's run.
  constexpr std::size_t held_per_page = 8192;
  HeldPage page;
  auto txn = std::ranges::lower_bound(txns, request.from, {}, &store::TxnUsage::txn);
  for (; txn != txns.end() && page.held.size() < held_per_page; ++txn) {
    page.held.push_back(
        {txn->txn, txn->shard_bytes, txn->staged_bytes, txn->trimmed, txn->shard_sum, txn->staged_sum});
  }
  if (txn != txns.end()) page.next = txn->txn;
  return page;
}

ShardService::ShardService(Resources& node, const OutcomeHandler& housekeeper, net::Router& router)
    : node_(node), housekeeper_(housekeeper) {
  router.on_call<PutShard>([this](const PutShard& request, net::Call<PutShard> call) {
    const Priority priority = std::clamp(request.priority, Priority::checkpoint, Priority::background);
    const bool from_rank = priority == Priority::checkpoint && !request.repairs &&
                           format::read_shard_header(call.body).id.segment.pack.rank != format::index_rank;
    const auto must_wait = [this, from_rank, bytes = call.body.size()] {
      return from_rank && full_until_drained(bytes + housekeeper_.arrears().owed());
    };
    if (must_wait()) return call.reply(Stored{});
    if (request.yields && full_until_drained(call.body.size() + housekeeper_.arrears().owed_to_committed()))
      return call.reply(failure(Errc::buffer_full, "its room is kept for committed versions"));
    ++under_way_;
    auto storing = from_rank ? node_.links().inflow()->storing(call.body.size()) : nullptr;
    node_.store.put(std::move(call.body), priority,
                    [this, must_wait, before = housekeeper_.guard().waited(), storing = std::move(storing),
                     reply = std::move(call.reply)](const Result<Done>& put) mutable {
                      storing.reset();
                      if (put.code() == Errc::buffer_full && must_wait()) {
                        reply(Stored{});
                      } else {
                        put.ok() ? reply(Stored{node_.boot, housekeeper_.guard().waited() - before})
                                 : reply(put.failure());
                      }
                      --under_way_;
                    });
  });

  router.on_call<ReplaceShard>([this](ReplaceShard, net::Call<ReplaceShard> call) {
    ++under_way_;
    node_.store.replace(std::move(call.body), [this, reply = std::move(call.reply)](Result<Done> replaced) {
      reply(std::move(replaced));
      --under_way_;
    });
  });

  router.on_call<ReadShard>([this](const ReadShard& request, net::Call<ReadShard> call) {
    if (request.priority == Priority::small_read) node_.links().inflow()->note_small_read();
    const std::uint64_t place = format::hash_of(request.id.segment) + (std::uint64_t{request.offset} << 8) +
                                request.id.index + mix(request.length);
    if (request.most_copies > 0 && node_.store.holds(request.id) && hot_.note(place, request.most_copies))
      return call.reply(Buffer());
    if (node_.misses_disk && !node_.store.holds(request.id))
      return call.reply(failure(Errc::io, "node {} misses a disk that may have the shard", node_.self));
    Callback<Buffer> done = std::move(call.reply);
    if (request.with_checksum) {
      done = [reply = std::move(done)](Result<Buffer> bytes) {
        bytes.ok() ? reply(client::append_checksum(bytes.value())) : reply(bytes.failure());
      };
    }
    const auto start = [=, this, client = call.client, withdrawn = call.withdrawn](ReadLine::Place turn) {
      const auto reply = [done, turn = std::move(turn)](Result<Buffer> bytes) {
        bytes.ok() ? done(bytes.value().holding(turn)) : done(bytes.failure());
      };
      read(request.id, request.offset, request.length, request.verify, request.priority, reply, client,
           withdrawn);
    };
    if (request.stands_in && node_.store.holds(request.id))
      return node_.read_line->join_when_short({call.client, request.length, call.withdrawn, start},
                                              request.precedence);
    start(request.priority == Priority::checkpoint ? node_.read_line->join(call.client, request.length)
                                                   : nullptr);
  });

  serve_now<ListHeld>(router,
                      [this](ListHeld request) { return held_page(node_.store.usage().txns, request); });
  serve_now<FindShards>(router, [this](const FindShards& request) {
    std::vector<std::uint32_t> held = node_.store.find(request.shards);
    if (!node_.misses_disk)
      return FindShards::Reply{std::move(held), node_.store.find_doubtful(request.shards), node_.boot};
    std::vector<std::uint32_t> rest;
    for (std::uint32_t place = 0; place < request.shards.size(); ++place) {
      if (!std::ranges::binary_search(held, place)) rest.push_back(place);
    }
    return FindShards::Reply{std::move(held), std::move(rest), node_.boot};
  });
}

// Ranks can overshoot their grants, most of all when a node dies under them. The last half of the reserve
// is kept from them, for indexes and repair, and so is what repair is known to owe this node.
bool ShardService::full_until_drained(std::size_t bytes) const {
  if (housekeeper_.arrears().awaits_slots()) return true;
  const std::optional<store::Room> room = node_.store.room();
  if (!room) return false;
  const std::uint64_t kept = (room->capacity_bytes - commit::writable(room->capacity_bytes)) / 2;
  return room->free_bytes < bytes + kept && housekeeper_.knows_unpersisted();
}

void ShardService::read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
                        Priority priority, Callback<Buffer> done, Owner client,
                        const std::stop_token& withdrawn) {
  if (length == 0 || length > limits::longest_segment_bytes || priority > last_priority) {
    return done(failure(Errc::invalid, "a read of {} bytes of a shard is not possible", length));
  }
  ++under_way_;
  Budget& budget = priority == Priority::small_read ? small_reads_ : bulk_reads_;
  budget.acquire(
      length,
      [=, this, done = std::move(done)](const Budget::Share& share) {
        if (withdrawn.stop_requested()) {
          done(Status{Errc::unavailable, "the read was withdrawn"});
          --under_way_;
          return;
        }
        node_.store.read(id, offset, length, verify, priority, [this, share, done](Result<Buffer> bytes) {
          bytes.ok() ? done(bytes.value().holding(share)) : done(bytes.failure());
          --under_way_;
        });
      },
      client);
}

void ShardService::stop() {
  node_.read_line->clear();
  while (under_way_ > 0) std::this_thread::sleep_for(1ms);
}

}  // namespace cairn::node
