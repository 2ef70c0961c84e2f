// Puts from, and reads into, memory that only a copy function can reach.
#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <span>
#include <thread>

#include "api.hpp"
#include "installed/c/device.h"

namespace {

using cairn::Direction;
using cairn::Point;

class Device : public Api {
 protected:
  std::span<std::uint64_t> inside(std::size_t count) const {
    return {static_cast<std::uint64_t*>(device_inside(words)), count};
  }
  Words held(std::size_t count) const { return {inside(count).begin(), inside(count).end()}; }
  void hold(const Words& values) const { std::ranges::copy(values, inside(values.size()).begin()); }

  std::uint64_t* const words = reinterpret_cast<std::uint64_t*>(device_allocate());
  const std::thread::id caller = std::this_thread::get_id();
  std::size_t copies = 0;
  std::size_t largest = 0;
  std::size_t fails_at = 0;
  const cairn::DeviceCopy copy = [this](void* to, const void* from, std::size_t size, Direction direction) {
    EXPECT_EQ(std::this_thread::get_id(), caller);
    if (++copies == fails_at) throw std::range_error("the GPU fell off the bus");
    largest = std::max(largest, size);
    device_memcpy(to, from, size, direction == Direction::to_device);
  };
};

TEST_F(Device, BlocksPassInPiecesOnTheCallersThreadBeforeThePutReturns) {
  const auto threaded = cairn::Store::connect({.memory_bytes = 128 * MiB, .threads = 4}).run(run_name());
  const Words values = noise(0, 5 * MiB + 3);
  hold(values);
  auto tx = threaded.begin(1);
  tx.set_device(copy);
  tx.put("large", words, values.size() * 8);
  tx.put_borrowed("lent", words + 1, 2 * MiB);
  tx.put("small", std::span(words, 3));
  tx.put("empty", words, 0);
  tx.set_device({});
  tx.put("host", Words{7});
  const std::size_t by_puts = copies;
  hold(Words(values.size()));
  EXPECT_EQ(tx.commit_async().wait().bytes, values.size() * 8 + 2 * MiB + 32);
  EXPECT_EQ(copies, by_puts);

  const cairn::Version version = threaded.open(1);
  EXPECT_EQ(read_words(version, "lent"), noise(1, MiB / 4));
  EXPECT_EQ(read_words(version, "small"), noise(0, 3));
  EXPECT_EQ(version.on_device(copy).get("host"), version.get("host"));
  version.on_device(copy).get_many(
      {{"small", 0, words, 24}, {"empty"}, {"large", 24, words + 3, values.size() * 8 - 24}});
  EXPECT_EQ(held(values.size()), values);
  EXPECT_LE(largest, 16 * MiB);
}

TEST_F(Device, AnyStridesGiveWhatTheyGiveOnTheHost) {
  constexpr std::size_t room = 3 * MiB;
  struct View {
    Point count, strides;
    std::int64_t first = 0;
  };
  std::vector<View> views{{{130, 130, 130}, {8, 8 * 132, 8 * 132 * 132}},
                          {{3, 5, 9}, {8 * MiB, 800'000, 16}}};
  for (std::mt19937 random(1); views.size() < 12;) {
    View& view = views.emplace_back(View{Point(4), Point(4)});
    std::array axes{0, 1, 2, 3};
    std::ranges::shuffle(axes, random);
    for (std::int64_t step = 1 + random() % 2; const int axis : axes) {
      const std::int64_t count = view.count[axis] = 1 + random() % 32;
      const bool backwards = random() % 3 == 0;
      view.strides[axis] = 8 * (backwards ? -step : step);
      if (backwards) view.first += (count - 1) * step;
      step *= count + random() % 3;
    }
  }
  Words host = noise(0, room);
  hold(host);
  auto tx = run.begin(1);
  tx.set_device(copy);
  for (std::size_t i = 0; i < views.size(); ++i) {
    const auto& [count, strides, first] = views[i];
    tx.put_box(std::to_string(i), {Point(count.size(), -3), count},
               {words + first, cairn::Type::u64, strides});
    tx.put_cells(std::to_string(i), count, {words + first, cairn::Type::u64, strides});
  }
  tx.commit();

  const cairn::Version version = run.open(1);
  for (std::size_t i = 0; i < 2 * views.size(); ++i) {
    const auto& [count, strides, first] = views[i / 2];
    const auto read = [&](const cairn::Version& from, std::uint64_t* memory) {
      const cairn::Target into{memory + first, cairn::Type::u64, strides};
      const std::string name = std::to_string(i / 2);
      i % 2 == 0 ? from.array(name).read({Point(count.size(), -3), count}, into)
                 : from.get_blocks({{name, count, into, cairn::BlockRequest::Match::size}});
    };
    std::iota(host.begin(), host.end(), 0);
    hold(host);
    read(version, host.data());
    read(version.on_device(copy), words);
    ASSERT_TRUE(std::ranges::equal(inside(room), host)) << i;
    std::int64_t right = 0;
    for (std::size_t at = 0; at < room; ++at) right += host[at] == noise(at);
    ASSERT_EQ(right, std::reduce(count.begin(), count.end(), std::int64_t{1}, std::multiplies())) << i;
  }
}

TEST_F(Device, ABoxWithGhostCellsTakesOneCopyAndItsGapsAreLeftAlone) {
  const cairn::Box all{{0, 0, 0}, {36, 36, 36}};
  const cairn::Box box{{2, 2, 2}, {32, 32, 32}};
  constexpr std::size_t cells = 36 * 36 * 36;
  hold(Words(cells, 1));
  auto tx = run.begin(1);
  tx.set_device(copy);
  tx.put_box("u", box, cells_within(box, all, &std::as_const(*words), cairn::Type::u64, cairn::Order::c));
  tx.commit();
  EXPECT_EQ(copies, 1);

  hold(Words(cells, 2));
  const cairn::Array array = run.open(1).on_device(copy).array("u");
  EXPECT_FALSE(array.read_with_gaps(all, {words, cairn::Type::u64}).empty());
  EXPECT_EQ(std::ranges::count(inside(cells), 1), 32 * 32 * 32);
  EXPECT_EQ(std::ranges::count(inside(cells), 2), cells - 32 * 32 * 32);
  EXPECT_THROW(array.read(all, {words, cairn::Type::u64}), cairn::NotFound);
  EXPECT_EQ(array.cell<std::uint64_t>({2, 2, 2}), 1);
}

TEST_F(Device, AReadWritesNoByteButThoseOfTheCellsThatItFinds) {
  const cairn::Box all{{0, 0}, {6, 6}};
  const cairn::Box box{{1, 1}, {4, 4}};
  const Words ones(16, 1);
  auto tx = run.begin(1);
  tx.put_box("u", box, {ones.data(), cairn::Type::u64});
  tx.commit();
  std::size_t written = 0;
  const auto counting = [&](void* to, const void* from, std::size_t size, Direction direction) {
    if (direction == Direction::to_device) written += size;
    copy(to, from, size, direction);
  };
  const cairn::Array array = run.open(1).on_device(counting).array("u");
  array.read(box, cells_within(box, all, words, cairn::Type::u64, cairn::Order::c));
  EXPECT_EQ(std::exchange(written, 0), 8 * ones.size());
  hold(Words(36, 2));
  array.read_many_with_gaps(
      {{{{4, 4}, {1, 1}}, {words, cairn::Type::u64}}, {all, {words, cairn::Type::u64}}});
  EXPECT_EQ(written, 8 * (1 + ones.size()));
  EXPECT_EQ(held(2), (Words{1, 2}));
}

TEST_F(Device, ThreadsMayFillCellsThatAlternate) {
  constexpr std::int64_t count = 1000;
  auto tx = run.begin(1);
  tx.put("ones", Words(count, 1));
  tx.commit();
  const auto version = run.open(1).on_device([](void* to, const void* from, std::size_t size, Direction way) {
    device_memcpy(to, from, size, way == Direction::to_device);
    std::this_thread::sleep_for(20ms);
  });
  std::vector<std::jthread> threads;
  for (const int lane : {0, 1, 2, 3})
    threads.emplace_back(
        [&, lane] { version.get_blocks({{"ones", {count}, {words + lane, cairn::Type::u64, {32}}}}); });
  threads.clear();
  EXPECT_EQ(held(4 * count), Words(4 * count, 1));
}

TEST_F(Device, ACopyThatFailsOrPutsAbortsTheVersion) {
  auto tx = run.begin(1);
  tx.set_device(copy);
  fails_at = 3;
  EXPECT_THROW(tx.put("a", words, 8 * MiB), std::range_error);
  EXPECT_THAT([&] { tx.commit(); },
              testing::ThrowsMessage<cairn::Aborted>(testing::HasSubstr("off the bus")));

  tx = run.begin(2);
  tx.set_device([&](void*, const void*, std::size_t, Direction) { tx.commit_async(); });
  EXPECT_THROW(tx.put_box("u", {{0}, {4}}, {words, cairn::Type::u64}), cairn::Invalid);
  EXPECT_THROW(tx.commit(), cairn::Aborted);
  EXPECT_FALSE(run.newest());
}

TEST_F(Device, ReadsAreCheckedAsOnTheHost) {
  auto tx = run.begin(1);
  tx.put("a", Words{1, ~std::uint64_t{0}});
  tx.commit();
  const cairn::Version version = run.open(1).on_device(copy);
  EXPECT_THROW(version.get("b", 0, words, 8), cairn::NotFound);
  EXPECT_THROW(version.get("a", 8, words, 16), cairn::Invalid);
  EXPECT_THROW(version.get("a", 0, nullptr, 8), cairn::Invalid);
  EXPECT_THROW(version.get("a", 0, reinterpret_cast<double*>(words), 8), cairn::Invalid);
  EXPECT_THROW(version.get("a", 0, reinterpret_cast<std::int64_t*>(words), 16), cairn::Invalid);
  EXPECT_THROW(version.get_blocks({{"a", {1, 2}, {words, cairn::Type::u64}}}), cairn::Invalid);
  EXPECT_EQ(copies, 0);
  fails_at = 1;
  EXPECT_THROW(version.get("a", 0, words, 8), std::range_error);
}

}  // namespace
