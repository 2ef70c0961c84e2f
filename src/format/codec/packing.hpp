// Turns a tile's residuals into bits, and back.
//
// A residual first becomes a code: its magnitude, small if the prediction was good, and in the top bit a
// flip, set where only the top bit was far off. So a float that changes sign costs one bit, not all.
// Magnitudes go to a stream of bits, and their lengths to a side stream of bytes that zstd can shrink.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "format/codec/grid.hpp"
#include "format/codec/simd.hpp"

namespace cairn::format::codec {

template <class U>
constexpr U flip_bit = U{1} << (bits_of<U> - 1);
template <class U>
constexpr U magnitude_mask = flip_bit<U> - 1;

// A side byte: a length, and whether there are flips.
constexpr unsigned length_mask = 63;
constexpr unsigned flipped = 64;

/// Writers and readers may touch this many bytes after the bits that they mean.
constexpr std::size_t bit_slack_bytes = 16;

/// Lowest bit first.
class BitWriter {
 public:
  explicit BitWriter(std::byte* to) : at_(to) {}

  /// `value` has no bits above `length`, which is at most `Most`.
  template <int Most>
  CAIRN_KERNEL void write(std::uint64_t value, unsigned length) {
    const std::uint64_t word = pending_ | value << filled_;
    const unsigned total = filled_ + length;
    put(at_, word);
    at_ += total / 8;
    pending_ = word >> (total & 56);
    if constexpr (Most > 56) pending_ = total >= 64 ? value >> 1 >> (63 - filled_) : pending_;
    filled_ = total % 8;
  }
  /// The end of the bytes so far, with the last one padded by zeros.
  CAIRN_KERNEL std::byte* end() const {
    put(at_, pending_);
    return at_ + (filled_ > 0 ? 1 : 0);
  }

 private:
  std::byte* at_;
  std::uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

class BitReader {
 public:
  explicit BitReader(const std::byte* from) : from_(from) {}

  template <int Most>
  CAIRN_KERNEL std::uint64_t read(unsigned length) {
    const std::byte* at = from_ + position_ / 8;
    const unsigned skipped = position_ % 8;
    std::uint64_t word = get<std::uint64_t>(at) >> skipped;
    if constexpr (Most > 56) word |= get<std::uint64_t>(at + 1) << (8 - skipped);
    position_ += length;
    return word & ((std::uint64_t{1} << length) - 1);
  }
  std::size_t bytes_read() const { return (position_ + 7) / 8; }

 private:
  const std::byte* from_;
  std::size_t position_ = 0;
};

/// Turns residuals into codes, less the low bits that are zero in all. Returns how many those are, which
/// is bits_of<U> if every residual is zero.
template <class U>
CAIRN_KERNEL inline int to_codes(U* tile, std::size_t count) {
  using V = Vector<U>;
  V any{};
  for (std::size_t i = 0; i < count; i += lanes) any |= get<V>(tile + i);
  const int shift = std::countr_zero(U{or_lanes(any)});
  if (shift == bits_of<U>) return shift;
  for (std::size_t i = 0; i < count; i += lanes) {
    const V residual = get<V>(tile + i);
    const V flips = (residual ^ (residual + residual)) & flip_bit<U>;
    put(tile + i, fold<U>(shift_signed<U>(residual ^ flips, shift)) | flips);
  }
  return shift;
}

template <class U>
CAIRN_KERNEL inline void from_codes(U* tile, std::size_t count, int shift) {
  using V = Vector<U>;
  for (std::size_t i = 0; i < count; i += lanes) {
    const V code = get<V>(tile + i);
    const V small = ((code & magnitude_mask<U>) >> 1) ^ -(code & 1);
    put(tile + i, (small << static_cast<U>(shift)) ^ (code & flip_bit<U>));
  }
}

/// One length for each group of eight, which then fills whole bytes. A group with flips starts with a
/// byte of them.
template <class U>
CAIRN_KERNEL inline std::byte* pack_groups(const U* codes, std::size_t count, std::uint8_t* side,
                                           std::byte* bits) {
  using Words = Vector<std::uint64_t>;
  // The lengths come first, so that no store's address has to wait for the values before it.
  std::uint8_t flips[tile_elements / lanes];
  for (std::size_t group = 0; group < count / lanes; ++group) {
    const auto all = get<Vector<U>>(codes + group * lanes);
    flips[group] = top_bits<U>(all);
    side[group] = std::bit_width<U>(or_lanes(all) & magnitude_mask<U>) | (flips[group] != 0 ? flipped : 0);
  }
  for (std::size_t group = 0; group < count / lanes; ++group) {
    const auto all = get<Vector<U>>(codes + group * lanes);
    const std::uint64_t length = side[group] & length_mask;
    const std::size_t flip_bytes = side[group] / flipped;
    put(bits, flips[group]);
    bits += flip_bytes;

    const Words values = __builtin_convertvector(all & magnitude_mask<U>, Words);
    const Words starts = Words{0, 1, 2, 3, 4, 5, 6, 7} * length;
    if (length <= 8) {
      put(bits, or_lanes(values << starts));
    } else {
      // Each word begins with the end of the value before it, and overwrites the end of the word before.
      const Words before = __builtin_shufflevector(values, Words{}, 8, 0, 1, 2, 3, 4, 5, 6);
      const Words words = values << (starts & 7) | before >> (length - (starts & 7));
#pragma GCC unroll 8
      for (std::size_t i = 0; i < lanes; ++i) put(bits + i * length / 8, std::uint64_t{words[i]});
    }
    bits += length;
  }
  return bits;
}

/// Reads at most 64 bytes a group, whatever the side bytes say.
template <class U>
CAIRN_KERNEL inline const std::byte* unpack_groups(U* codes, std::size_t count, const std::uint8_t* side,
                                                   const std::byte* bits) {
  for (U* group = codes; group < codes + count; group += lanes, ++side) {
    const unsigned length = *side & length_mask;
    if (*side <= 56) {
      BitReader in(bits);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < lanes; ++i) group[i] = in.read<56>(length);
    } else {
      const std::uint64_t flips = (*side & flipped) != 0 ? get<std::uint8_t>(bits++) : 0;
      BitReader in(bits);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < lanes; ++i)
        group[i] = in.read<bits_of<U>>(length) | flips >> i << (bits_of<U> - 1);
    }
    bits += length;
  }
  return bits;
}

/// The distances to three earlier elements. The median of their lengths is the guess for the next.
struct LengthContext {
  explicit LengthContext(const Grid& grid)
      : near(grid.records ? grid.row : 1),
        middle(grid.row > 0 ? grid.row : 2),
        far(grid.records     ? grid.row
            : grid.plane > 0 ? grid.plane
                             : middle + 1) {}

  template <class T>
  CAIRN_KERNEL static T median(T a, T b, T c) {
    return least_of(greatest_of(a, least_of(b, c)), greatest_of(b, c));
  }

  std::size_t near;
  std::size_t middle;
  std::size_t far;
};

/// The first side byte of a tile packed singly is one guess for all its lengths, or this.
constexpr std::uint8_t ask_neighbours = 64;

/// A length for each element, as its distance from a guess. A magnitude's leading one is left out.
/// `lengths` points at the tile's place among the whole frame's, which have zeros before them.
template <class U>
CAIRN_KERNEL inline std::byte* pack_singly(const U* codes, std::size_t count, LengthContext context,
                                           std::uint8_t* lengths, std::uint8_t* side, std::byte* bits) {
  using Bytes = Vector<std::uint8_t>;
  std::uint8_t flips[tile_elements];
  std::uint8_t kept[tile_elements];
  U rests[tile_elements];
  for (std::size_t i = 0; i < count; i += lanes) {
    const auto code = get<Vector<U>>(codes + i);
    const auto length = bit_lengths<U>(code & magnitude_mask<U>);
    const auto rest = greatest_of(length, Vector<U>{} + 1) - 1;
    put(lengths + i, __builtin_convertvector(length, Bytes));
    put(kept + i, __builtin_convertvector(rest, Bytes));
    put(rests + i, code & (((Vector<U>{} + 1) << rest) - 1));
    put(flips + i, __builtin_convertvector(code >> (bits_of<U> - 1), Bytes) * std::uint8_t{flipped});
  }
  BitWriter out(bits);
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) out.write<bits_of<U>>(rests[i], kept[i]);

  // Where the residuals are all of one size, the neighbours add only their own noise.
  std::uint8_t guesses[tile_elements];
  const auto mean =
      static_cast<std::uint8_t>((std::accumulate(lengths, lengths + count, 0U) + count * 3 / 4) / count);
  int neighbours_miss = 0;
  int mean_misses = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint8_t* at = lengths + i;
    guesses[i] = LengthContext::median(*(at - context.near), *(at - context.middle), *(at - context.far));
    neighbours_miss += std::abs(*at - guesses[i]);
    mean_misses += std::abs(*at - mean);
  }
  const bool use_mean = mean_misses <= neighbours_miss;
  *side++ = use_mean ? mean : ask_neighbours;
  for (std::size_t i = 0; i < count; ++i)
    side[i] = ((lengths[i] - (use_mean ? mean : guesses[i])) & length_mask) | flips[i];
  return out.end();
}

/// Reads at most 8 bytes an element, whatever the side bytes say.
template <class U>
CAIRN_KERNEL inline const std::byte* unpack_singly(U* codes, std::size_t count, LengthContext context,
                                                   std::uint8_t* lengths, const std::uint8_t* side,
                                                   const std::byte* bits) {
  const std::uint8_t fixed_guess = *side++;
  BitReader in(bits);
  const auto read_all = [&](const auto& guess) CAIRN_KERNEL {
    unsigned length = lengths[-1];
    for (std::size_t i = 0; i < count; ++i) {
      lengths[i] = length = (guess(lengths + i, length) + side[i]) & length_mask;
      codes[i] = in.read<bits_of<U>>(std::max(length, 1U) - 1);
    }
  };
  if (fixed_guess != ask_neighbours) {
    read_all([&](const std::uint8_t*, unsigned) CAIRN_KERNEL { return fixed_guess; });
  } else if (context.near > 1) {
    read_all([&](const std::uint8_t* at, unsigned) CAIRN_KERNEL { return *(at - context.near); });
  } else {
    read_all([&](const std::uint8_t* at, unsigned left) CAIRN_KERNEL {
      return LengthContext::median<unsigned>(left, *(at - context.middle), *(at - context.far));
    });
  }
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t flip = side[i] / flipped;
    codes[i] |= std::uint64_t{1} << lengths[i] >> 1 | flip << (bits_of<U> - 1);
  }
  return bits + in.bytes_read();
}

}  // namespace cairn::format::codec
