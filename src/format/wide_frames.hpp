// A wide frame holds several variables of a block of floats, so that the modelled codec can relate them. A
// writer collects a group of variables. That is one frame if it is small, and otherwise a frame for each
// slab.
#pragma once

#include <optional>
#include <vector>

#include "format/codec/model/cube.hpp"
#include "format/frame.hpp"

namespace cairn::format {

/// A reader of one variable fetches all those in its slabs, and more would each get too little of a frame.
constexpr std::size_t most_slab_variables = 32;

/// The group that starts `offset` bytes into a block. It has at most `group_bytes` if it has several
/// variables, and otherwise `frame_bytes`. Nothing unless there are enough floats, with a shape.
std::optional<codec::Cube> plan_group(const Layout& layout, std::uint64_t offset, std::size_t frame_bytes,
                                      std::size_t group_bytes);

/// A whole block as one scalar or vector of a box, whose others may be in the blocks beside it.
std::optional<codec::Cube> plan_neighbour(const Layout& layout, std::size_t most_bytes);

/// Its raw bytes are equal parts of a group, end to end.
struct WideFrame {
  codec::Cube cube;
  std::size_t offset = 0;
  std::size_t parts = 1;
  std::size_t stride = 0;

  std::size_t part_bytes() const { return cube.bytes() / parts; }
  std::size_t offset_of(std::size_t part) const { return offset + part * stride; }
};

/// Frames of at most `frame_bytes`. They are slabs only if some variables follow from others, since a reader
/// of one variable must then fetch them all. Derived variables take next to no room, so slabs may exceed
/// `frame_bytes` by theirs, up to `most_bytes`.
std::vector<WideFrame> cut_group(ByteView group, const codec::Cube& cube, std::size_t frame_bytes,
                                 std::size_t most_bytes = 0);

/// The frame's modelled body. It is empty if narrow frames by that plan would be about as small.
Buffer compress_wide(ByteView group, const WideFrame& frame, const FramePlan& narrow, FrameEncoder& encoder);

}  // namespace cairn::format
