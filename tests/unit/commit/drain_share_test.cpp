#include "commit/protocol/drain_share.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace cairn::commit {
namespace {

using Table = std::vector<format::SegmentRef>;

/// Each rank fills packs of four segments, and ends with what is left.
Table table_of(std::uint32_t ranks, const std::function<std::uint64_t(std::uint32_t)>& bytes_of) {
  constexpr std::uint32_t segment = 8 * MiB;
  Table table;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    for (std::uint32_t number = 0; std::uint64_t{number} * segment < bytes_of(rank); ++number) {
      const auto length = std::min<std::uint64_t>(segment, bytes_of(rank) - std::uint64_t{number} * segment);
      table.push_back(
          {{{.rank = rank, .number = number / 4}, number % 4 * segment}, static_cast<std::uint32_t>(length)});
    }
  }
  return table;
}

/// Each share's bytes. Checks that every pack is whole, and in just one share.
std::vector<std::uint64_t> loads_of(const Table& table, std::uint32_t shares) {
  std::vector<std::uint64_t> loads(shares);
  std::vector<Pack> packs;
  for (std::uint32_t number = 0; number < shares; ++number) {
    DrainShare share({.share = number, .shares = shares});
    for (const format::SegmentRef& segment : table) share.add(segment);
    for (Pack& pack : share.finish()) {
      EXPECT_EQ(pack.front().id.offset, 0);
      for (const format::SegmentRef& segment : pack) loads[number] += segment.length;
      packs.push_back(std::move(pack));
    }
  }
  std::ranges::sort(packs);
  Table dealt;
  for (const Pack& pack : packs) dealt.insert(dealt.end(), pack.begin(), pack.end());
  EXPECT_TRUE(dealt == table);
  return loads;
}

TEST(DrainShare, AFewPacksForEachNodeComeOutEven) {
  const auto loads = loads_of(table_of(32, [](std::uint32_t rank) { return 36 * MiB + rank * MiB / 8; }), 16);
  EXPECT_EQ(std::ranges::min(loads), std::ranges::max(loads));
}

TEST(DrainShare, ManyPacksComeOutWithinOne) {
  const Table table = table_of(5000, [](std::uint32_t rank) { return 1 + mix(rank) % (200 * MiB); });
  for (const std::uint32_t shares : {1, 7, 64}) {
    const auto loads = loads_of(table, shares);
    EXPECT_LE(std::ranges::max(loads) - std::ranges::min(loads), 32 * MiB);
  }
}

TEST(DrainShare, SharesMayOutnumberPacks) {
  EXPECT_EQ(std::ranges::count(loads_of(table_of(3, [](std::uint32_t) { return MiB; }), 16), 0), 13);
}

TEST(DrainShare, AShareThatDoesNotExistIsRefused) {
  EXPECT_THROW(DrainShare({.share = 4, .shares = 4}), Invalid);
  EXPECT_THROW(DrainShare({.shares = limits::nodes + 1}), Invalid);
}

}  // namespace
}  // namespace cairn::commit
