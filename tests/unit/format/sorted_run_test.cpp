#include "format/sorted_run.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "unit/format/bytes.hpp"
#include "unit/format/memory_index.hpp"

namespace cairn::format {
namespace {

/// Short keys of few letters, so that equal keys and prefixes are common.
Entries random_entries(std::size_t count, std::mt19937_64& random) {
  Entries entries(count);
  for (auto& [key, value] : entries) {
    for (auto length = random() % 12; length > 0; --length) key += "\x00\x7f\x80\xff"[random() % 4];
    value = std::to_string(random()).substr(random() % 5).substr(0, random() % 9);
  }
  return sorted(entries);
}

std::string run_of(const Entries& entries) {
  RunBuilder builder;
  for (const auto& [key, value] : entries) builder.add(key, value);
  return builder.finish();
}

TEST(SortedRun, KeepsItsStoredForm) {
  const Entries entries{{"", "e"}, {"ab", "1"}, {"ab", ""}, {"ac", "2ab3"}, {"ad", "2c3"}};
  const std::string stored =
      "02"
      "000000000165"
      "0002616200000131"
      "0200000000"
      "01016300000432616233"
      "01016401010163";
  EXPECT_EQ(hex(run_of(entries)), stored);
  EXPECT_EQ(drain(*read_run(unhex(stored))), entries);
  EXPECT_EQ(run_of({}), "");
}

TEST(SortedRun, ABuilderStartsAfreshAndRefusesDisorder) {
  RunBuilder builder;
  builder.add("bb", "");
  EXPECT_THROW(builder.add("ba", ""), Invalid);
  EXPECT_THROW(builder.add("b", ""), Invalid);
  builder.finish();
  builder.add("a", "1");
  EXPECT_EQ(drain(*read_run(builder.finish())), (Entries{{"a", "1"}}));
}

TEST(SortedRun, AMergeIsAStableSort) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {0, 1, 2, 3, 5, 8, 13, 100, 3000}) {
    Entries expected;
    std::vector<std::unique_ptr<Cursor>> inputs;
    for (std::size_t i = 0; i < count; ++i) {
      const Entries entries = random_entries(random() % 20, random);
      expected.insert(expected.end(), entries.begin(), entries.end());
      inputs.push_back(read_run(run_of(entries)));
    }
    const auto merged = merge(std::move(inputs));
    EXPECT_EQ(drain(*merged), sorted(expected)) << count;
    EXPECT_FALSE(merged->next());
  }
}

TEST(SortedRun, DamageNeverGivesKeysOutOfOrder) {
  std::mt19937_64 random(2);
  int caught = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::string run = damaged(run_of(random_entries(20, random)), random);
    auto read = attempt([&] { return drain(*view_run(run)); });
    if (read.ok()) {
      EXPECT_TRUE(std::ranges::is_sorted(read.value(), {}, &Entries::value_type::first));
    } else {
      EXPECT_TRUE(read.code() == Errc::corrupt || read.code() == Errc::refused);
      ++caught;
    }
  }
  EXPECT_GT(caught, 1000);
}

TEST(SortedRun, ANewerFormatIsRefused) { EXPECT_THROW(read_run(unhex("03000000"))->next(), Refused); }

}  // namespace
}  // namespace cairn::format
