// A modelled body has a stream of plain bits, and one of symbols in adaptive rANS. The writer and the reader
// have the same calls, each of which takes the value if it writes, and returns it either way. So whatever
// is coded is described once.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <span>

#include "format/codec/model/floats.hpp"

namespace cairn::format::codec {

constexpr int odds_bits = 15;
constexpr std::uint64_t least_state = std::uint64_t{1} << 31;

/// The chances of 16 symbols in one context, as learnt so far.
class alignas(32) Odds {
 public:
  static constexpr unsigned symbols = 16;

  Odds() {
    for (unsigned i = 0; i <= symbols; ++i) starts_[i] = (i << odds_bits) / symbols;
  }

  CAIRN_KERNEL std::uint32_t start(unsigned symbol) const { return starts_[symbol]; }
  CAIRN_KERNEL std::uint32_t share(unsigned symbol) const { return starts_[symbol + 1] - starts_[symbol]; }

  CAIRN_KERNEL unsigned symbol_at(std::int16_t slot) const {
#ifdef __SSE2__
    const __m128i slots = _mm_set1_epi16(slot);
    const unsigned above =
        _mm_movemask_epi8(_mm_packs_epi16(_mm_cmpgt_epi16(get<__m128i>(&starts_[0]), slots),
                                          _mm_cmpgt_epi16(get<__m128i>(&starts_[8]), slots)));
    return std::countr_zero(above | 1U << symbols) - 1;
#else
    return -add_lanes(get<Starts>(starts_.data()) <= slot) - 1;
#endif
  }

  CAIRN_KERNEL void learn(unsigned symbol) {
    const auto starts = get<Starts>(starts_.data());
    const Starts way = get<Starts>(targets[symbol].data()) - starts;
    if (seen_ == 128) [[likely]] {
      put(starts_.data(), starts + (way >> 8));
    } else {
      put(starts_.data(), starts + (way >> static_cast<int>(std::bit_width(seen_++))));
    }
  }

 private:
  using Starts __attribute__((vector_size(2 * symbols))) = std::int16_t;

  /// The starts at which one symbol has all that the others can spare.
  static constexpr auto targets = [] {
    std::array<std::array<std::int16_t, symbols>, symbols> all{};
    for (unsigned symbol = 0; symbol < symbols; ++symbol) {
      for (unsigned i = 0; i < symbols; ++i) all[symbol][i] = i > symbol ? (1 << odds_bits) - symbols + i : i;
    }
    return all;
  }();

  std::array<std::uint16_t, symbols + 1> starts_;
  std::uint16_t seen_ = 2;
};

/// The caller makes room: for the bits and 8 bytes more, and for a note of each symbol.
struct StreamWriter {
  static constexpr bool writes = true;

  /// At most 56 of them.
  CAIRN_KERNEL std::uint64_t bits(std::uint64_t value, int count) {
    value = low_bits(value, count);
    pending |= value << pending_bits;
    pending_bits += count;
    put(next_byte, pending);
    next_byte += pending_bits / 8;
    pending >>= pending_bits & 56;
    pending_bits %= 8;
    return value;
  }

  CAIRN_KERNEL unsigned symbol(Odds& odds, unsigned value) {
    *next_note++ = odds.start(value) << 16 | odds.share(value);
    odds.learn(value);
    return value;
  }

  std::byte* next_byte = nullptr;
  std::uint32_t* next_note = nullptr;
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
};

/// rANS codes the last symbol first. The words take the place of the last notes, of which `words` are left.
/// Two states take turns, so that neither waits for the other.
struct SymbolStream {
  CAIRN_KERNEL explicit SymbolStream(std::span<std::uint32_t> notes) {
    constexpr std::size_t batch = 16 * lanes;
    std::uint32_t* first = notes.data() + notes.size();
    std::uint64_t state = least_state, other = least_state;
    for (std::size_t end = notes.size(), count = 0; end > 0; end -= count) {
      count = least_of(end, batch);
      std::uint32_t taken[batch]{};
      std::memcpy(taken, &notes[end - count], count * sizeof *taken);
      // Division is slow and does not overlap. These inverses are a little low, so that a product is the
      // quotient or one less.
      std::uint64_t inverses[batch];
      for (std::size_t i = 0; i < count; i += lanes) {
        const auto shares =
            greatest_of(get<Vector<std::int32_t>>(taken + i) & 0xffff, Vector<std::int32_t>{} + 1);
        const Vector<double> inverse = (0x1p64 - 0x1p13) / __builtin_convertvector(shares, Vector<double>);
        put(inverses + i, __builtin_convertvector(inverse, Vector<std::uint64_t>));
      }
#pragma GCC unroll 4
      for (std::size_t i = count; i-- > 0;) {
        std::swap(state, other);
        const std::uint64_t share = taken[i] & 0xffff;
        const std::uint64_t others = (1 << odds_bits) - share;
        const bool full = state >= share << (63 - odds_bits);
        first[-1] = state;
        first -= full;
        state = full ? state >> 32 : state;
        const auto quotient = static_cast<std::uint64_t>(__uint128_t{state} * inverses[i] >> 64);
        const std::uint64_t rest = state - quotient * share;
        state = (quotient << odds_bits) + (taken[i] >> 16) + (rest >= share ? rest + others : rest);
      }
    }
    states = {state, other};
    words = {first, notes.data() + notes.size()};
  }

  std::array<std::uint64_t, 2> states;
  std::span<const std::uint32_t> words;
};

/// Never leaves its bytes, whatever they hold.
class StreamReader {
 public:
  static constexpr bool writes = false;

  /// `streams` has the bits, then at least the states of the symbols.
  StreamReader(std::span<const std::byte> streams, std::size_t bit_bytes)
      : bytes_(streams.data()),
        bit_bytes_(bit_bytes),
        last_word_(streams.size() - 4),
        word_(bit_bytes + 2 * sizeof state_),
        state_(get<std::uint64_t>(bytes_ + bit_bytes)),
        other_(get<std::uint64_t>(bytes_ + bit_bytes + sizeof state_)) {}

  CAIRN_KERNEL std::uint64_t bits(std::uint64_t, int count) {
    const std::uint64_t ahead = get<std::uint64_t>(bytes_ + least_of(bit_ / 8, bit_bytes_)) >> bit_ % 8;
    bit_ += count;
    return low_bits(ahead, count);
  }

  CAIRN_KERNEL unsigned symbol(Odds& odds, unsigned) {
    const std::uint64_t slot = low_bits(state_, odds_bits);
    const unsigned value = odds.symbol_at(slot);
    state_ = odds.share(value) * (state_ >> odds_bits) + slot - odds.start(value);
    const std::uint64_t low = state_ < least_state;
    state_ = state_ << 32 * low | (get<std::uint32_t>(bytes_ + least_of(word_, last_word_)) & -low);
    word_ += 4 * low;
    std::swap(state_, other_);
    odds.learn(value);
    return value;
  }

  bool overran() const { return bit_ > 8 * bit_bytes_ || word_ > last_word_ + 4; }
  bool ended() const {
    return (bit_ + 7) / 8 == bit_bytes_ && word_ == last_word_ + 4 && state_ == least_state &&
           other_ == least_state;
  }

 private:
  const std::byte* bytes_;
  std::size_t bit_bytes_;
  std::size_t last_word_;
  std::size_t bit_ = 0;
  std::size_t word_;
  std::uint64_t state_;
  std::uint64_t other_;
};

/// One symbol if `value` is one of the 15 from `lowest` on. Otherwise the last symbol, and `width` bits.
template <class Stream>
CAIRN_KERNEL inline int code_near(Stream& stream, Odds& odds, int value, int lowest, int width) {
  constexpr unsigned other = Odds::symbols - 1;
  const unsigned symbol = stream.symbol(odds, least_of<unsigned>(value - lowest, other));
  if (symbol == other) [[unlikely]]
    return stream.bits(value, width);
  return lowest + static_cast<int>(symbol);
}

constexpr int length_bits = 6;
constexpr int longest_tail = 56;

/// The bits below the leading one of a number whose length is known.
template <class Stream>
CAIRN_KERNEL inline std::uint64_t code_tail(Stream& stream, std::uint64_t value, int length) {
  const int count = length - (length > 0);
  return stream.bits(value, count) | std::uint64_t{1} << length >> 1;
}

/// A length and a tail. A length that no writer gives is cut, and left to the checksum.
template <class Stream>
CAIRN_KERNEL inline std::uint64_t code_natural(Stream& stream, Odds& odds, std::uint64_t value,
                                               int lowest = 0) {
  const int length = code_near(stream, odds, std::bit_width(value), lowest, length_bits);
  return code_tail(stream, value, least_of(length, longest_tail));
}

template <class Stream>
std::int64_t code_integer(Stream& stream, Odds& odds, std::int64_t value) {
  return unzigzag(code_natural(stream, odds, zigzag<std::uint64_t, std::uint64_t>(value)));
}

}  // namespace cairn::format::codec
