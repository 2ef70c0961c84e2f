// The tree of bounds, and counts of what three other ways of finding boxes would have to hold or look up.
#include <fmt/core.h>

#include <queue>
#include <set>

#include "commands.hpp"
#include "unit/format/array_index.hpp"

namespace cairn::bench {
namespace {

using namespace format;

int level_of(std::int64_t count) { return std::bit_width<std::uint64_t>(count - 1); }

/// With each box listed in the dyadic cubes of its longest side that it meets: the most boxes in one cube.
std::size_t fullest_cube(const std::vector<Region>& boxes) {
  std::map<std::array<std::int64_t, 4>, std::size_t> lists;
  std::size_t most = 0;
  for (Region box : boxes) {
    const int level = level_of(std::max({box.count(0), box.count(1), box.count(2)}));
    for (int axis = 0; axis < 3; ++axis)
      box.low[axis] >>= level, box.high[axis] = ((box.high[axis] - 1) >> level) + 1;
    for_each_cell(box, [&](const auto& at) { most = std::max(most, ++lists[{level, at[0], at[1], at[2]}]); });
  }
  return most;
}

/// With a grid for each rounded shape: how many grids a reader must ask.
std::size_t shapes(const std::vector<Region>& boxes) {
  std::set<std::array<int, 3>> kinds;
  for (const Region& box : boxes)
    kinds.insert({level_of(box.count(0)), level_of(box.count(1)), level_of(box.count(2))});
  return kinds.size();
}

/// With a sweep in Morton order: the most boxes whose first cell has passed but whose last has not.
std::size_t widest_sweep(const std::vector<Region>& boxes) {
  std::vector<std::pair<std::string, std::string>> spans;
  for (const Region& box : boxes) {
    Region first = box;
    Region last = box;
    for (int axis = 0; axis < 3; ++axis)
      first.high[axis] = box.low[axis] + 1, last.low[axis] = box.high[axis] - 1;
    spans.emplace_back(box_code(first), box_code(last));
  }
  std::ranges::sort(spans);
  std::priority_queue<std::string, std::vector<std::string>, std::greater<>> open;
  std::size_t most = 0;
  for (const auto& [first, last] : spans) {
    while (!open.empty() && open.top() < first) open.pop();
    open.push(last);
    most = std::max(most, open.size());
  }
  return most;
}

void measure(const char* name, const std::vector<Region>& boxes, std::size_t ranges, Dice& dice) {
  Entries entries;
  for (const Region& box : boxes) entries.push_back(box_entry("field", box));
  std::ranges::sort(entries);
  std::optional<ArrayIndex> index;
  const double building = seconds_for([&] { index.emplace(std::move(entries), ranges); });
  const double checking = seconds_for([&] { index->check(); });

  // Each search gets a reader with no page yet.
  constexpr int searches = 1000;
  std::size_t all_pages = 0;
  std::size_t most_pages = 0;
  for (int i = 0; i < searches; ++i) {
    const Region& box = boxes[dice() % boxes.size()];
    Region cell = box;
    for (int axis = 0; axis < 3; ++axis)
      cell.high[axis] = (cell.low[axis] = roll(dice, box.low[axis], box.high[axis] - 1)) + 1;
    std::set<FrameRef> pages;
    index->reader.emplace(index->root, [&, source = index->memory.source()](const FrameRef& place) {
      pages.insert(place);
      return source(place);
    });
    require(index->search("field", cell) == std::vector{box}, "a cell's box is found");
    all_pages += pages.size();
    most_pages = std::max(most_pages, pages.size());
  }
  const double micro = 1e6 / static_cast<double>(boxes.size());
  fmt::print("{:10} {:9} {:9.2f} {:9.2f} {:7} {:7.1f} {:5} {:9} {:7} {:9}\n", name, boxes.size(),
             building * micro, checking * micro, index->memory.pages.size(),
             static_cast<double>(all_pages) / searches, most_pages, fullest_cube(boxes), shapes(boxes),
             widest_sweep(boxes));
}

}  // namespace

void measure_tree(std::size_t boxes, std::size_t ranges) {
  Dice dice(random_u64());
  const auto across = std::llround(std::cbrt(boxes));
  const auto square = std::llround(std::sqrt(boxes));
  fmt::print("{:10} {:>9} {:>9} {:>9} {:>7} {:>7} {:>5} {:>9} {:>7} {:>9}\n", "kind", "boxes", "build us",
             "check us", "pages", "a cell", "most", "in a cube", "shapes", "in sweep");
  measure("aligned", tiles(cube(32 * across), {32, 32, 32}), ranges, dice);
  measure("unaligned", tiles(cube(25 * across), {25, 25, 25}), ranges, dice);
  measure("pencils", tiles(cube(4 * square), {4, 4, 4 * square}), ranges, dice);
  measure("slabs",
          tiles(cube(boxes), {1, static_cast<std::int64_t>(boxes), static_cast<std::int64_t>(boxes)}), ranges,
          dice);
  std::vector<Region> mixed;
  for (const Region& tile : tiles(cube(32 * across), {128, 128, 128})) {
    const auto side = [&] { return 128 >> roll(dice, 0, 3); };
    std::ranges::copy(tiles(tile, {side(), side(), side()}), std::back_inserter(mixed));
  }
  measure("mixed", mixed, ranges, dice);
  measure("shattered", shatter(dice, cube(1 << 20), boxes), ranges, dice);
}

}  // namespace cairn::bench
