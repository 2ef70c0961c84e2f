// The geometry, keys and trees of arrays, against naive models.
#include <gmock/gmock.h>

#include <set>

#include "unit/format/array_index.hpp"
#include "unit/format/boxes.hpp"

namespace cairn::format {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

Region cube(std::size_t dimensions, std::int64_t start, std::int64_t count) {
  return region_of({Point(dimensions, start), Point(dimensions, count)});
}

Entries entries_of(const std::vector<Region>& boxes) {
  Entries entries;
  for (const Region& box : boxes) entries.push_back(box_entry("field", box, entries.size()));
  return entries;
}

std::multiset<std::string> described(const std::vector<Region>& regions) {
  std::multiset<std::string> texts;
  for (const Region& region : regions) texts.insert(describe(region));
  return texts;
}

TEST(Region, BadBoxesAreInvalid) {
  const std::int64_t limit = coordinate_limit;
  for (const Box& box : std::vector<Box>{{},
                                         {{0}, {1, 1}},
                                         {Point(9), Point(9)},
                                         {{0}, {-1}},
                                         {{-limit}, {1}},
                                         {{limit - 1}, {1}},
                                         {{INT64_MAX}, {INT64_MAX}},
                                         {{INT64_MIN}, {1}}}) {
    EXPECT_THROW(region_of(box), Invalid);
  }
  const Region widest = region_of({{1 - limit}, {2 * (limit - 1)}});
  EXPECT_TRUE(widest.meets(widest));
  EXPECT_EQ(bytes_in(widest, 2), std::nullopt);
}

TEST(Region, TheUncoveredPartsAreExactlyTheRest) {
  Dice dice(1);
  for (int round = 0; round < 300; ++round) {
    const std::size_t dimensions = 1 + round % 4;
    const Region whole = cube(dimensions, roll(dice, -9, 9), dimensions == 1 ? 200 : 7);
    std::vector<Region> parts = shatter(dice, whole, roll(dice, 1, 60));
    std::erase_if(parts, [&](const Region&) { return roll(dice, 0, round % 7) == 0; });
    std::multiset<Region::Corner> cells;
    std::multiset<Region::Corner> expected;
    for (const auto& list : {parts, uncovered(whole, parts)}) {
      for (const Region& part : list) for_each_cell(part, [&](const auto& cell) { cells.insert(cell); });
    }
    for_each_cell(whole, [&](const auto& cell) { expected.insert(cell); });
    ASSERT_EQ(cells, expected);
  }
}

TEST(BoxKey, AnyBoxComesBackFromItsKeys) {
  Dice dice(2);
  for (int round = 0; round < 2000; ++round) {
    const std::int64_t reach = (coordinate_limit - 1) >> round % 62;
    const Region box = random_part(dice, cube(1 + round % 8, -reach, 2 * reach));
    const std::string key = box_key("a/b", box);
    for (const auto& [index_key, role] :
         {std::pair(key, Role::box), std::pair(box_extent_key(key, dice()), Role::extent),
          std::pair(node_key(key, dice()), Role::node)}) {
      const ArrayKey parsed = parse_array_key(index_key).value();
      ASSERT_TRUE(parsed.array == "a/b" && parsed.region == box && parsed.role == role) << describe(box);
      ASSERT_EQ(range_bound(index_key), key);
    }
    EXPECT_THROW(parse_array_key(key.substr(0, key.size() - 1)), Corrupt);
  }
}

// This pins the stored format.
TEST(BoxKey, HasTheDocumentedBytes) {
  using namespace std::string_literals;
  EXPECT_EQ(box_key("T", region_of({{3, -2}, {200, 1}})), "aT\0\x02\x02\x01\x00\x0b\xc8\x01\x01"s);
}

TEST(BoxTree, FindsExactlyTheBoxesThatMeetARegion) {
  Dice dice(3);
  for (int round = 0; round < 40; ++round) {
    const Region whole = cube(1 + round % 8, roll(dice, -5000, 100), 5000);
    std::vector<Region> boxes = shatter(dice, whole, 2 << round % 12);
    boxes.resize(boxes.size() - boxes.size() / 4);
    const ArrayIndex index(entries_of(boxes), roll(dice, 1, round % 3 == 0 ? 150 : 3));
    index.check();
    Region bounds = boxes.front();
    for (const Region& box : boxes) bounds.extend(box);
    EXPECT_EQ(find_array(*index.reader, "field")->root.bounds, bounds);
    for (int query = 0; query < 10; ++query) {
      const Region region = random_part(dice, whole);
      std::vector<Region> expected = boxes;
      std::erase_if(expected, [&](const Region& box) { return !box.meets(region); });
      ASSERT_EQ(described(index.search("field", region)), described(expected));
    }
  }
}

TEST(BoxTree, FindsAnOverlapOfOneCellWhereverItIs) {
  Dice dice(4);
  for (int round = 0; round < 200; ++round) {
    const Region whole = cube(1 + round % 4, roll(dice, -3000, 0), 3000);
    std::vector<Region> boxes = shatter(dice, whole, 2 << round % 10);
    const std::size_t victim = dice() % boxes.size();
    Region cell = boxes[victim];
    for (std::size_t axis = 0; axis < whole.dimensions; ++axis) cell.low[axis] = cell.high[axis] - 1;
    if (cell == boxes[victim]) continue;
    boxes.push_back(cell);
    const std::size_t ranges = roll(dice, 1, 9);
    EXPECT_THAT([&] { ArrayIndex(entries_of(boxes), ranges).check(); },
                ThrowsMessage<Invalid>(
                    AllOf(HasSubstr(fmt::format("rank {}'s box {}", victim, describe(boxes[victim]))),
                          HasSubstr(fmt::format("rank {}'s box {}", boxes.size() - 1, describe(cell))))));
  }
}

TEST(BoxTree, ARangeTooLargeForMemoryIsCheckedFromItsPagesAndACellNeedsFew) {
  std::vector<Region> boxes = tiles(cube(2, 0, 512), {2, 2});
  ArrayIndex index(entries_of(boxes), 1);
  index.check();
  index.memory.reads = 0;
  EXPECT_THAT(index.search("field", cube(2, 301, 1)), testing::ElementsAre(cube(2, 300, 2)));
  // Two pages each for the head and four nodes, of about 60.
  EXPECT_LE(index.memory.reads, 12);

  // This box starts among the first, in a hole, and reaches only one among the last.
  const Region needle = region_of({{0, 0}, {511, 1}});
  std::erase_if(boxes, [&](const Region& box) { return box.meets(needle) && box.low[0] < 510; });
  boxes.push_back(needle);
  const ArrayIndex pierced(entries_of(boxes), 1);
  EXPECT_THAT([&] { pierced.check(); }, ThrowsMessage<Invalid>(HasSubstr("[510:512, 0:2]")));
}

TEST(BoxTree, BoxesThatAreNotAlikeAreNamedWithinAndAcrossRanges) {
  for (const std::size_t ranges : {1, 2}) {
    const auto build = [&](const Region& region, Type type) {
      ArrayIndex({box_entry("T", cube(1, 0, 4), 3), box_entry("T", region, 5, type)}, ranges).check();
    };
    EXPECT_THAT([&] { build(cube(1, 4, 4), Type::f32); },
                ThrowsMessage<Invalid>(
                    AllOf(HasSubstr("rank 3's box [0:4] and rank 5's box [4:8]"), HasSubstr("u8 and f32"))));
    EXPECT_THAT([&] { build(cube(2, 4, 4), Type::u8); },
                ThrowsMessage<Invalid>(HasSubstr("differ in dimensions")));
  }
}

TEST(BoxTree, AnOldTreeIsReplacedAndExtentsArePassedOver) {
  const std::vector<Region> boxes = tiles(cube(1, 0, 3000), {10});
  Entries entries = entries_of(boxes);
  for (const Region& box : boxes) {
    for (int end = 0; end < 20; ++end)
      entries.emplace_back(box_extent_key(box_key("field", box), end), "extent");
  }
  const ArrayIndex base(entries, 3);
  const Entries inherited = drain(*base.reader->scan("a", "b"));
  ASSERT_GT(inherited.size(), entries.size());
  const ArrayIndex again(inherited, 7);
  EXPECT_EQ(again.search("field", cube(1, 0, 3000)), boxes);
  EXPECT_EQ(drain(*ArrayIndex(inherited, 1).reader->scan("", "")),
            drain(*ArrayIndex(entries, 1).reader->scan("", "")));
}

TEST(ArrayTable, ListsByPrefixAndRefusesTooManyArrays) {
  Entries entries;
  for (const char* name : {"b", "a/2", "a", "a/1"}) {
    for (const Region& box : tiles(cube(2, 0, 8), {2, 2}))
      entries.push_back(box_entry(name, box, 0, Type::f64, Order::fortran));
  }
  std::vector<std::string> names;
  visit_arrays(*ArrayIndex(entries, 9).reader, "a", [&](const ArrayHead& head) {
    EXPECT_TRUE(head.type == Type::f64 && head.order == Order::fortran && head.root.bounds == cube(2, 0, 8));
    names.push_back(head.name);
  });
  EXPECT_THAT(names, testing::ElementsAre("a", "a/1", "a/2"));

  for (std::size_t i = 0; i < limits::all_array_names_bytes / 1000 + 1; ++i)
    entries.push_back(box_entry(fmt::format("{:1000}", i), cube(1, 0, 1)));
  for (const std::size_t ranges : {1, 4})
    EXPECT_THAT([&] { ArrayIndex(entries, ranges).check(); },
                ThrowsMessage<Invalid>(HasSubstr("65536 arrays")));
}

}  // namespace
}  // namespace cairn::format
