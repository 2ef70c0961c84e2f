#include "node/recovery/remnants.hpp"

#include "client/segments/segment_reader.hpp"
#include "format/shard.hpp"
#include "node/common/staged_copies.hpp"

namespace cairn::node {
namespace {

constexpr client::Wait remnant_wait{.timeout = 60s};

/// Empty if it has just proved to be damaged.
Buffer read_held_shard(client::Links& links, const format::SegmentRef& segment, std::uint32_t number) {
  const protocol::ReadShard request{segment.shard(number), 0, segment.shard_bytes(), Priority::background};
  Result<Buffer> shard = client::pull_shard(links, links.map(), segment, request, remnant_wait).finish();
  if (shard.ok() && shard.value().size() == request.length) return shard.value();
  if (!shard.ok() && !client::surely_gone(shard.code()))
    fail(Errc::unavailable, "a shard that an heir may need cannot be read: {}", shard.failure().message);
  return {};
}

}  // namespace

Buffer Remnants::gather(const format::SegmentRef& segment, std::uint32_t held) {
  // Heirs were judged by an earlier recovery's, and more shards may have gone since.
  for (const NodeId holder : holders_of_copy(node_, segment.id)) {
    auto copy = attempt([&] { return read_copy(node_, holder, {segment, 0, segment.length}, true); });
    if (!client::surely_gone(copy.code())) return copy.value();
  }
  const Buffer bytes = Buffer::allocate(segment.length);
  std::ranges::fill(bytes.span(), std::byte{0});
  for (std::uint32_t number = 0, at = 0; at < segment.length; ++number, at += segment.shard_bytes()) {
    if ((held >> number & 1) == 0) continue;
    const Buffer shard = read_held_shard(node_.links(), segment, number);
    std::copy_n(shard.data(), std::min<std::size_t>(shard.size(), segment.length - at), bytes.data() + at);
  }
  format::fill_gaps(bytes.span(), segment.id);
  return bytes;
}

bool Remnants::has(const format::FrameRef& frames, const client::Survey::Finding& finding) {
  if (!known_.contains(frames.segment))
    known_.emplace(frames.segment,
                   Known{finding.held, format::gaps_in(gather(frames.segment, finding.held))});
  return std::ranges::none_of(known_.at(frames.segment).gaps, [&](const auto& gap) {
    return gap.first < frames.offset + frames.length && frames.offset < gap.second;
  });
}

std::size_t Remnants::keep(const format::SegmentRef& segment) {
  const std::vector<NodeId> holders = holders_of_copy(node_, segment.id);
  // It survives as many failures as the segment did.
  const std::size_t wanted = 1 + segment.placement.protection().parity;
  std::size_t copies = holders.size();
  if (copies >= wanted) return copies;
  const Known& known = known_.at(segment);
  const Buffer bytes = gather(segment, known.held);
  if (format::gaps_in(bytes) != known.gaps)
    fail(Errc::unavailable, "more shards have been lost during the recovery");
  const Buffer header = Buffer::allocate(format::shard_header_bytes);
  format::write_shard_header({segment.id, format::staged_copy}, bytes, header.span());
  client::Links& links = node_.links();
  for (std::uint32_t skip = 0; skip < links.size() && copies < wanted; ++skip) {
    const NodeId other = client::owner_of(links, segment.id, skip);
    if (!links.usable(other) || std::ranges::count(holders, other) > 0) continue;
    const protocol::PutShard request{.repairs = true};
    copies += links.start(other, client::Lane::bulk_write, request, remnant_wait, {header, bytes}).get().ok()
                  ? 1
                  : 0;
  }
  return copies;
}

}  // namespace cairn::node
