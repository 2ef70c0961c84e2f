#include "client/cells/cell_map.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "unit/format/boxes.hpp"

namespace cairn::client {
namespace {

using format::Dice;
using format::Region;
using format::roll;

/// Room for a region's cells with the axes in any order, some reversed, some spread, and some padded.
struct Memory {
  Memory(Dice& dice, const Region& region, std::int64_t cell_bytes) {
    std::vector<std::size_t> axes(region.dimensions);
    std::iota(axes.begin(), axes.end(), 0);
    if (roll(dice, 0, 1) == 0) std::ranges::reverse(axes);
    const bool wild = roll(dice, 0, 1) == 0;
    if (wild) std::ranges::shuffle(axes, dice);
    std::int64_t stride = cell_bytes * (wild ? roll(dice, 1, 2) : 1);
    for (const std::size_t axis : axes) {
      strides[axis] = wild && roll(dice, 0, 2) == 0 ? -stride : stride;
      if (strides[axis] < 0) start += (region.count(axis) - 1) * stride;
      stride *= region.count(axis) + (roll(dice, 0, 3) == 0 ? 2 : 0);
    }
    bytes.resize(stride);
  }

  Strides strides{};
  std::int64_t start = 0;
  std::vector<std::byte> bytes;
};

TEST(CellMap, CopiesExactlyThePartHoweverTheBoxIsCut) {
  Dice dice(1);
  for (int round = 0; round < 3000; ++round) {
    const std::size_t dimensions = roll(dice, 1, round % 8 + 1);
    const Region box = random_part(
        dice,
        format::region_of({Point(dimensions, -2), Point(dimensions, 2 + 18 / (dimensions * dimensions))}));
    const Region part = random_part(dice, box);
    const Order order = roll(dice, 0, 1) == 0 ? Order::c : Order::fortran;
    const std::int64_t width = 1 << roll(dice, 0, 3);
    Memory memory(dice, part, width);
    const CellMap map(box, order, width, part, &memory.bytes[memory.start], memory.strides);

    std::map<std::uint64_t, std::int64_t> places;  // For each stored byte of the part, that in memory.
    const Point steps = strides_of(
        box_of(box).count,
        std::array{Type::u8, Type::u16, Type::u32, Type::u64}[std::countr_zero<unsigned>(width)], order);
    for_each_cell(part, [&](const Region::Corner& cell) {
      std::int64_t offset = 0;
      std::int64_t place = memory.start;
      for (std::size_t axis = 0; axis < dimensions; ++axis) {
        offset += (cell[axis] - box.low[axis]) * steps[axis];
        place += (cell[axis] - part.low[axis]) * memory.strides[axis];
      }
      for (int byte = 0; byte < width; ++byte) places[offset + byte] = place + byte;
    });
    std::vector<std::byte> stored(*bytes_in(box, width));
    std::ranges::generate(stored, [&] { return static_cast<std::byte>(roll(dice, 1, 255)); });
    std::vector<std::byte> scattered = memory.bytes;
    std::vector<std::byte> gathered(stored.size());
    for (const auto& [offset, place] : places) scattered[place] = gathered[offset] = stored[offset];

    ASSERT_EQ(map.begin(), places.begin()->first);
    ASSERT_EQ(map.end(), places.rbegin()->first + 1);
    const bool dense = std::ranges::all_of(places, [&](const auto& pair) {
      return pair.first - map.begin() == static_cast<std::uint64_t>(pair.second - memory.start);
    });
    ASSERT_TRUE(!map.dense() || (dense && places.size() == map.end() - map.begin()));
    ASSERT_TRUE(map.dense() || !dense || part != box);
    std::vector<std::byte> again(stored.size());
    for (std::size_t at = 0, size = 0; at < stored.size(); at += size) {
      size = width * roll(dice, 1, (stored.size() - at) / width);
      const auto next = places.lower_bound(at);
      ASSERT_EQ(map.next(at), next == places.end() ? map.end() : next->first);
      map.scatter(at, std::span(stored).subspan(at, size));
      map.gather(at, std::span(again).subspan(at, size));
    }
    ASSERT_EQ(memory.bytes, scattered) << describe(box) << describe(part);
    ASSERT_EQ(again, gathered) << describe(box) << describe(part);
  }
}

}  // namespace
}  // namespace cairn::client
