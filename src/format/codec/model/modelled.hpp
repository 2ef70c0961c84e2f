// The strongest codec, for floats on a grid. It finds the variables that follow from others, and fits a
// predictor to each of the rest. docs/formats/modelled.md has the layout, and journal/modelled-codec.md why.
#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "format/codec/model/cube.hpp"
#include "format/codec/simd.hpp"

namespace cairn::format::codec {

/// Returns the length, or nothing if it does not fit in `out`. The cube must fit `raw`.
std::optional<std::size_t> encode_modelled(ByteView raw, const Cube& cube, ByteSpan out,
                                           Isa isa = best_isa());

/// How many variables have a formula that saves at least that share of their bits.
std::size_t count_derived(ByteView raw, const Cube& cube, double least_share);

/// The earliest variable that those from `first` on follow from closely, or `first`.
std::size_t first_source(ByteView raw, const Cube& cube, std::size_t first);

/// Safe on any `packed`, in time and memory that are bounded by the size of `out`. That is 1 to
/// limits::wide_frame_bytes. Throws Corrupt, or Refused for what a newer format added.
void decode_modelled(ByteView packed, ByteSpan out, Isa isa = best_isa());

}  // namespace cairn::format::codec
