// Random boxes, and the naive ways to treat them, for tests and benchmarks.
#pragma once

#include <random>

#include "format/array/region.hpp"

namespace cairn::format {

using Dice = std::mt19937_64;

/// From `low` to `high`, both included.
inline std::int64_t roll(Dice& dice, std::int64_t low, std::int64_t high) {
  return std::uniform_int_distribution(low, high)(dice);
}

inline Region random_part(Dice& dice, const Region& whole) {
  Region part = whole;
  for (std::size_t axis = 0; axis < whole.dimensions; ++axis) {
    if (roll(dice, 0, 3) == 0) continue;
    part.low[axis] = roll(dice, whole.low[axis], whole.high[axis] - 1);
    part.high[axis] =
        roll(dice, 0, 3) == 0 ? part.low[axis] + 1 : roll(dice, part.low[axis] + 1, whole.high[axis]);
  }
  return part;
}

/// Cuts a random one of the boxes in two, again and again, which leaves very mixed sizes and shapes.
inline std::vector<Region> shatter(Dice& dice, const Region& whole, std::size_t most) {
  std::vector<Region> boxes{whole};
  for (std::size_t tries = 0; tries < 8 * most && boxes.size() < most; ++tries) {
    Region& box = boxes[dice() % boxes.size()];
    const std::size_t axis = dice() % whole.dimensions;
    if (box.count(axis) == 1) continue;
    Region rest = box;
    box.high[axis] = rest.low[axis] = roll(dice, box.low[axis] + 1, box.high[axis] - 1);
    boxes.push_back(rest);
  }
  return boxes;
}

/// Boxes of that size, or smaller at the upper faces.
inline std::vector<Region> tiles(const Region& whole, const Point& size) {
  Region grid{whole.dimensions};
  for (std::size_t axis = 0; axis < size.size(); ++axis)
    grid.high[axis] = (whole.count(axis) - 1) / size[axis] + 1;
  std::vector<Region> boxes;
  for_each_cell(grid, [&](const Region::Corner& tile) {
    Region& box = boxes.emplace_back(whole);
    for (std::size_t axis = 0; axis < size.size(); ++axis) {
      box.low[axis] += tile[axis] * size[axis];
      box.high[axis] = std::min(box.low[axis] + size[axis], whole.high[axis]);
    }
  });
  return boxes;
}

}  // namespace cairn::format
