#include "client/segments/parts_fetch.hpp"

#include "base/crc32c.hpp"
#include "format/fixed.hpp"
#include "format/frame.hpp"

namespace cairn::client {

Buffer reply_or_nothing(Links& links, NodeId node, std::future<Result<Buffer>>& reply, Instant due) {
  while (!ready_within(reply, urgent_inquiry)) {
    if (Clock::now() >= due || !links.prompt(node)) return {};
    links.inquire_about(node, idle_inquiry);
  }
  Result<Buffer> bytes = reply.get();
  return bytes.ok() ? bytes.value() : Buffer();
}

std::uint32_t parts_checksum(const format::FrameRef& range, ByteView parts) {
  return crc32c(parts, format::frame_seed(range.segment.id, range.offset));
}

PartsFetch::PartsFetch(Links& links, const protocol::ReadParts& request)
    : links_(links), range_(request.frames.range), from_archive_(request.evicted) {
  for (const auto& part : request.parts) bytes_ += std::size_t{part.size} * part.count;
  const auto map = links.map();
  const auto node = from_archive_ ? stager_of(links, range_.segment.id)
                                  : first_place(*map, range_.segment, main_shard(range_));
  if (!node) return;
  node_ = *node;
  if (!links.prompt(node_)) return;
  const Priority priority = request.frames.priority;
  const Millis grace = priority == Priority::small_read ? 1s : 10s + 3 * links.bulk_replies().usual();
  due_ = after(std::min(grace, request.frames.patience / 4));
  if (from_archive_) {
    reply_ = links.start(node_, lane_for(priority), request);
    return;
  }
  const auto ask = [&links, request, priority](NodeId holder, bool, Callback<Buffer> done) {
    links.call(holder, lane_for(priority), request, {}, std::move(done));
  };
  reply_ = search_shard(links, map, range_.segment, main_shard(range_), false, ask).reply;
}

Buffer PartsFetch::finish() {
  const Buffer reply = reply_.valid() ? reply_or_nothing(links_, node_, reply_, due_) : Buffer();
  if (reply.size() != bytes_ + sizeof(std::uint32_t)) return {};
  const Buffer parts = reply.slice(0, bytes_);
  return parts_checksum(range_, parts) == format::load<std::uint32_t>(reply.data() + bytes_) ? parts
                                                                                             : Buffer();
}

}  // namespace cairn::client
