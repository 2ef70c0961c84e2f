#include <gtest/gtest.h>

#include "base/serial.hpp"
#include "format/entry.hpp"
#include "format/shard.hpp"
#include "format/slot_table.hpp"
#include "unit/format/memory_index.hpp"

namespace cairn::format {
namespace {

using Segments = std::vector<SegmentRef>;

SegmentVisitor into(Segments& all) {
  return [&all](const SegmentRef& segment) { all.push_back(segment); };
}

/// An index with blocks before its segment table, and as many borrowed segments after it.
struct Table {
  explicit Table(std::uint32_t count, bool with_slots = false) {
    for (std::uint32_t number = 0; number < count; ++number) {
      const Placement placement{static_cast<std::uint16_t>(number % 3),
                                static_cast<std::uint16_t>(0b1111 - number % 2)};
      own.push_back(
          {{{TxnId{2}, number / 100, 1, number % 100 / 7}, number % 100 % 7 * 5000}, 5000, placement});
      borrowed.emplace_back(own.back()).id.pack.txn = TxnId{1};
    }
    const PageSink sink = [store = memory.sink()](ByteView page) {
      FrameRef place = store(page);
      place.segment.length = place.length = page.size();
      return place;
    };
    IndexBuilder builder(sink);
    for (std::uint32_t number = 0; number < count; ++number)
      builder.add(block_key(fmt::format("{:09}", number)), "");
    SlotTable slots;
    for (const SegmentRef& segment : own) {
      builder.add(segment_key(segment.id), serial::encode(segment));
      slots.add(segment);
    }
    builder.add(writer_key(0), "");
    for (const SegmentRef& segment : borrowed) builder.add(borrowed_key(segment.id), serial::encode(segment));
    if (with_slots) slots.write(builder);
    index.emplace(join_index(builder.finish(), sink), memory.source());
  }

  MemoryPages memory;
  Segments own;
  Segments borrowed;
  std::optional<IndexReader> index;
};

TEST(Stretches, HaveEverySegmentOnceAndWholePacks) {
  for (const std::uint32_t segments : {0, 1, 10, 3000, 40'000}) {
    const Table table(segments);
    Segments pages;
    visit_page_segments(*table.index, into(pages));
    for (const std::uint32_t count : {1, 2, 61, 500}) {
      Segments own;
      Segments borrowed;
      for (std::uint32_t number = 0; number < count; ++number) {
        const std::size_t before = own.size();
        visit_segments(*table.index, into(own), {number, count});
        if (number == 0) {
          ASSERT_TRUE(std::equal(pages.rbegin(), pages.rend(), own.rbegin()));
          own.resize(own.size() - pages.size());
        }
        ASSERT_TRUE(own.size() == before || own[before].id.offset == 0);
        visit_borrowed(*table.index, into(borrowed), {number, count});
      }
      EXPECT_EQ(own, table.own);
      EXPECT_EQ(borrowed, table.borrowed);
    }
  }
}

TEST(Stretches, AreEvenAndReadFewPages) {
  Table table(200'000);
  for (std::uint32_t number = 1; number < 128; ++number) {
    table.memory.reads = 0;
    Segments segments;
    visit_segments(*table.index, into(segments), {number, 128});
    EXPECT_LT(segments.size(), 200'000 / 128 * 11 / 10);
    EXPECT_LE(table.memory.reads, 8);
  }
}

TEST(BorrowedPacks, CanBeVisitedFromOneToAnother) {
  const Table table(5000);
  Segments some;
  visit_borrowed(*table.index, into(some), table.borrowed[703].id.pack, table.borrowed[4000].id.pack);
  EXPECT_EQ(some, Segments(table.borrowed.begin() + 700, table.borrowed.begin() + 4007));
}

TEST(SlotTables, AreReadWithoutTheSegmentsOrElseMadeFromThem) {
  for (const bool stored : {true, false}) {
    Table table(60'000, stored);
    const SlotTable slots = read_slot_table(*table.index);
    EXPECT_EQ(table.memory.reads < 5, stored);
    // Half of a group's segments have slot 0.
    const std::uint64_t shard_bytes = table.own.front().shard_bytes();
    EXPECT_EQ(slots.in({1, 0b1}), (SlotBytes{10'000 * shard_bytes, 10'000 * disk_bytes(shard_bytes)}));
    EXPECT_EQ(slots.in({3, 0b1}), SlotBytes{});
  }
}

}  // namespace
}  // namespace cairn::format
