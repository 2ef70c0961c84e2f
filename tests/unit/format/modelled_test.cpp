#include "format/codec/model/modelled.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "base/result.hpp"
#include "format/codec/model/streams.hpp"
#include "format/codec/zstd.hpp"
#include "format/wide_frames.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/solvers.hpp"

namespace cairn::format::codec {
namespace {

/// Checks that every instruction set writes the same body, and reads it back.
std::string modelled(std::string_view raw, const Cube& cube) {
  std::string first;
  for (auto isa = Isa::baseline; isa <= best_isa(); isa = static_cast<Isa>(static_cast<int>(isa) + 1)) {
    std::string body(2 * raw.size() + 64 * KiB, 0);
    body.resize(encode_modelled(bytes_of(raw), cube, span_of(body), isa).value());
    if (first.empty()) first = body;
    EXPECT_TRUE(body == first);
    std::string back(raw.size() + 1, 0);
    decode_modelled(bytes_of(body), span_of(back).subspan(1), isa);
    EXPECT_TRUE(back.substr(1) == raw);
  }
  return first;
}

std::string modelled(const samples::Block& block) { return modelled(block.bytes, samples::cube_of(block)); }

/// What the variables from `first` on add to the body, for each of their values.
double bits_from(const samples::Block& block, std::uint8_t first) {
  const Cube all = samples::cube_of(block);
  Cube some = all;
  some.variables = first;
  const std::size_t added =
      modelled(block).size() - modelled(block.bytes.substr(0, some.bytes()), some).size();
  return 8.0 * static_cast<double>(added) / static_cast<double>((all.variables - first) * all.cells());
}

template <class T>
class Modelled : public testing::Test {};
using Floats = testing::Types<float, double>;
TYPED_TEST_SUITE(Modelled, Floats);

TYPED_TEST(Modelled, DerivedVariablesCostLittle) {
  EXPECT_LT(bits_from(samples::gas<TypeParam>(16), 5), 2);
  EXPECT_LT(bits_from(samples::staggered<TypeParam>(24), 2), 4);
}

TYPED_TEST(Modelled, NoiseThatVariablesShareIsStoredOnce) {
  EXPECT_LT(bits_from(samples::guided<TypeParam>(16), 1), sizeof(TypeParam) == 8 ? 32 : 10);
}

TYPED_TEST(Modelled, SumsProductsAndRemaindersAreFound) {
  using T = TypeParam;
  for (const auto derive : std::initializer_list<T (*)(T, T, T)>{
           [](T a, T b, T c) { return a + b + c; }, [](T a, T b, T c) { return 1 - a - b - c; },
           [](T a, T, T c) { return c - a; }, [](T, T b, T c) { return T(8.314) * b * c; },
           [](T a, T b, T) { return b / a; }, [](T, T b, T) { return b * T(-0.3); },
           [](T a, T b, T c) { return c + T(0.5) * a * (b * b); }}) {
    samples::Box<T> u(16);
    u.wave().wave().wave().add([&](std::size_t i) { return derive(u(0, i), u(1, i), u(2, i)); });
    EXPECT_LT(bits_from(u.block(), 3), 2);
  }
}

TYPED_TEST(Modelled, AnyBitsOfAnyShapeComeBack) {
  const std::string kinds[] = {samples::extremes<TypeParam>(12).bytes, samples::ghosts<TypeParam>(10).bytes,
                               samples::noise(80 * KiB).bytes, std::string(80 * KiB, '\xff')};
  modelled(samples::extremes<TypeParam>(12));
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 200; ++round) {
    const auto extent = [&] {
      return static_cast<std::uint8_t>(1 + random() % (random() % 2 == 0 ? 3 : 20));
    };
    const Cube cube{sizeof(TypeParam), round % 3 == 0, extent(), extent(), extent(), extent()};
    const std::string_view raw = kinds[round % std::size(kinds)];
    if (cube.bytes() <= raw.size()) modelled(raw.substr(raw.size() - cube.bytes()), cube);
  }
}

TYPED_TEST(Modelled, DamageIsNeverTakenForData) {
  const auto block = samples::gas<TypeParam>(6);
  const std::string body = modelled(block);
  std::string back = block.bytes;
  for (std::size_t at = 0; at < body.size(); at += at < 300 ? 1 : 37) {
    std::string changed = body;
    changed[at] = static_cast<char>(changed[at] ^ 1 << at % 8);
    for (const std::string& bad : {changed, body.substr(0, at)}) {
      const Errc code = attempt([&] { decode_modelled(bytes_of(bad), span_of(back)); }).code();
      EXPECT_TRUE(code == Errc::ok ? back == block.bytes : code == Errc::corrupt || code == Errc::refused)
          << at;
    }
  }
}

TEST(ModelledFormat, WhatIsNewerIsRefused) {
  const auto block = samples::gas<double>(6);
  std::string back = block.bytes;
  std::string version = modelled(block);
  std::string operation = version;
  version[0] = 2;
  operation.replace(24, 2, "\x81\x07");  // One step, with operation 15.
  for (const std::string& body : {version, operation}) {
    const auto result = attempt([&] { decode_modelled(bytes_of(body), span_of(back)); });
    ASSERT_EQ(result.code(), Errc::refused);
    EXPECT_TRUE(result.failure().message.ends_with("upgrade it"));
  }
}

std::vector<std::size_t> group_of(std::vector<std::uint64_t> shape, std::uint64_t offset = 0) {
  const auto cube = plan_group({Type::f64, std::move(shape)}, offset, 1 * MiB, 8 * MiB);
  if (!cube) return {};
  return {cube->interleaved, cube->variables, cube->planes, cube->rows, cube->columns};
}

// The plain definition, with a division, on the shares at which an inverse is least exact.
TEST(ModelledFormat, SymbolsAreCodedAsIfByDivision) {
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 300; ++round) {
    std::vector<std::uint32_t> notes(random() % 3000);
    for (std::uint32_t& note : notes) {
      const std::uint32_t edge = random() % (1 << random() % odds_bits);
      const std::uint32_t share = random() % 2 == 0 ? 1 + edge : (1 << odds_bits) - 1 - edge;
      note = random() % ((1 << odds_bits) - share + 1) << 16 | share;
    }
    std::array states{least_state, least_state};
    std::deque<std::uint32_t> words;
    for (const std::uint32_t note : notes | std::views::reverse) {
      std::swap(states[0], states[1]);
      const std::uint64_t share = note & 0xffff;
      if (states[0] >> (63 - odds_bits) >= share) words.push_front(std::exchange(states[0], states[0] >> 32));
      states[0] = (states[0] / share << odds_bits) + states[0] % share + (note >> 16);
    }
    const SymbolStream coded(notes);
    ASSERT_EQ(coded.states, states);
    ASSERT_TRUE(std::ranges::equal(coded.words, words));
  }
}

TEST(WideFrames, GroupsTakeAllVariablesThatFit) {
  using Group = std::vector<std::size_t>;
  EXPECT_EQ(group_of({12, 47, 47, 10}), (Group{0, 12, 47, 47, 10}));
  EXPECT_EQ(group_of({7, 64, 64, 64}), (Group{0, 4, 64, 64, 64}));
  EXPECT_EQ(group_of({7, 64, 64, 64}, 8 * MiB), (Group{0, 3, 64, 64, 64}));
  EXPECT_EQ(group_of({64, 64, 64, 8}), (Group{1, 8, 4, 64, 64}));
  EXPECT_EQ(group_of({5, 1, 200, 300}), (Group{0, 5, 1, 200, 300}));
  EXPECT_EQ(group_of({100, 1024, 1024}, 1 * MiB), (Group{0, 1, 1, 128, 1024}));
  EXPECT_EQ(group_of({1000, 4, 4, 40}), (Group{0, 200, 4, 4, 40}));
  EXPECT_EQ(group_of({10, 10}), Group{});
  EXPECT_EQ(group_of({}), Group{});
  EXPECT_EQ(group_of({1ULL << 32, 1ULL << 32, 20, 20, 20}), Group{});
}

TEST(WideFrames, SlabsHaveFewVariables) {
  using Group = std::vector<std::size_t>;
  EXPECT_EQ(group_of({100, 20, 21, 22}), (Group{0, 25, 20, 21, 22}));
  EXPECT_EQ(group_of({100, 2, 20, 20}), (Group{0, 100, 2, 20, 20}));
}

TEST(WideFrames, ManyTinyVariablesAreOne) {
  EXPECT_EQ(group_of({7, 26, 2, 2, 10, 2, 2, 7}), (std::vector<std::size_t>{0, 1, 7280, 2, 7}));
}

TEST(WideFrames, OnlyRelatedVariablesAreCutIntoSlabs) {
  const auto parts = [](const samples::Block& block) {
    return cut_group(bytes_of(block.bytes), samples::cube_of(block), 128 * KiB).front().parts;
  };
  EXPECT_EQ(parts(samples::gas<double>(20)), 8);
  EXPECT_EQ(parts(samples::Box<double>(20).wave().wave().wave().block()), 1);
}

TEST(WideFrames, WhatOtherCodecsDoBetterIsLeftToThem) {
  const auto is_wide = [](const samples::Block& block) {
    FrameEncoder encoder;
    return !compress_wide(bytes_of(block.bytes), {samples::cube_of(block)}, plan_frames(block.layout),
                          encoder)
                .empty();
  };
  const auto box = [] { return samples::Box<double>(20); };
  const auto waves = box().wave();
  EXPECT_TRUE(is_wide(waves.block()));
  EXPECT_FALSE(is_wide(box().add([&](std::size_t i) { return static_cast<float>(waves(0, i)); }).block()));
  EXPECT_FALSE(is_wide(box().add([&](std::size_t i) { return waves(0, i % 333); }).block()));
  EXPECT_FALSE(is_wide({samples::noise(waves.cells * 8).bytes, waves.block().layout}));
}

// Samples may mislead, but seldom.
TYPED_TEST(Modelled, WideFramesLoseLittleToNarrowOnes) {
  using T = TypeParam;
  std::mt19937 random(1);
  std::size_t kept = 0, least = 0, lost = 0;
  for (std::size_t round = 0; round < 120; ++round) {
    samples::Box<T> u(16 + random() % 6);
    const auto wave = samples::Box<double>(u.side).wave(random() % 3);
    const auto smooth = samples::waves<double>(u.side, 9).bytes;
    for (std::size_t variables = 1 + random() % 4; variables > 0; --variables) {
      const int bits = 2 + random() % 50;
      const std::size_t period = 20 + random() % 3000;
      const std::function<double(std::size_t)> kinds[] = {
          [&](std::size_t i) { return wave(0, i) * variables; },
          [&](std::size_t i) { return get<double>(&smooth[8 * i]); },
          [&](std::size_t i) { return std::round(std::ldexp(wave(0, i), bits)); },
          [&](std::size_t i) { return std::round(wave(0, i) * period) / period; },
          [&](std::size_t i) { return wave(0, i % period); },
          [&](std::size_t i) { return wave(0, mix(i) % period); },
          [&](std::size_t i) { return i * period; },
          [&](std::size_t i) { return i < period ? wave(0, i) : 1.5; }};
      u.add(kinds[random() % std::size(kinds)]);
    }
    const samples::Block block = u.block();
    const FramePlan plan = plan_frames(block.layout);
    FrameEncoder encoder;
    const Buffer wide = compress_wide(bytes_of(block.bytes), {samples::cube_of(block)}, plan, encoder);
    std::string out(plan.frame_bytes, 0);
    std::size_t narrow = 0;
    for (std::size_t at = 0; at < block.bytes.size(); at += plan.frame_bytes) {
      const std::string raw = block.bytes.substr(at, plan.frame_bytes);
      narrow += encoder.compress(bytes_of(raw), plan.hint, Effort::best, span_of(out)).bytes.size();
    }
    EXPECT_LE(wide.size(), narrow + narrow / 4) << round;
    kept += !wide.empty();
    least += wide.empty() ? narrow : std::min(narrow, wide.size());
    lost += wide.size() - std::min(narrow, wide.size());
  }
  EXPECT_LT(lost, least / 200);
  EXPECT_GT(kept, 10);
}

}  // namespace
}  // namespace cairn::format::codec
