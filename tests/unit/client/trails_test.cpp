#include "client/read/trails.hpp"

#include <gtest/gtest.h>

#include <random>

namespace cairn::client {
namespace {

constexpr std::uint32_t trail_frame = 4 * KiB;
constexpr std::uint64_t trail_memory = 3 * MiB;

Trails::Read nth_frame(std::uint32_t rank, std::uint32_t number, std::uint32_t length = trail_frame) {
  constexpr std::uint32_t segment = 2 * MiB;
  const std::uint32_t at = number * length;
  const format::FrameRef frame{{{{TxnId{1}, rank}, at - at % segment}, segment}, at % segment, length};
  return {frame, frame, length};
}

TEST(Trails, ALeadGrowsWithWhatWasUsedInEitherDirection) {
  for (const bool backwards : {false, true}) {
    Trails trails({trail_memory});
    Trails::Lead last;
    for (std::uint32_t i = 0; i < 2000; ++i) {
      const auto lead = trails.note(nth_frame(1, backwards ? 3000 - i : 3000 + i));
      ASSERT_TRUE(i > 2 || lead.has_value() == (i == 2)) << i;
      last = lead.value_or(last);
      ASSERT_LE(last.fetched, std::max<std::size_t>(32 * KiB, (i + 1) * trail_frame / 2));
    }
    EXPECT_EQ(last.backwards, backwards);
    EXPECT_EQ(last.fetched, 2 * MiB);
    EXPECT_GE(last.staged, 64 * MiB);
    EXPECT_FALSE(last.fetches_other_writers || last.stages_other_writers);
  }
}

TEST(Trails, WritersThatAreReadInTurnsShareTheMemory) {
  Trails trails({trail_memory});
  std::vector<std::uint64_t> fetched(16);
  for (std::uint32_t i = 0; i < 16 * 1000; ++i) {
    if (const auto lead = trails.note(nth_frame(i % 16, i / 16))) fetched[i % 16] = lead->fetched;
  }
  for (const std::uint64_t bytes : fetched) EXPECT_EQ(bytes, 2 * MiB / 16);
}

TEST(Trails, OneThatHasGoneOnToTheNextWriterIsExpectedToDoSoAgain) {
  Trails trails({trail_memory});
  for (std::uint32_t i = 0; i < 1024; ++i) {
    const auto lead = trails.note(nth_frame(5 + i / 512, i % 512));
    ASSERT_TRUE(!lead || lead->fetches_other_writers == (i >= 512)) << i;
    ASSERT_TRUE(lead || i != 512);
  }
}

TEST(Trails, RandomReadsFetchAlmostNothingAhead) {
  for (const std::uint32_t frames : {256, 4096, 100'000}) {
    Trails trails({trail_memory});
    std::mt19937 random(frames);
    std::uint64_t fetched = 0;
    for (int i = 0; i < 10'000; ++i)
      fetched += trails.note(nth_frame(0, random() % frames)).value_or(Trails::Lead{}).fetched;
    EXPECT_LT(fetched, 100 * trail_frame) << frames;
  }
}

TEST(Trails, WideGapsAreStagedButNotFetched) {
  Trails trails({trail_memory});
  Trails::Lead last;
  for (std::uint32_t i = 0; i < 100; ++i) {
    last = trails.note(nth_frame(0, 1 + 6 * i, 32 * KiB)).value_or(last);
    ASSERT_EQ(last.fetched, 0U);
  }
  EXPECT_GE(last.staged, 64 * MiB);
}

}  // namespace
}  // namespace cairn::client
