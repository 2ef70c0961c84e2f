#include "client/segments/segment_size.hpp"

#include <gtest/gtest.h>

#include <random>

namespace cairn::client {
namespace {

constexpr SegmentSize usual{512 * KiB, 40 * MiB};

TEST(SegmentSize, OnlyALargeRankGetsLargerShards) {
  EXPECT_EQ(usual.after(64 * MiB, 11, {}), usual.after(0, 11, {}));
  EXPECT_GT(usual.after(GiB, 11, {}), 2 * usual.after(0, 11, {}));
  EXPECT_EQ(usual.after(GiB, 4, {}), 4 * (2 * MiB - format::shard_header_bytes));
}

TEST(SegmentSize, EverySegmentIsValidAndThreeFitTheMemory) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 100'000; ++round) {
    const Protection protection{2 + static_cast<std::uint32_t>(random() % 2)};
    const std::uint32_t width = protection.narrowest() + random() % (widest_stripe - protection.parity);
    const std::size_t first = page_bytes * (1 + random() % 128);
    const SegmentSize size{first, first * widest_stripe * (5 + random() % 20)};
    const std::size_t length =
        size.after(random() >> random() % 64, protection.data_shards(width), protection);
    const format::SegmentRef segment{
        {}, static_cast<std::uint32_t>(length), format::Placement::of(0, (1U << width) - 1, protection)};
    ASSERT_TRUE(segment.valid());
    ASSERT_EQ((segment.shard_bytes() + format::shard_header_bytes) % page_bytes, 0);
    ASSERT_LE(3 * format::footprint_of(segment), size.memory_bytes);
  }
}

}  // namespace
}  // namespace cairn::client
