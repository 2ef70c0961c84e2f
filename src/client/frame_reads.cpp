#include "client/frame_reads.hpp"

#include <algorithm>

#include "format/frame.hpp"

namespace cairn::client {
namespace {

// A cell that straddles two frames is still a small read.
constexpr std::size_t small_read_bytes = 2 * (limits::frame_bytes + format::frame_overhead_bytes);
constexpr std::size_t most_outstanding = 64;

}  // namespace

void FrameReads::add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size,
                     std::byte* into) {
  const std::uint32_t frame_bytes = extent.frame_bytes > 0 ? extent.frame_bytes : limits::frame_bytes;
  std::uint32_t skip = extent.skip + offset;
  std::uint32_t place = extent.offset;
  for (auto stored = extent.frames.begin(); size > 0; place += *stored++) {
    if (skip >= frame_bytes) {
      skip -= frame_bytes;
      continue;
    }
    const std::uint32_t part = std::min(size, frame_bytes - skip);
    wants_.push_back({{extent.segment, place, *stored}, std::exchange(skip, 0), part, into});
    into += part;
    size -= part;
  }
}

std::vector<FrameReads::Range> FrameReads::coalesce() {
  std::ranges::sort(wants_, {}, &Want::frame);
  std::vector<Range> ranges;
  for (const Want& want : wants_) {
    Range* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && last->frames.segment == want.frame.segment &&
        want.frame.offset <= last->frames.offset + last->frames.length) {
      last->frames.length =
          std::max(last->frames.length, want.frame.offset + want.frame.length - last->frames.offset);
      last->wants = {last->wants.data(), last->wants.size() + 1};
    } else {
      ranges.push_back({want.frame, {&want, 1}});
    }
  }
  return ranges;
}

void FrameReads::deliver(const Range& range, const Buffer& stored) {
  const format::FrameRef* in_scratch = nullptr;
  for (const Want& want : range.wants) {
    const ByteView frame =
        ByteView(stored).subspan(want.frame.offset - range.frames.offset, want.frame.length);
    const std::uint32_t raw = format::frame_sizes(frame).raw;
    if (want.skip + want.size > raw) fail(Errc::corrupt, "an index entry points past the end of its frame");
    if (want.size == raw) {
      format::decode_frame(frame, {want.into, raw});
      continue;
    }
    if (in_scratch == nullptr || *in_scratch != want.frame) {
      scratch_.resize(raw);
      format::decode_frame(frame, scratch_);
      in_scratch = &want.frame;
    }
    std::copy_n(scratch_.begin() + want.skip, want.size, want.into);
  }
}

void FrameReads::run(SegmentReader& reader, bool restart, std::size_t window_bytes) {
  const std::vector<Range> ranges = coalesce();
  std::uint64_t total = 0;
  for (const Range& range : ranges) total += range.frames.length;
  const Priority priority = total <= small_read_bytes ? Priority::small_read : Priority::checkpoint;

  std::deque<SegmentReader::Pending> pending;
  std::size_t outstanding = 0;
  auto next = ranges.begin();
  for (const Range& range : ranges) {
    for (; next != ranges.end() && outstanding < window_bytes && pending.size() < most_outstanding; ++next) {
      const bool stage = restart || next->frames.length > small_read_bytes;
      pending.push_back(reader.start(next->frames, {priority, stage}));
      outstanding += next->frames.length;
    }
    deliver(range, reader.finish(std::move(pending.front())));
    pending.pop_front();
    outstanding -= range.frames.length;
  }
  wants_.clear();
}

}  // namespace cairn::client
