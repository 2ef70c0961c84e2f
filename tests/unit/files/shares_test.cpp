#include "files/shares.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/limits.hpp"

namespace cairn::files {
namespace {

std::vector<Entry> cut(const std::vector<std::uint64_t>& sizes, std::uint32_t ranks) {
  std::vector<Entry> entries;
  entries.reserve(sizes.size());
  for (const std::uint64_t size : sizes) entries.push_back({.size = size});
  cut_large_files(entries, ranks);
  return entries;
}

TEST(Shares, CoverEveryByteOnceAndEvenly) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::uint32_t ranks = 1 + random() % 40;
    std::vector<std::uint64_t> sizes(random() % 100);
    for (std::uint64_t& size : sizes)
      size = random() % (std::uint64_t{1} << (seed % 2 == 0 ? 32 : random() % 36));
    const std::vector<Entry> entries = cut(sizes, ranks);

    std::vector<std::uint64_t> covered(sizes.size());
    std::set<std::pair<std::size_t, std::uint64_t>> seen;
    for (const std::vector<Task>& share : deal(entries, ranks)) {
      std::uint64_t bytes = 0;
      for (const Task& task : share) {
        ASSERT_TRUE(seen.emplace(task.entry, task.piece).second);
        covered[task.entry] += entries[task.entry].size_of(task.piece);
        bytes += entries[task.entry].size_of(task.piece);
      }
      EXPECT_LE(bytes, total_bytes(entries) / ranks * 5 / 4 + 6 * MiB);
    }
    EXPECT_EQ(covered, sizes);
    for (std::size_t i = 0; i < sizes.size(); ++i) EXPECT_TRUE(seen.contains({i, 0}));
  }
}

TEST(Shares, AFileForEachRankStaysWhole) {
  for (const Entry& entry : cut({5 * GiB, 5 * GiB + 100 * MiB, 5 * GiB - 200 * MiB, 10}, 3))
    EXPECT_EQ(entry.pieces(), 1);
}

TEST(Shares, OneMoreFileThanRanksDoesNotDoubleAShare) {
  const std::vector<Entry> entries = cut(std::vector<std::uint64_t>(33, 1 * GiB), 32);
  for (const std::vector<Task>& share : deal(entries, 32)) EXPECT_LE(bytes_in(entries, share), 5 * GiB / 4);
}

}  // namespace
}  // namespace cairn::files
