// Looks at a few samples of a frame, to tell which codecs are worth their time. Each look costs a small
// part of a copy.
#pragma once

#include <array>
#include <optional>

#include "format/codec/grid.hpp"
#include "format/codec/simd.hpp"
#include "format/frame.hpp"

namespace cairn::format::codec {

/// Shorter frames cannot be sampled.
constexpr std::size_t min_survey_bytes = 1 * KiB;

struct Prospect {
  Grid grid;
  double share = 1;  ///< A rough idea of how much of its size the frame will keep. Smooth data does better.
};

/// The last search for the rows and planes of untyped bytes, which costs a third as much as prediction. It
/// stands for the next few frames if their samples cost the same, so one frame's kind does not mislead
/// another.
struct LastSearch {
  Grid grid;
  std::array<std::uint32_t, 3> costs{};  ///< Along one, two and three dimensions.
  int frames_left = 0;
};

/// The grid on which prediction looks best, if it looks better than none. What the hint leaves open is
/// guessed from the bytes.
std::optional<Prospect> find_grid(ByteView raw, const FrameHint& hint, Isa isa = best_isa(),
                                  LastSearch* last = nullptr);

struct FoundArray {
  std::size_t head = 0;  ///< Bytes before its first whole plane.
  Layout layout;         ///< Variables, planes, rows, columns, and variables in each cell.
  std::size_t bytes = 0;
};

/// Guesses the shape of floats that are one array, or a part of one that starts `skipped` bytes into it.
std::optional<FoundArray> find_array(ByteView raw, std::uint64_t skipped = 0);

/// The share of its size that `raw` would keep if each byte were entropy coded alone.
double entropy_share(ByteView raw);

/// The share of 8-byte words that repeat an earlier one, at any distance. Its scattered reads are slow
/// unless `raw` is already in the cache.
double repeated_share(ByteView raw);

/// The share that zstd may keep of bytes of which those two are known.
constexpr double zstd_share(double entropy, double repeated) {
  constexpr double repeat_cost = 0.05;
  return (1 - repeated) * entropy + repeated * repeat_cost;
}

/// A guess at the share that the better of prediction and zstd keeps of real floats, or 0 if there is none.
double narrow_share(ByteView raw, const FrameHint& hint);

}  // namespace cairn::format::codec
