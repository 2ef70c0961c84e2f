#include <gtest/gtest.h>

#include <map>
#include <set>

#include "format/pack_numbers.hpp"

namespace cairn::format {
namespace {

struct RanksPacks {
  std::map<PackId, std::uint64_t> sizes;
  std::set<std::uint64_t> spans;
  std::size_t segments = 0;

  RanksPacks(const PackCutter& cutter, std::uint64_t bytes, std::uint32_t length = 7 * MiB) {
    SegmentId id{{TxnId{1}, 40, 1, pack_number(40, 0)}};
    for (std::uint64_t written = length; written <= bytes; written += length, ++segments) {
      EXPECT_TRUE((SegmentRef{id, length, {0, 0xffff}}.valid()));
      sizes[id.pack] += length;
      spans.insert(span_hash(id));
      id = cutter.next(id, length, written);
    }
  }
};

// The counts in docs/admin/archive.md rest on these.
TEST(PackSizes, AVersionOf40TerabytesHasFewPacksAndSpans) {
  const RanksPacks rank({8000, 64}, 5'000'000'000);
  EXPECT_EQ(8000 * rank.sizes.size(), 88'000);
  EXPECT_LE(8000 * rank.spans.size(), 350'000);
}

TEST(PackSizes, StaySmallUntilEachNodeHasMany) {
  for (const std::uint64_t ranks : {1, 64, 8000}) {
    const RanksPacks rank({ranks, 64}, 256 * GiB / ranks);
    for (const auto& [pack, size] : rank.sizes) EXPECT_LE(size, 35 * MiB);
    EXPECT_EQ(rank.spans.size(), rank.segments);
  }
  for (const std::uint64_t ranks : {1, 100, 1000, 8000, 100'000})
    EXPECT_GE(ranks * RanksPacks({ranks, 64}, 2048 * GiB / ranks).sizes.size(), 128 * 64);
}

TEST(PackSizes, TheLargestHoldsValidSegmentsAndEachHasItsOwnName) {
  const RanksPacks rank({limits::ranks, 4}, 4 * GiB, limits::segment_bytes - 1);
  std::set<std::uint32_t> ordinals;
  for (const auto& [pack, size] : rank.sizes) ordinals.insert(ordinal_of(pack));
  EXPECT_EQ(ordinals, (std::set<std::uint32_t>{0, 1, 2, 3, 4, 5, 6, 7, 8}));
  const RanksPacks large({limits::ranks, 4}, 4 * GiB, limits::longest_segment_bytes - 1);
  for (const auto& [pack, size] : large.sizes) EXPECT_LE(size, limits::pack_bytes);
}

}  // namespace
}  // namespace cairn::format
