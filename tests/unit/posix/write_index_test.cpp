#include "posix/write_index.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace cairn::posix {
namespace {

using Found = std::vector<const files::Write*>;

/// Which write each byte of the range comes from.
std::vector<const files::Write*> sources(Found writes, files::Range range) {
  std::ranges::sort(writes, {}, [](const files::Write* write) { return std::pair(write->epoch, write); });
  Found bytes(range.size);
  for (const files::Write* write : writes) {
    for (std::uint64_t i = 0; i < range.size; ++i) {
      if (write->extent.touches({range.offset + i, 1})) bytes[i] = write;
    }
  }
  return bytes;
}

TEST(WriteIndex, FindsWhatAScanFinds) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    std::mt19937 dice(seed);
    files::Log log(0, [](auto&&...) {});
    std::vector<files::Write> writes;
    WriteIndex index;
    for (std::uint64_t call = 0, at = 0; call < 400; ++call) {
      // Odd seeds write in even steps, which fold, and even ones hear of epochs in any order.
      const bool folds = seed % 2 == 1 && dice() % 8 != 0;
      at = folds ? (at + 8) % 512 : dice() % 64 * 4;
      const std::string bytes(folds ? 4 : 1 << dice() % 7, 'x');
      const std::uint64_t epoch = seed % 2 == 1 ? call / 50 : dice() % 4;
      files::Write write = dice() % 99 == 0 ? log.truncate(at, epoch) : log.write(at, bytes_of(bytes), epoch);
      if (!folds && write.extent.kind == files::Extent::Kind::bytes && dice() % 4 != 0) write.kept = bytes;
      files::fold(writes, std::move(write));

      const files::Range range{dice() % 520, 1 + dice() % 16};
      Found all;
      for (const files::Write& one : writes) all.push_back(&one);
      Found found;
      index.find(writes, range, found);
      ASSERT_EQ(sources(found, range), sources(all, range)) << "seed " << seed << ", call " << call;
    }
  }
}

// It would take minutes if each read looked at all writes, or got each header that was ever written.
TEST(WriteIndex, GivesAReadOnlyAFewOfManyWrites) {
  std::vector<files::Write> writes;
  WriteIndex index;
  for (std::uint64_t number = 1; number <= 200'000; ++number) {
    for (const std::uint64_t at : {std::uint64_t{0}, 8 * number}) {
      writes.push_back({{.offset = at, .length = 4}, 1, 0, "cell"});
      Found found;
      index.find(writes, {at, 4}, found);
      ASSERT_LT(found.size(), 10);
    }
  }
}

}  // namespace
}  // namespace cairn::posix
