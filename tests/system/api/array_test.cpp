// Arrays, from many ranks to a reader, against a model that holds every cell.
#include <gmock/gmock.h>

#include <future>
#include <numeric>
#include <set>

#include "api.hpp"
#include "base/result.hpp"
#include "unit/format/boxes.hpp"

namespace arrays {

using namespace cairn;
using namespace cairn::format;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t untouched = 0x5555555555555555;

/// Does not compress, and differs for each `edition` of a cell.
std::uint64_t value_at(const Region::Corner& cell, std::uint64_t edition) {
  return noise(std::accumulate(cell.begin(), cell.end(), edition,
                               [](std::uint64_t sum, std::int64_t at) { return sum * 1000003 + at; }));
}

/// Memory for a region with ghost cells around it.
struct Patch {
  Patch(const Region& valid, Order order, std::int64_t ghosts) : region(valid) {
    Box held = box_of(region);
    for (std::int64_t& start : held.start) start -= ghosts;
    for (std::int64_t& count : held.count) count += 2 * ghosts;
    words.resize(*bytes_in(region_of(held), 1), untouched);
    cells = cells_within(box_of(region), held, words.data(), Type::u64, order);
  }
  std::uint64_t& at(const Region::Corner& cell) const {
    auto* place = static_cast<std::uint64_t*>(cells.data);
    for (std::size_t axis = 0; axis < region.dimensions; ++axis)
      place += (cell[axis] - region.low[axis]) * cells.strides[axis] / 8;
    return *place;
  }

  Region region;
  Words words;
  Target cells;
};

void put(Transaction& tx, const Region& box, std::uint64_t edition, Order order = Order::c,
         std::int64_t ghosts = 0) {
  const Patch patch(box, order, ghosts);
  for_each_cell(box, [&](const auto& cell) { patch.at(cell) = value_at(cell, edition); });
  tx.put_box("field", box_of(box), {patch.cells.data, Type::u64, patch.cells.strides});
}

Order any_order(Dice& dice) { return roll(dice, 0, 1) == 0 ? Order::c : Order::fortran; }

/// Boxes and their editions.
using Model = std::vector<std::pair<Region, std::uint64_t>>;

void expect_reads(const Array& array, const Model& model, const std::vector<Region>& regions, Dice& dice) {
  std::vector<Patch> patches;
  std::vector<RegionRequest> requests;
  requests.reserve(regions.size());
  for (const Region& region : regions)
    requests.push_back(
        {box_of(region), patches.emplace_back(region, any_order(dice), roll(dice, 0, 1)).cells});
  const auto gaps = array.read_many_with_gaps(requests);
  for (std::size_t i = 0; i < regions.size(); ++i) {
    const Patch& patch = patches[i];
    std::uint64_t covered = 0;
    std::uint64_t wrong = 0;
    for (const auto& [box, edition] : model) {
      if (!box.meets(regions[i])) continue;
      for_each_cell(intersection(box, regions[i]), [&, edition = edition](const auto& cell) {
        wrong += patch.at(cell) != value_at(cell, edition);
        ++covered;
      });
    }
    EXPECT_EQ(std::ranges::count(patch.words, untouched), patch.words.size() - covered);
    for (const Box& gap : gaps[i]) {
      for_each_cell(region_of(gap), [&](const auto& cell) {
        wrong += std::exchange(patch.at(cell), 0) != untouched;
        ++covered;
      });
    }
    EXPECT_EQ(wrong, 0) << describe(regions[i]);
    EXPECT_EQ(covered, bytes_in(regions[i], 1)) << describe(regions[i]);
  }
}

void expect_model(const Version& version, const Model& model, const Region& whole, Dice& dice) {
  const Array array = version.array("field");
  std::multiset<std::string> listed;
  std::multiset<std::string> expected;
  array.boxes([&](const Box& box) { listed.insert(describe(region_of(box))); });
  Region bounds = model.front().first;
  std::uint64_t bytes = 0;
  for (const auto& [box, edition] : model) {
    expected.insert(describe(box));
    bounds.extend(box);
    bytes += *bytes_in(box, 8);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_EQ(region_of(array.info().bounds), bounds);
  EXPECT_EQ(version.info().bytes, bytes);
  expect_reads(array, model, {whole, random_part(dice, whole), random_part(dice, whole)}, dice);
  for (int i = 0; i < 4; ++i) expect_reads(array, model, {random_part(dice, whole)}, dice);
}

class Arrays : public Api {
 protected:
  /// Throws what the last rank's commit does.
  void write(VersionId version, std::uint32_t ranks,
             const std::function<void(Transaction&, std::uint32_t)>& work, const WriteOptions& options = {}) {
    std::vector<Transaction> parts;
    parts.reserve(ranks);
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      parts.push_back(run.begin(version, {rank, ranks, "job"}, options));
    std::vector<Commit> commits;
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      work(parts[rank], rank);
      commits.push_back(parts[rank].commit_async());
    }
    // Every rank hears the outcome, and the last one's is thrown.
    for (const Commit& commit : commits) (void)attempt([&] { return commit.wait(); });
    commits.back().wait();
  }
};

TEST_F(Arrays, AnyRegionOfAnyDecompositionReadsAsTheModelSays) {
  Dice dice(1);
  const std::vector<std::pair<Point, std::size_t>> cases{{{3'000'000}, 2},
                                                         {{1500, 1300}, 1},
                                                         {{50, 40'000}, 3},
                                                         {{90, 70, 80}, 5},
                                                         {{60, 50, 40}, 700},
                                                         {{9, 20, 11, 30}, 40},
                                                         {{3, 2, 4, 1, 3, 2, 2, 3}, 30}};
  for (VersionId id = 0; id < cases.size(); ++id) {
    const auto& [count, most] = cases[id];
    const Region whole = region_of({Point(count.size(), roll(dice, -40, 5)), count});
    Model model;
    for (const Region& box : shatter(dice, whole, most)) {
      if (model.size() < 2 || roll(dice, 0, 5) > 0) model.emplace_back(box, id);
    }
    write(id, 3, [&](Transaction& tx, std::uint32_t rank) {
      for (std::size_t i = rank; i < model.size(); i += 3)
        put(tx, model[i].first, id, any_order(dice), roll(dice, 0, 1));
    });
    if (id % 3 == 1) evict(id);
    expect_model(run.open(id), model, whole, dice);
  }
}

TEST_F(Arrays, ManyBoxesSpanRangesAndStillNoOverlapGetsBy) {
  Dice dice(2);
  const Region whole = region_of({{-100, -7}, {500, 480}});
  Model model;
  for (const Region& box : tiles(whole, {3, 3})) model.emplace_back(box, 0);
  const auto put_all = [&](Transaction& tx, std::uint32_t rank) {
    for (std::size_t i = rank; i < model.size(); i += 2) put(tx, model[i].first, 0);
  };
  write(1, 2, put_all);
  expect_model(run.open(1), model, whole, dice);

  // The needle starts outside the array, so its key is far from that of the one box that it reaches.
  const Region needle = region_of({{399, -900}, {1, 894}});
  EXPECT_THAT([&] { write(2, 1, [&](Transaction& tx, auto) { put(tx, needle, 1); }, {.base = 1}); },
              ThrowsMessage<Aborted>(AllOf(HasSubstr("rank 0's box [399:400, -900:-6]"),
                                           HasSubstr("the base's box [398:400, -7:-4]"))));
  model.emplace_back(region_of({{-5000, 472}, {4901, 1}}), 0);
  EXPECT_THAT([&] { write(3, 2, put_all); }, ThrowsMessage<Aborted>(HasSubstr("[-100:-97, 470:473]")));
  EXPECT_EQ(run.newest(), 1);
}

TEST_F(Arrays, BoxesThatClashAbortTheVersionAndAreNamed) {
  const std::vector<std::byte> words(512);
  VersionId id = 0;
  const auto expect_abort = [&](std::uint32_t ranks, const Box& second, Type type,
                                const std::string& message) {
    const auto work = [&](Transaction& tx, std::uint32_t rank) {
      if (rank == 0) tx.put_box("T", {{0, 0}, {4, 4}}, {words.data(), Type::f64});
      if (rank + 1 == ranks) tx.put_box("T", second, {words.data(), type});
    };
    EXPECT_THAT([&] { write(++id, ranks, work); }, ThrowsMessage<Aborted>(HasSubstr(message)));
  };
  expect_abort(3, {{3, 3}, {2, 2}}, Type::f64, "rank 0's box [0:4, 0:4] and rank 2's box [3:5, 3:5] overlap");
  expect_abort(1, {{3, 3}, {2, 2}}, Type::f64, "rank 0's box [0:4, 0:4] and rank 0's box [3:5, 3:5] overlap");
  expect_abort(2, {{0, 0}, {4, 4}}, Type::f64, "rank 1's box [0:4, 0:4]");
  expect_abort(1, {{0, 0}, {4, 4}}, Type::f64, "rank 0 put the box [0:4, 0:4]");
  expect_abort(2, {{4, 0}, {4, 4}}, Type::i64, "differ in type: f64 and i64");
  expect_abort(2, {{4}, {4}}, Type::f64, "differ in dimensions");
  EXPECT_EQ(run.newest(), std::nullopt);
}

TEST_F(Arrays, BoxesAreInheritedReplacedAndErased) {
  Dice dice(3);
  // The first box is stored in several extents, which differ each time that it is put.
  const Region whole = region_of({{0, 0}, {1100, 1100}});
  Model model{{region_of({{0, 0}, {1000, 1100}}), 1}};
  for (const Region& box : shatter(dice, region_of({{1000, 0}, {100, 1100}}), 200))
    model.emplace_back(box, 1);
  write(1, 1, [&](Transaction& tx, auto) {
    for (const auto& [box, edition] : model) put(tx, box, edition);
  });
  for (VersionId id = 2; id <= 5; ++id) {
    Model next;
    write(id, 2,
          [&](Transaction& tx, std::uint32_t rank) {
            for (std::size_t i = rank; i < model.size(); i += 2) {
              const auto& [box, edition] = model[i];
              const std::int64_t fate = i == 0 ? std::array{0, 3, 1, 0}[id - 2] : roll(dice, 0, 7);
              if (fate == 1 || fate == 2) tx.erase_box("field", box_of(box));
              if (fate > 2) next.push_back(model[i]);
              if (fate > 1) continue;
              for (const Region& part : shatter(dice, box, 1 + fate))
                put(tx, next.emplace_back(part, id).first, id, any_order(dice));
            }
            EXPECT_THROW(tx.erase_box("field", {{0, 0}, {1, 1}}), NotFound);
          },
          {.base = id - 1});
    model = next;
    if (id == 5) evict(4);
    expect_model(run.open(id), model, whole, dice);
  }
  ASSERT_TRUE(run.persist(5));
  EXPECT_EQ(run.prune({.keep_last = 1}).pruned.size(), 4);
  evict(5);
  expect_model(run.open(5), model, whole, dice);
}

TEST_F(Arrays, ErasingAnArrayLetsItsMeshAndTypeChange) {
  const std::vector<float> floats(8, 1.5);
  write(1, 1, [&](Transaction& tx, auto) {
    for (const char* name : {"field", "field2", "fiel", "gone"})
      tx.put_box(name, {{0}, {8}}, {floats.data(), Type::f32});
    tx.put("field", floats);
  });
  write(2, 2,
        [&](Transaction& tx, std::uint32_t rank) {
          put(tx, region_of({{rank, 0}, {1, 3}}), 2);
          if (rank == 0) return;
          tx.erase_array("field");
          EXPECT_THROW(tx.erase_array("fie"), NotFound);
          EXPECT_THROW(tx.erase_box("gone", {{0}, {7}}), NotFound);
          tx.erase_box("gone", {{0}, {8}});
        },
        {.base = 1});
  const Version version = run.open(2);
  std::vector<std::string> names;
  version.arrays("", [&](const ArrayInfo& array) { names.push_back(array.name); });
  EXPECT_THAT(names, testing::ElementsAre("fiel", "field", "field2"));
  EXPECT_THAT(keys(version, ""), testing::ElementsAre("field"));
  EXPECT_EQ(version.array("field").cell<std::uint64_t>({1, 2}), value_at({1, 2}, 2));
  EXPECT_EQ(version.array("field2").cell<float>({7}), 1.5);
  EXPECT_THROW(version.array("gone"), NotFound);
}

TEST_F(Arrays, BadArgumentsAreInvalidAndAbortNothing) {
  double cell = 2.5;
  const Box one{{0, 0}, {1, 1}};
  auto tx = run.begin(1);
  for (const std::string& name : {std::string(), std::string(1025, 'n'), std::string("a\0b", 3)})
    EXPECT_THROW(tx.put_box(name, one, {&cell, Type::f64}), Invalid);
  EXPECT_THROW(tx.put_box("T", one, {nullptr, Type::f64}), Invalid);
  EXPECT_THROW(tx.put_box("T", one, {&cell, static_cast<Type>(99)}), Invalid);
  EXPECT_THROW(tx.put_box("T", one, {&cell, Type::f64, {8}}), Invalid);
  EXPECT_THROW(tx.put_box("T", {{0}, {2}}, {&cell, Type::f64, {INT64_MIN}}), Invalid);
  EXPECT_THROW(tx.put_box("T", {{0, 0}, {1LL << 40, 1LL << 40}}, {&cell, Type::f64}), Invalid);
  EXPECT_THROW(cells_within({{0}, {3}}, {{1}, {5}}, &cell, Type::f64, Order::c), Invalid);
  tx.put_box("empty", {{0, 0}, {5, 0}}, {nullptr, Type::f64});
  tx.put_box("T", {{0, 0}, {3, 2}}, {&cell, Type::f64, {0, 0}});
  tx.commit();

  EXPECT_THROW(run.open(1).array("empty"), NotFound);
  const Array array = run.open(1).array("T");
  EXPECT_EQ(array.cell<double>({2, 1}), 2.5);
  EXPECT_EQ(array.cell<double>({2, 2}), std::nullopt);
  EXPECT_THROW(array.cell<float>({0, 0}), Invalid);
  EXPECT_THROW(array.cell<double>({0}), Invalid);
  EXPECT_TRUE(array.read_with_gaps({{0, 0}, {0, 9}}, {nullptr, Type::f64}).empty());
}

TEST_F(Arrays, HistoryFollowsACellThroughChangesOfMesh) {
  for (std::int32_t id = 0; id < 40; ++id) {
    auto tx = run.begin(id, {}, {.step = 10 * id, .allow_empty = true});
    const std::vector<std::int32_t> cells(id + 1, -id);
    if (id != 20) tx.put_box("T", {{0}, {id + 1}}, {cells.data(), Type::i32});
    id == 30 ? tx.abort() : void(tx.commit());
  }
  const std::vector<Sample> history = run.history("T", {5});
  ASSERT_EQ(history.size(), 39);
  for (std::int64_t id = 0; const Sample& sample : history) {
    EXPECT_EQ(sample.version.step, 10 * id);
    EXPECT_EQ(sample.covered, id >= 5 && id != 20);
    EXPECT_EQ(sample.value, sample.covered ? -id : 0);
    id += id == 29 ? 2 : 1;
  }
  EXPECT_EQ(run.history("T", {5}, 7, 9).size(), 3);
  EXPECT_THROW(run.history("T", {5, 5}), Invalid);
  EXPECT_THROW(run.history("t", {5}), NotFound);

  // Whenever a prune overtakes it, a version is either there and right, or left out.
  ASSERT_TRUE(run.persist(39));
  auto pruning = std::async(std::launch::async, [&] { run.prune({.keep_last = 2}); });
  for (std::size_t left = history.size(); left > 2;) {
    const std::vector<Sample> samples = Store::connect().run(run.name()).history("T", {0}, 21);
    for (const Sample& sample : samples)
      EXPECT_EQ(sample.value, -static_cast<double>(sample.version.version));
    left = samples.size();
    if (pruning.valid() && pruning.wait_for(0s) == std::future_status::ready) pruning.get();
  }
}

}  // namespace arrays
