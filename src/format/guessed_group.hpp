// Files come as plain bytes, so the floats in them must be found before they can go into wide frames.
#pragma once

#include "format/wide_frames.hpp"

namespace cairn::format {

struct GuessedGroup {
  std::size_t head = 0;  ///< Bytes before it.
  codec::Cube cube;
};

/// A group of up to `frame_bytes` near the start of `left` bytes, of which `first` are at hand. A wrong guess
/// costs only time.
std::optional<GuessedGroup> guess_group(ByteView first, std::uint64_t left, std::size_t frame_bytes);

}  // namespace cairn::format
