// Turns reads of blocks into few, large reads of segments, and keeps several under way.
#pragma once

#include "client/segment_reader.hpp"
#include "format/entry.hpp"

namespace cairn::client {

class FrameReads {
 public:
  /// Adds `size` bytes from `offset` of an extent.
  void add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size, std::byte* into);
  std::size_t size() const { return wants_.size(); }

  /// Fetches each frame once, with at most about `window_bytes` outstanding, and empties the list.
  void run(SegmentReader& reader, bool restart, std::size_t window_bytes);

 private:
  struct Want {
    format::FrameRef frame;
    std::uint32_t skip;
    std::uint32_t size;
    std::byte* into;
  };
  /// Adjacent frames, and the wants that they satisfy.
  struct Range {
    format::FrameRef frames;
    std::span<const Want> wants;
  };

  std::vector<Range> coalesce();
  void deliver(const Range& range, const Buffer& stored);

  std::vector<Want> wants_;
  std::vector<std::byte> scratch_;
};

}  // namespace cairn::client
