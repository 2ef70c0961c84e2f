#include "format/parity.hpp"

#include <gtest/gtest.h>
#include <cairn/error.hpp>

#include <algorithm>
#include <numeric>

#include "base/crc32c.hpp"
#include "format/frame.hpp"
#include "unit/format/bytes.hpp"
#include "unit/format/samples.hpp"

namespace cairn::format {
namespace {

Placement stripe_of(std::uint32_t k, Protection protection = {}) {
  return Placement::of(7, (1U << (k + protection.parity)) - 1, protection);
}

std::vector<Buffer> shards_of(const std::string& bytes, std::uint32_t k, Protection protection = {}) {
  const SegmentRef segment{{}, static_cast<std::uint32_t>(bytes.size()), stripe_of(k, protection)};
  return cut(segment, Buffer::copy_of(bytes_of(bytes + std::string(cut_padding_bytes, '?'))));
}

TEST(Parity, DataShardsAreTheSegmentThenZeros) {
  for (std::uint32_t k = 1; k <= Protection::most_data_shards; ++k) {
    for (const std::uint32_t length : {1U, 64 * k, 64 * k + 1, 5000U}) {
      const std::string bytes = samples::noise(length).bytes;
      const auto shards = shards_of(bytes, k);
      ASSERT_EQ(shards.size(), k + 2);
      std::string joined;
      for (std::uint32_t i = 0; i < k; ++i) joined += text_of(shards[i]);
      EXPECT_EQ(joined, bytes + std::string(joined.size() - length, '\0'));
    }
  }
}

TEST(Parity, AnyRangeOfAnyTwoLostShardsIsRebuilt) {
  std::mt19937_64 random(1);
  for (std::uint32_t k = 1; k <= Protection::most_data_shards; ++k) {
    const auto whole = shards_of(samples::noise(300 * k, k).bytes, k);
    for (std::uint32_t wanted = 0; wanted < k + 2; ++wanted) {
      for (std::uint32_t also_lost = 0; also_lost < k + 2; ++also_lost) {
        const std::size_t offset = random() % whole[0].size();
        const std::size_t size = 1 + random() % (whole[0].size() - offset);
        std::vector<Buffer> left = whole;
        for (Buffer& shard : left) shard = shard.slice(offset, size);
        left[wanted] = left[also_lost] = {};
        ASSERT_EQ(text_of(rebuild(stripe_of(k), left, wanted)), text_of(whole[wanted]).substr(offset, size))
            << "k " << k << ", lost " << wanted << " and " << also_lost;
      }
    }
  }
}

TEST(Parity, AStripeSurvivesAsManyLossesAsItsPlacementSays) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 2000; ++round) {
    const Protection protection{Protection::least_parity + static_cast<std::uint32_t>(random() % 2)};
    const std::uint32_t k = 1 + random() % protection.data_shards(widest_stripe);
    const Placement placement = stripe_of(k, protection);
    ASSERT_TRUE(placement.group_number() == 7 && placement.protection() == protection &&
                placement.data_shards() == k);
    const std::string bytes = samples::noise(1 + random() % 3000, round).bytes;
    const std::vector<Buffer> whole = shards_of(bytes, k, protection);
    // So shards of two placements that share a name have the same bytes.
    const std::vector<Buffer> usual = shards_of(bytes, k);
    for (std::size_t index = 0; index < usual.size(); ++index)
      ASSERT_EQ(text_of(whole[index]), text_of(usual[index]));

    std::vector<std::uint32_t> order(whole.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    std::vector<Buffer> left = whole;
    for (const std::uint32_t lost : std::span(order).first(protection.parity)) left[lost] = {};
    for (const std::uint32_t lost : std::span(order).first(protection.parity))
      ASSERT_EQ(text_of(rebuild(placement, left, lost)), text_of(whole[lost])) << "round " << round;
    left[order.back()] = {};
    EXPECT_THROW(rebuild(placement, left, order.back()), Invalid);
  }
}

TEST(Parity, TooFewOrUnequalShardsAreAnError) {
  auto shards = shards_of(samples::noise(1000).bytes, 3);
  shards[0] = shards[1] = {};
  shards[2] = shards[2].slice(0, 5);
  EXPECT_THROW(rebuild(stripe_of(3), shards, 0), Corrupt);
  shards[2] = {};
  EXPECT_THROW(rebuild(stripe_of(3), shards, 0), Invalid);
}

TEST(Parity, WrongShardsAreFoundByTheFrames) {
  const std::string raw = samples::noise(3000).bytes;
  const Buffer bytes = Buffer::allocate(raw.size() + frame_overhead_bytes + cut_padding_bytes);
  const std::uint32_t length =
      FrameEncoder().encode(bytes_of(raw), {}, Effort::best, frame_seed({}, 0), bytes.span());
  const SegmentRef segment{{}, length, {0, 0b111111}};
  const std::vector<Buffer> right = cut(segment, bytes);
  const auto corrected = [&](const std::vector<int>& wrong, int missing) {
    std::vector<Buffer> shards = right;
    for (const int index : wrong) {
      shards[index] = Buffer::copy_of(right[index]);
      shards[index].data()[20 + index] ^= std::byte{1};
    }
    if (missing >= 0) shards[missing] = {};
    const std::vector<Buffer> found = correct(segment, shards);
    for (std::size_t index = 0; index < found.size(); ++index)
      EXPECT_EQ(text_of(found[index]), text_of(right[index]));
    return !found.empty();
  };
  for (int wrong = 0; wrong < 6; ++wrong) {
    for (int missing = -1; missing < 6; ++missing)
      EXPECT_TRUE(corrected({wrong}, missing)) << wrong << " wrong, " << missing << " missing";
  }
  EXPECT_TRUE(corrected({4, 5}, -1));
  EXPECT_FALSE(corrected({4, 5}, 0));
}

TEST(Parity, KeepsItsStoredForm) {
  std::uint32_t sum = 0;
  for (std::uint32_t k = 1; k <= Protection::most_data_shards; ++k) {
    for (const Buffer& shard : shards_of(samples::noise(2000).bytes, k)) sum = crc32c(shard, sum);
  }
  EXPECT_EQ(sum, 679999069);
}

}  // namespace
}  // namespace cairn::format
