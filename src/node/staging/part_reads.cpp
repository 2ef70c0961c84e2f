#include "node/staging/part_reads.hpp"

#include "client/segments/parts_fetch.hpp"
#include "format/fixed.hpp"
#include "format/frame.hpp"

namespace cairn::node {
namespace {

using protocol::ReadParts;

std::size_t bytes_of_parts(const ReadParts& request) {
  std::size_t bytes = 0;
  for (const ReadParts::Part& part : request.parts)
    bytes += std::min<std::size_t>(std::size_t{part.size} * part.count, UINT32_MAX);
  return bytes;
}

/// The reply keeps the frames, whose memory is accounted for.
Buffer cut_parts(const ReadParts& request, const Buffer& frames) {
  const format::FrameRef& range = request.frames.range;
  const std::size_t bytes = bytes_of_parts(request);
  const Buffer reply = Buffer::allocate(bytes + sizeof(std::uint32_t));
  Buffer scratch;
  ByteSpan raw;
  std::byte* next = reply.data();
  for (std::size_t at = 0; const auto& [step, skip, size, stride, count] : request.parts) {
    if (raw.empty() || step > 0) {
      at += step;
      if (at >= frames.size()) fail(Errc::invalid, "a part lies outside the frames");
      const ByteView frame = ByteView(frames).subspan(at);
      const auto sizes = format::check_frame(frame, format::frame_seed(range.segment.id, range.offset + at));
      if (sizes.raw > (raw.empty() ? limits::wide_frame_bytes : limits::frame_bytes))
        fail(Errc::refused, "a frame is too large to be decoded by a node");
      if (sizes.raw > scratch.size()) scratch = Buffer::allocate(sizes.raw);
      raw = scratch.span().first(sizes.raw);
      format::decode_frame(frame, raw);
    }
    if (size == 0 || count == 0 || std::size_t{stride} * (count - 1) + skip + size > raw.size())
      fail(Errc::invalid, "a part is empty, or passes the end of its frame");
    for (std::size_t row = 0; row < count; ++row) next = std::copy_n(&raw[skip + row * stride], size, next);
  }
  format::store(next, client::parts_checksum(range, reply.span().first(bytes)));
  return reply.holding(std::make_shared<Buffer>(frames));
}

}  // namespace

PartReads::PartReads(Resources& node, ShardService& shards, ReadEvicted read_evicted, net::Router& router)
    : node_(node), shards_(shards), entries_(node, router) {
  router.on_call<ReadParts>(
      [this, read_evicted = std::move(read_evicted)](ReadParts given, const net::Call<ReadParts>& call) {
        const auto request = std::make_shared<const ReadParts>(std::move(given));
        const format::FrameRef& range = request->frames.range;
        if (!range.valid() || range.length > ReadParts::longest_range_bytes || request->parts.empty() ||
            request->parts.size() > ReadParts::most_parts || bytes_of_parts(*request) > range.length)
          fail(Errc::invalid, "no such parts can be cut out of a segment");
        if (request->frames.priority == Priority::small_read) node_.links().inflow()->note_small_read();
        const std::uint64_t place =
            mix(format::hash_of(range.segment.id) + range.offset) + request->parts[0].skip;
        if (request->frames.may_redirect && hot_.note(place)) return call.reply(Buffer());
        if (!request->evicted) return read_buffered(request, call.client, call.reply);
        read_evicted(request->frames, call.client, cutter(request, call.client, call.reply));
      });
}

void PartReads::stop() {
  entries_.stop();
  for (Pool* pool : {&small_ends_, &bulk_ends_, &small_cuts_, &bulk_cuts_}) pool->stop();
}

Callback<Buffer> PartReads::cutter(const Request& request, Owner client, const Callback<Buffer>& reply) {
  return [=, this](Result<Buffer> frames) {
    if (!frames.ok()) return reply(frames.failure());
    const auto cut = [=, bytes = frames.value()] {
      reply(attempt([&] { return cut_parts(*request, bytes); }));
    };
    // One narrow frame takes the disk's thread less time than waking another.
    auto sizes = attempt([&] { return format::frame_sizes(frames.value()); });
    const bool narrow = sizes.ok() && sizes.value().raw <= limits::frame_bytes;
    if (narrow && !request->evicted && std::ranges::none_of(request->parts, &ReadParts::Part::step))
      return cut();
    (request->frames.priority == Priority::small_read ? small_cuts_ : bulk_cuts_).run(cut, client);
  };
}

void PartReads::read_buffered(const Request& request, Owner client, const Callback<Buffer>& reply) {
  const format::FrameRef range = request->frames.range;
  const Priority priority = request->frames.priority;
  const std::uint32_t number = client::main_shard(range);
  const format::ShardId shard = range.segment.shard(number);
  if (!node_.store.holds(shard))
    return reply(failure(Errc::not_found, "node {} lacks the shard", node_.self));
  const std::uint32_t start = number * range.segment.shard_bytes();
  const std::uint32_t begin = std::max(start, range.offset);
  const std::uint32_t end = std::min(start + range.segment.shard_bytes(), range.offset + range.length);
  const auto read_own = [=, this](Callback<Buffer> done) {
    shards_.read(shard, begin - start, end - begin, false, priority, std::move(done), client);
  };
  if (end - begin == range.length) return read_own(cutter(request, client, reply));

  const auto join = [=, this] {
    const Buffer frames = Buffer::allocate(range.length);
    const auto place = [&](std::uint32_t from, const Buffer& bytes) {
      std::copy_n(bytes.data(), bytes.size(), frames.data() + (from - range.offset));
    };
    for (const auto& [from, to] :
         {std::pair(range.offset, begin), std::pair(end, range.offset + range.length)}) {
      if (from == to) continue;
      place(from, client::ShardFetch(node_.session.links, {range.segment, from, to - from}, {priority})
                      .finish()
                      .value());
    }
    const auto read = std::make_shared<std::promise<Result<Buffer>>>();
    auto future = read->get_future();
    read_own([read](Result<Buffer> bytes) { read->set_value(std::move(bytes)); });
    while (future.wait_for(100ms) != std::future_status::ready) check_stop(node_.stop());
    const auto own = std::make_shared<Buffer>(future.get().value());
    place(begin, *own);
    return cut_parts(*request, frames.holding(own));
  };
  (priority == Priority::small_read ? small_ends_ : bulk_ends_).run([=] { reply(attempt(join)); }, client);
}

}  // namespace cairn::node
