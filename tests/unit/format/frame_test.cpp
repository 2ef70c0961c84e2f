#include "format/frame.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cfenv>
#include <limits>
#include <random>
#include <thread>

#include "base/result.hpp"
#include "format/array/half.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format {
namespace {

using samples::Block;

class Frame : public testing::Test {
 protected:
  std::string encode(std::string_view raw, const FrameHint& hint, Effort effort, std::uint32_t seed = 7) {
    std::string frame(raw.size() + frame_overhead_bytes, '?');
    frame.resize(encoder.encode(bytes_of(raw), hint, effort, seed, span_of(frame)));
    return frame;
  }

  static std::string decode(const std::string& frame) {
    std::string raw(check_frame(bytes_of(frame), 7).raw + 1, '?');
    decode_frame(bytes_of(frame), span_of(raw).subspan(1));
    return raw.substr(1);
  }

  /// Also checks that every frame comes back.
  double ratio(const Block& block, Effort effort) {
    const FramePlan plan = plan_frames(block.layout);
    std::size_t stored = 0;
    for (std::size_t at = 0; at < block.bytes.size(); at += plan.frame_bytes) {
      const auto raw = std::string_view(block.bytes).substr(at, plan.frame_bytes);
      const std::string frame = encode(raw, plan.hint, effort);
      EXPECT_TRUE(decode(frame) == raw);
      stored += frame.size();
    }
    return static_cast<double>(block.bytes.size()) / static_cast<double>(stored);
  }

  void expect_ratios(std::string_view name, const Block& block, double fast, double best) {
    EXPECT_GT(ratio(block, Effort::fast), fast) << name;
    EXPECT_GT(ratio(block, Effort::best), best) << name;
  }

  static std::vector<Block> all_kinds() {
    const std::string half_noise = samples::noise(limits::frame_bytes / 2).bytes;
    return {samples::waves<double>(32, 0),
            samples::waves<float>(40, 10),
            samples::quiet(32),
            samples::particles(3600),
            samples::ids<std::int32_t>(65536),
            samples::text(limits::frame_bytes),
            samples::noise(limits::frame_bytes),
            {half_noise + std::string(half_noise.size(), '\0')}};
  }

  std::mt19937_64 random{1};
  FrameEncoder encoder;
};

TEST(FramePlan, FramesHoldWholeSlices) {
  const auto plan = [](Type type, std::vector<std::uint64_t> shape) {
    const FramePlan made = plan_frames({type, std::move(shape)});
    EXPECT_EQ(made.hint.type, type);
    return std::array{made.frame_bytes, made.hint.row_elements, made.hint.plane_rows};
  };
  using Expected = std::array<std::uint32_t, 3>;
  EXPECT_EQ(plan(Type::bytes, {}), (Expected{262144, 0, 0}));
  EXPECT_EQ(plan(Type::f64, {1000}), (Expected{262144, 0, 0}));
  EXPECT_EQ(plan(Type::f32, {1 << 20, 3}), (Expected{262140, 3, 0}));
  EXPECT_EQ(plan(Type::f64, {50, 30, 1, 20}), (Expected{54 * 4800, 20, 30}));
  EXPECT_EQ(plan(Type::f64, {7, 20, 20, 20}), (Expected{4 * 64000, 20, 20}));
  EXPECT_EQ(plan(Type::f64, {500, 500, 500}), (Expected{65 * 4000, 500, 0}));
  EXPECT_EQ(plan(Type::f64, {2, 0, UINT64_MAX}), (Expected{262144, 0, 0}));
}

TEST_F(Frame, BytesThatChangeMeanwhileSpoilNoOthers) {
  constexpr std::size_t size = 128 << 10, ghosts = 512;
  // The second mapping stands for a network card, of whose writes the program knows nothing.
  auto* const cells =
      static_cast<char*>(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  auto* const same = static_cast<char*>(mremap(cells, 0, size, MREMAP_MAYMOVE));
  ASSERT_NE(same, MAP_FAILED);
  for (std::size_t at = 0; at < size; ++at)
    cells[at] = static_cast<char>(mix(at % ghosts + at / (size / 2) * ghosts));
  {
    const std::jthread exchange([&](const std::stop_token& stop) {
      for (std::size_t turn = 0; !stop.stop_requested(); ++turn)
        std::copy_n(same + ghosts + turn % 2 * (size / 2), ghosts, static_cast<volatile char*>(same));
    });
    const std::string_view raw(cells, size);
    for (int round = 0; round < 300; ++round)
      ASSERT_TRUE(decode(encode(raw, {}, Effort::fast)).substr(ghosts) == raw.substr(ghosts));
  }
  for (char* mapping : {cells, same}) munmap(mapping, size);
}

TEST_F(Frame, ComplexNumbersShrinkAsTheirPartsDo) {
  const Block reals = samples::waves<double>(32, 0);
  Block pairs{{}, {Type::c128, reals.layout.shape}};
  for (std::size_t at = 0; at < reals.bytes.size(); at += 8)
    pairs.bytes += reals.bytes.substr(at, 8) + reals.bytes.substr(reals.bytes.size() - 8 - at, 8);
  for (const Effort effort : {Effort::fast, Effort::best}) {
    EXPECT_GT(ratio(pairs, effort), 0.95 * ratio(reals, effort));
    for (const Block& block : all_kinds()) {
      EXPECT_GT(ratio({block.bytes, {Type::c64}}, effort), 0.99);
      EXPECT_GT(ratio({block.bytes.substr(3), {Type::c128}}, effort), 0.99);
    }
  }
}

TEST(Half, EveryValueConvertsBothWays) {
  EXPECT_EQ(static_cast<double>(Half{0x7bff}), 65504);
  EXPECT_EQ(static_cast<double>(Half{0x8001}), -0x1p-24);
  EXPECT_EQ(Half::nearest(0.1).bits, 0x2e66);
  for (std::uint16_t bits = 0; bits <= 0x7c00; ++bits)
    ASSERT_EQ(Half::nearest(-static_cast<double>(Half{bits})).bits, bits | 0x8000);
}

TEST_F(Frame, KeepsItsStoredForm) {
  EXPECT_EQ(hex(encode("cairn", {}, Effort::none)), "bfc8ad2e13000000050000000100636169726e");
  // Encoders may improve, but what they once wrote must stay readable.
  std::vector<std::int64_t> squares(160);
  for (std::int64_t i = 0; i < 160; ++i) squares[i] = i * i / 3;
  const std::string raw = samples::block_of(squares).bytes;
  EXPECT_EQ(decode(unhex("f425214f1f00000064000000010128b52ffd2064450000107a7a01003f012c")),
            std::string(100, 'z'));
  EXPECT_EQ(decode(unhex("5d723cc460000000000500000102080000000a000000280000002800000016000000a0288a244992"
                         "24499224499224499224499224499224499224499224499224499224499224499224050002020202"
                         "02020202020202020202020202020202")),
            raw);
  EXPECT_EQ(decode(unhex("9cfc33ee44000000000500000102080000010a0000002800000007000000a3000000000000000000"
                         "0028b52ffd20a3950000480500013f3f01013f0002000f40b1843302")),
            raw);
}

TEST_F(Frame, AnyBytesComeBackUnderAnyHint) {
  const auto kinds = all_kinds();
  for (int round = 0; round < 3000; ++round) {
    const std::string_view whole = kinds[random() % kinds.size()].bytes;
    const std::size_t most = round % 20 == 0 ? limits::frame_bytes : round % 2 == 0 ? 1200 : 9000;
    const std::string_view piece = whole.substr(random() % 16, 1 + random() % most);
    const std::vector<char> raw(piece.begin(), piece.end());  // Exact, so that a sanitizer sees overruns.
    const auto extent = [&] {
      return static_cast<std::uint32_t>(random() >> (32 + random() % 32)) * (random() % 3 > 0);
    };
    const FrameHint hint{random() % 3 == 0 ? Type::bytes : static_cast<Type>(random() % 11), extent(),
                         extent()};
    const std::string frame = encode({raw.data(), raw.size()}, hint, static_cast<Effort>(round % 3));
    ASSERT_EQ(frame_sizes(bytes_of(frame + "next")).stored, frame.size());
    ASSERT_TRUE(decode(frame) == piece) << round;
  }
}

TEST_F(Frame, SpecialFloatsComeBackAndRaiseNoFloatingPointTrap) {
  constexpr std::uint64_t specials[] = {
      0x7ff0000000000001, 0xfff8000000000123, 0x7ff0000000000000, 0x8000000000000000, 0, 1, UINT64_MAX};
  Block block = samples::waves<double>(32, 0);
  for (int i = 0; i < 100; ++i) std::memcpy(&block.bytes[random() % 32768 * 8], &specials[i % 7], 8);
  std::feclearexcept(FE_ALL_EXCEPT);
  expect_ratios("specials", block, 1.05, 1.1);
  EXPECT_EQ(std::fetestexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW | FE_UNDERFLOW), 0);
}

TEST_F(Frame, EachKindOfDataShrinks) {
  expect_ratios("smooth doubles", samples::waves<double>(64, 10), 1.6, 1.7);
  expect_ratios("the same as bytes", samples::untyped(samples::waves<double>(64, 10), 13), 1.5, 1.6);
  expect_ratios("smooth floats", samples::waves<float>(64, 10), 3.5, 4);
  expect_ratios("a quiet region", samples::quiet(64), 15, 25);
  expect_ratios("a constant", samples::block_of(std::vector<double>(100000, 1.4)), 500, 500);
  expect_ratios("noisy doubles", samples::gaussian<double>(100000), 1.1, 1.12);
  expect_ratios("records", samples::particles(10000), 1.5, 1.5);
  expect_ratios("records as bytes", samples::untyped(samples::particles(10000), 5), 1.5, 1.5);
  expect_ratios("IDs", samples::ids<std::int64_t>(100000), 12, 12);
  expect_ratios("text", samples::text(500000), 5, 5);
  expect_ratios("random bytes", samples::noise(500000), 0.9999, 0.9999);
}

TEST_F(Frame, FloatsWidenedToDoublesCostNoMoreThanFloats) {
  const auto field = [](double x, double y, double z) {
    return static_cast<float>(3 + std::sin(40 * x * y + z));
  };
  EXPECT_GT(ratio(samples::cube<double>(32, field), Effort::fast),
            1.9 * ratio(samples::cube<float>(32, field), Effort::fast));
}

TEST_F(Frame, MirroredNoiseIsLeftToZstd) {
  const std::string half = samples::gaussian<double>(4000).bytes;
  expect_ratios("mirrored", {half + half + half + half, {Type::f64}}, 3, 3);
}

TEST_F(Frame, AnyFlippedBitOrOtherSeedIsCorrupt) {
  const std::string frame = encode(samples::text(300).bytes, {}, Effort::best);
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string bad = frame;
    bad[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_THROW(check_frame(bytes_of(bad), 7), Corrupt) << bit;
    EXPECT_THROW(check_frame(bytes_of(frame).first(bit / 8), 7), Corrupt) << bit;
  }
  EXPECT_THROW(check_frame(bytes_of(frame), 8), Corrupt);
}

TEST_F(Frame, ASegmentsFramesAreBoundToTheirPlaces) {
  const SegmentId id{{TxnId::none, 2, 3, 4}, 5};
  const std::string first = encode("first", {}, Effort::fast, frame_seed(id, 100));
  const std::string second = encode("other", {}, Effort::fast, frame_seed(id, 100 + first.size()));
  EXPECT_NO_THROW(check_frames(bytes_of(first + second), id, 100));
  EXPECT_THROW(check_frames(bytes_of(second + first), id, 100), Corrupt);
  EXPECT_THROW(check_frames(bytes_of(first + second), {id.pack, 6}, 100), Corrupt);
  EXPECT_THROW(check_frames(bytes_of(first + second + "x"), id, 100), Corrupt);
}

TEST_F(Frame, UncheckedDamageIsAnErrorOrHarmless) {
  int caught = 0;
  for (const Block& block : all_kinds()) {
    std::string raw = block.bytes.substr(0, 5000);
    const std::string frame = encode(raw, plan_frames(block.layout).hint, Effort::best);
    for (int round = 0; round < 500; ++round) {
      const auto read = attempt([&] { decode_frame(bytes_of(damaged(frame, random)), span_of(raw)); });
      ASSERT_TRUE(read.ok() || read.code() == Errc::corrupt || read.code() == Errc::refused);
      caught += read.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(caught, 1000);
}

TEST_F(Frame, ANewerFormatOrCodecIsRefused) {
  std::string raw(5, '?');
  for (const std::size_t field : {12, 13}) {
    std::string frame = encode("cairn", {}, Effort::none);
    frame[field] = 3;
    EXPECT_THROW(decode_frame(bytes_of(frame), span_of(raw)), Refused);
  }
}

TEST_F(Frame, ThreadsDecodeAtOnce) {
  std::vector<std::jthread> threads;
  for (const Block& block : all_kinds()) {
    threads.emplace_back(
        [raw = block.bytes, frame = encode(block.bytes, plan_frames(block.layout).hint, Effort::best)] {
          for (int round = 0; round < 10; ++round) EXPECT_TRUE(decode(frame) == raw);
        });
  }
}

TEST_F(Frame, GapsTakeThePlaceOfExactlyTheDamagedFrames) {
  const SegmentId id{{TxnId{7}, 1, 2, 3}, 4096};
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::string whole;
    std::vector<std::uint32_t> starts{0};
    for (auto left = 1 + random() % 12; left > 0; --left) {
      std::string raw(1 + random() % (random() % 3 == 0 ? limits::frame_bytes : 40), '\0');
      if (random() % 4 != 0) std::ranges::generate(raw, [&] { return static_cast<char>(random()); });
      whole += encode(raw, {}, Effort::none, frame_seed(id, whole.size()));
      starts.push_back(whole.size());
    }
    std::string damaged = whole;
    for (auto holes = random() % 4; holes > 0; --holes) {
      const std::size_t from = random() % whole.size();
      std::fill_n(&damaged[from], 1 + random() % (whole.size() - from), '\0');
    }
    std::string filled = damaged;
    fill_gaps(span_of(filled), id);
    check_frames(bytes_of(filled), id, 0);
    check_decoding(bytes_of(filled));
    const auto gaps = gaps_in(bytes_of(filled));
    for (std::size_t frame = 0; frame + 1 < starts.size(); ++frame) {
      const auto of = [&](const std::string& bytes) {
        return bytes.substr(starts[frame], starts[frame + 1] - starts[frame]);
      };
      const bool in_gap = std::ranges::any_of(
          gaps, [&](const auto& gap) { return gap.first < starts[frame + 1] && starts[frame] < gap.second; });
      EXPECT_EQ(in_gap, of(damaged) != of(whole));
      EXPECT_TRUE(in_gap || of(filled) == of(whole));
    }
    for (const auto& [begin, end] : gaps) {
      std::string raw(end - begin - frame_header_bytes, '?');
      EXPECT_THROW(decode_frame(bytes_of(filled).subspan(begin), span_of(raw)), Corrupt);
    }
  }
}

}  // namespace
}  // namespace cairn::format
