#include "format/codec/predicted.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "format/codec/survey.hpp"
#include "format/fixed.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format::codec {
namespace {

/// docs/formats/frames.md, a bit at a time. It shares no code with the codec, and so pins the format.
class PlainDecoder {
 public:
  PlainDecoder(const std::string& packed, std::size_t raw_bytes) {
    std::uint32_t bits_bytes = 0;
    std::uint32_t side_bytes = 0;
    load_fields(bytes_of(packed).data(), width_, head_, records_, singly_, row_, plane_, bits_bytes,
                side_bytes);
    elements_ = (raw_bytes - head_) / width_;
    edges_ = packed.substr(20, raw_bytes - elements_ * width_);
    bits_ = packed.substr(20 + edges_.size(), bits_bytes);
    side_ = packed.substr(20 + edges_.size() + bits_bytes);
    if (side_.size() != side_bytes) {
      const std::string compressed = std::exchange(side_, std::string(side_bytes, '\0'));
      decode_zstd(bytes_of(compressed), span_of(side_));
    }
  }

  std::string decode() {
    const std::size_t padded = round_up(elements_, 8);
    while (values_.size() < padded) tile(std::min<std::size_t>(256, padded - values_.size()));
    std::string raw = edges_.substr(0, head_);
    for (std::size_t i = 0; i < elements_; ++i)
      raw.append(reinterpret_cast<const char*>(&values_[i]), width_);
    return raw + edges_.substr(head_);
  }

 private:
  std::uint8_t side() { return side_.at(side_at_++); }

  std::uint64_t bits(std::uint64_t count) {
    std::uint64_t value = 0;
    for (std::uint64_t i = 0; i < count; ++i, ++bit_at_)
      value |= std::uint64_t{1U & bits_.at(bit_at_ / 8) >> bit_at_ % 8} << i;
    return value;
  }

  static std::uint64_t back(const std::vector<std::uint64_t>& all, std::size_t distance) {
    return distance > all.size() ? 0 : all[all.size() - distance];
  }

  std::uint64_t neighbours_length() const {
    const std::size_t above = row_ > 0 ? row_ : 2;
    if (records_ == 1) return back(lengths_, above);
    std::array three{back(lengths_, 1), back(lengths_, above),
                     back(lengths_, plane_ > 0 ? plane_ : above + 1)};
    std::ranges::sort(three);
    return three[1];
  }

  void tile(std::size_t count) {
    const int predictor = side();
    const int shift = side();
    const bool zero = shift == 8 * width_;
    const int guess = singly_ == 1 && !zero ? side() : 0;
    std::uint64_t length = 0;
    std::uint64_t flips = 0;
    for (std::size_t i = 0; i < count; ++i, flips >>= 1) {
      std::uint64_t magnitude = 0;
      if (!zero && singly_ == 1) {
        const std::uint8_t symbol = side();
        length = ((guess == 64 ? neighbours_length() : guess) + symbol) % 64;
        flips = symbol / 64;
        if (length > 0) magnitude = std::uint64_t{1} << (length - 1) | bits(length - 1);
      } else if (!zero) {
        if (i % 8 == 0) {
          const std::uint8_t symbol = side();
          length = symbol % 64;
          flips = symbol >= 64 ? bits(8) : 0;
        }
        magnitude = bits(length);
      }
      lengths_.push_back(length);
      const std::uint64_t small = magnitude % 2 == 0 ? magnitude / 2 : ~(magnitude / 2);
      add(predictor, zero ? 0 : (small << shift) ^ (flips % 2 << (8 * width_ - 1)));
    }
    bit_at_ = round_up(bit_at_, 8);
  }

  void add(int predictor, std::uint64_t residual) {
    constexpr std::int64_t weights[3][3] = {{1, 0, 0}, {1, -1, 0}, {1, -2, 1}};
    for (int term = 1; term < 27; ++term) {
      const std::int64_t weight = weights[predictor % 3][term % 3] *
                                  weights[predictor / 3 % 3][term / 3 % 3] * weights[predictor / 9][term / 9];
      if (weight != 0) residual -= weight * back(values_, term % 3 + term / 3 % 3 * row_ + term / 9 * plane_);
    }
    values_.push_back(residual);
  }

  std::uint8_t width_ = 0, head_ = 0, records_ = 0, singly_ = 0;
  std::uint32_t row_ = 0, plane_ = 0;
  std::size_t elements_ = 0, side_at_ = 0, bit_at_ = 0;
  std::string edges_, bits_, side_;
  std::vector<std::uint64_t> values_, lengths_;
};

class Predicted : public testing::Test {
 protected:
  struct Case {
    Grid grid;
    Packing packing;
    std::string raw;
  };

  /// Stretches of elements that follow some predictor, with noise of every length, shift and top bit.
  Case random_case(std::size_t count) {
    Grid grid{static_cast<std::uint8_t>(1 << random() % 4)};
    grid.head = random() % grid.width;
    grid.row = random() % std::min<std::size_t>(count, random() % 4 == 0 ? count : 24);
    if (grid.row > 0) {
      grid.plane = random() % std::min<std::size_t>(count - grid.row, random() % 4 == 0 ? count : 200);
      grid.records = random() % 4 == 0;
    }
    const unsigned bits = 8 * grid.width;
    std::vector<std::uint64_t> values;
    while (values.size() < count) {
      const std::uint64_t mask = (std::uint64_t{1} << random() % bits) - 1;
      const unsigned shift = random() % 3 == 0 ? random() % bits : 0;
      const bool flips = random() % 4 == 0;
      const bool uneven = random() % 2 == 0;
      const bool still = random() % 6 == 0;
      for (auto left = 1 + random() % 1500; left > 0; --left) {
        const std::uint64_t noise = random() & mask >> (uneven ? values.size() / 16 % 9 : 0);
        values.push_back(still ? 0
                               : (random() % 2 == 0 ? noise : -noise) << shift ^
                                     (flips ? random() % 2 << (bits - 1) : 0));
      }
    }
    for (const std::size_t lag : {1U, grid.row, grid.plane}) {
      for (auto order = lag == 0 ? 0 : random() % 3; order > 0; --order) {
        for (std::size_t i = lag; i < count; ++i) values[i] += values[i - lag];
      }
    }
    std::string raw(grid.head, 'h');
    for (std::size_t i = 0; i < count; ++i) raw.append(reinterpret_cast<const char*>(&values[i]), grid.width);
    raw.append(random() % grid.width, 't');
    return {grid, static_cast<Packing>(random() % 2), raw};
  }

  std::string encode(const Case& given, Isa isa = best_isa()) {
    std::string packed(2 * given.raw.size() + 200, '\0');
    packed.resize(
        encode_predicted(bytes_of(given.raw), given.grid, given.packing, zstd, span_of(packed), isa).value());
    return packed;
  }

  static std::string decode(const std::string& packed, std::size_t size, Isa isa = best_isa()) {
    std::string raw(size, '?');
    decode_predicted(bytes_of(packed), span_of(raw), isa);
    return raw;
  }

  static std::vector<Isa> usable_isas() {
    std::vector isas{Isa::baseline, Isa::avx2, Isa::avx512};
    std::erase_if(isas, [](Isa isa) { return isa > best_isa(); });
    return isas;
  }

  std::mt19937_64 random{1};
  ZstdEncoder zstd;
};

TEST_F(Predicted, EveryInstructionSetWritesAndReadsTheDocumentedBytes) {
  for (int round = 0; round < 1500; ++round) {
    const Case given = random_case(1 + random() % (round % 2 == 0 ? 40 : 4000));
    const std::string packed = encode(given, Isa::baseline);
    ASSERT_TRUE(PlainDecoder(packed, given.raw.size()).decode() == given.raw) << round;
    for (const Isa isa : usable_isas()) {
      ASSERT_TRUE(encode(given, isa) == packed) << round;
      ASSERT_TRUE(decode(packed, given.raw.size(), isa) == given.raw) << round;
    }
  }
}

TEST_F(Predicted, TheLargestFramesAndDistancesFit) {
  const std::string raw = samples::noise(limits::frame_bytes).bytes;
  for (const std::uint8_t width : {1, 2, 4, 8}) {
    const std::uint32_t last = limits::frame_bytes / width - 1;
    for (const Grid grid :
         {Grid{width, 0, last}, Grid{width, 0, 1, last - 1}, Grid{width, 0, last, 0, true}}) {
      for (const Packing packing : {Packing::groups, Packing::singly})
        EXPECT_TRUE(decode(encode({grid, packing, raw}), raw.size()) == raw);
    }
  }
}

TEST_F(Predicted, TooLittleRoomGivesNothing) {
  for (int round = 0; round < 20; ++round) {
    const Case given = random_case(100);
    for (std::size_t room = 0, needed = encode(given).size(); room < needed; ++room) {
      std::vector<std::byte> out(room);
      ASSERT_FALSE(encode_predicted(bytes_of(given.raw), given.grid, given.packing, zstd, out));
    }
  }
}

TEST_F(Predicted, DamageIsCorruptOrHarmless) {
  int caught = 0;
  for (int round = 0; round < 500; ++round) {
    const Case given = random_case(1 + random() % 1000);
    const std::string packed = encode(given);
    for (int attempts = 0; attempts < 20; ++attempts) {
      const auto read = attempt([&] { return decode(damaged(packed, random), given.raw.size()); });
      ASSERT_TRUE(read.ok() || read.code() == Errc::corrupt);
      caught += read.ok() ? 0 : 1;
    }
    ASSERT_TRUE(decode(packed, given.raw.size()) == given.raw) << "damage must leave nothing behind";
  }
  EXPECT_GT(caught, 3000);
}

TEST_F(Predicted, TheSurveyFindsElementsInPlainBytes) {
  for (const Isa isa : usable_isas()) {
    for (std::size_t header = 0; header < 9; ++header) {
      const auto doubles =
          find_grid(bytes_of(samples::untyped(samples::waves<double>(30, 10), header).bytes), {}, isa);
      ASSERT_TRUE(doubles);
      EXPECT_EQ(doubles->grid.width, 8);
      EXPECT_EQ(doubles->grid.head, header % 8);
      const auto floats =
          find_grid(bytes_of(samples::untyped(samples::waves<float>(30, 10), header).bytes), {}, isa);
      ASSERT_TRUE(floats);
      EXPECT_EQ(floats->grid.width, 4);
      EXPECT_EQ(floats->grid.head, header % 4);
    }
    const auto rows = find_grid(bytes_of(samples::particles(1000).bytes), {Type::f64, 9}, isa);
    EXPECT_TRUE(rows && rows->grid.records);
  }
}

TEST_F(Predicted, ASearchStandsOnlyForFramesLikeItsOwn) {
  const auto found = [](const samples::Block& block, std::size_t header, LastSearch* last) {
    const Grid grid =
        find_grid(bytes_of(samples::untyped(block, header).bytes), {}, best_isa(), last).value().grid;
    return std::tuple(grid.width, grid.head, grid.row, grid.plane);
  };
  const auto doubles = samples::waves<double>(30, 10);
  LastSearch first;
  const auto grid = found(doubles, 0, &first);
  LastSearch last = first;
  EXPECT_EQ(found(doubles, 0, &last), grid);
  EXPECT_EQ(last.frames_left, first.frames_left - 1);
  EXPECT_EQ(found(doubles, 3, &last), found(doubles, 3, nullptr));
  for (const auto& other :
       {samples::waves<double>(47, 10), samples::waves<float>(30, 10), samples::particles(1000)}) {
    last = first;
    EXPECT_EQ(found(other, 0, &last), found(other, 0, nullptr));
  }
}

TEST_F(Predicted, TheSurveyPromisesNothingForRandomBytes) {
  for (int seed = 0; seed < 20; ++seed) {
    const std::string raw = samples::noise(limits::frame_bytes, seed).bytes;
    for (const Type type : {Type::bytes, Type::u8, Type::i16, Type::f32, Type::f64})
      EXPECT_FALSE(find_grid(bytes_of(raw), {type}));
    EXPECT_GT(entropy_share(bytes_of(raw)), 0.98);
    EXPECT_EQ(repeated_share(bytes_of(raw)), 0);
  }
}

}  // namespace
}  // namespace cairn::format::codec
