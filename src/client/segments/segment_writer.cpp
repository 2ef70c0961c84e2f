#include "client/segments/segment_writer.hpp"

#include "format/shard.hpp"

namespace cairn::client {

SegmentWriter::SegmentWriter(Links& links, MemoryPool& memory, Setup setup)
    : memory_(memory),
      setup_(std::move(setup)),
      placer_(links, setup_.spread, setup_.ranks),
      sender_(std::make_shared<ShardSender>(
          links,
          ShardSender::Limits{setup_.patience.timeout, setup_.room_wait, setup_.rank != format::index_rank,
                              setup_.hurried},
          setup_.gauge, setup_.failed)),
      cutter_{setup_.ranks, links.size()},
      id_{{setup_.txn, setup_.rank, setup_.nonce, format::pack_number(setup_.rank, 0)}} {
  require(setup_.nonce != 0, "a writer of segments has been given a nonce");
}

template <class Step>
auto SegmentWriter::await_nodes(const Step& step) {
  for (Retry retry(setup_.patience);;) {
    if (const auto result = step()) return result;
    ++setup_.gauge->progress;
    retry.again({Errc::unavailable, "fewer than three buffer nodes are up"});
  }
}

std::uint32_t SegmentWriter::data_shards() {
  return await_nodes([this] { return placer_.data_shards(); });
}

format::SegmentBuilder& SegmentWriter::open(std::size_t capacity) {
  const std::size_t parity = capacity / data_shards() * placer_.protection().parity;
  piece_ = memory_.take(capacity + parity, account_, setup_.patience.stop);
  return open_.emplace(id_);
}

commit::Totals SegmentWriter::totals() const {
  commit::Totals all = totals_;
  return all += sender_->moves().added;
}

format::SegmentRef SegmentWriter::seal() {
  const std::uint32_t length = open_.value().size();
  const auto place = [&] { return *await_nodes([&] { return placer_.place(id_, length); }); };
  format::SegmentRef segment{id_, length, place()};
  // Room is granted on the nodes that are in use by then, which may be others than before the wait.
  for (;;) {
    setup_.await_room(totals().footprint + format::footprint_of(segment));
    if (placer_.in_use(segment)) break;
    segment.placement = place();
  }
  totals_ += {.stored_bytes = length,
              .footprint = format::footprint_of(segment),
              .shard_sum = format::shard_sum_of(segment),
              .staged_sum = format::hash_of(format::ShardId{id_, format::staged_copy})};
  sender_->send(segment, std::move(*open_).cut(segment), std::move(piece_));
  open_.reset();

  id_ = cutter_.next(id_, length, totals_.stored_bytes);
  return segment;
}

}  // namespace cairn::client
