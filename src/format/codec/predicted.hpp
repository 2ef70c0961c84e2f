// The codec for numbers: each tile is predicted from its neighbours, and the residuals are packed.
// docs/formats/frames.md gives the layout.
#pragma once

#include <memory>
#include <optional>

#include "base/buffer.hpp"
#include "format/codec/grid.hpp"
#include "format/codec/simd.hpp"
#include "format/codec/zstd.hpp"

namespace cairn::format::codec {

enum class Packing : std::uint8_t {
  groups,  ///< One length for eight residuals: faster.
  singly,  ///< A length for each, entropy coded: smaller.
};

/// Returns the length, or nothing if it does not fit in `out`. The grid must fit `raw`.
std::optional<std::size_t> encode_predicted(ByteView raw, const Grid& grid, Packing packing,
                                            ZstdEncoder& zstd, ByteSpan out, Isa isa = best_isa());

/// Safe on any `packed`. `out` has 1 to limits::frame_bytes. Throws Corrupt.
void decode_predicted(ByteView packed, ByteSpan out, Isa isa = best_isa());

}  // namespace cairn::format::codec
