#include "format/array/region.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/result.hpp"

namespace cairn::format {
namespace {

struct Cut {
  std::size_t axis = 0;
  std::int64_t at = 0;
};

/// The median of the parts' faces inside `whole`, on the axis where that passes through the fewest parts.
Cut choose_cut(const Region& whole, const std::vector<Region>& parts) {
  Cut best;
  std::size_t least_work = SIZE_MAX;
  std::vector<std::int64_t> faces;
  for (std::size_t axis = 0; axis < whole.dimensions; ++axis) {
    faces.clear();
    for (const Region& part : parts) {
      if (part.low[axis] > whole.low[axis]) faces.push_back(part.low[axis]);
      if (part.high[axis] < whole.high[axis]) faces.push_back(part.high[axis]);
    }
    if (faces.empty()) continue;
    const auto median = faces.begin() + faces.size() / 2;
    std::ranges::nth_element(faces, median);
    const std::size_t work =
        std::max(std::ranges::count_if(parts, [&](const Region& part) { return part.low[axis] < *median; }),
                 std::ranges::count_if(parts, [&](const Region& part) { return part.high[axis] > *median; }));
    if (work < least_work) least_work = work, best = {axis, *median};
  }
  return best;
}

void add_uncovered(const Region& whole, std::vector<Region> parts, std::vector<Region>& gaps) {
  if (parts.empty()) return gaps.push_back(whole);
  std::uint64_t covered = 0;
  for (const Region& part : parts) covered += *bytes_in(part, 1);
  if (covered >= *bytes_in(whole, 1)) return;

  const Cut cut = choose_cut(whole, parts);
  std::array<Region, 2> sides{whole, whole};
  sides[0].high[cut.axis] = sides[1].low[cut.axis] = cut.at;
  std::array<std::vector<Region>, 2> shares;
  for (const Region& part : std::exchange(parts, {})) {
    for (const std::size_t side : {0, 1}) {
      if (part.meets(sides[side])) shares[side].push_back(intersection(part, sides[side]));
    }
  }
  for (const std::size_t side : {0, 1}) add_uncovered(sides[side], std::move(shares[side]), gaps);
}

}  // namespace

bool Region::empty() const {
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    if (count(axis) == 0) return true;
  }
  return false;
}

bool Region::holds(const Region& inner) const {
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    if (inner.low[axis] < low[axis] || inner.high[axis] > high[axis]) return false;
  }
  return dimensions == inner.dimensions;
}

void Region::extend(const Region& other) {
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    low[axis] = std::min(low[axis], other.low[axis]);
    high[axis] = std::max(high[axis], other.high[axis]);
  }
}

Region region_of(const Box& box) {
  Region region{box.start.size()};
  if (box.count.size() != region.dimensions)
    fail(Errc::invalid, "a box's start {} and count {} differ in dimensions", box.start, box.count);
  if (region.dimensions == 0 || region.dimensions > limits::dimensions)
    fail(Errc::invalid, "a box has {} dimensions; it must have 1 to {}", region.dimensions,
         limits::dimensions);
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
    const std::int64_t start = box.start[axis];
    if (box.count[axis] < 0) fail(Errc::invalid, "a box's count {} has a negative number", box.count);
    if (start <= -coordinate_limit || start >= coordinate_limit ||
        box.count[axis] >= coordinate_limit - start) {
      fail(Errc::invalid, "the box with start {} and count {} does not lie between -2^62 and 2^62", box.start,
           box.count);
    }
    region.low[axis] = start;
    region.high[axis] = start + box.count[axis];
  }
  return region;
}

Box box_of(const Region& region) {
  Box box{Point(region.dimensions), Point(region.dimensions)};
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
    box.start[axis] = region.low[axis];
    box.count[axis] = region.count(axis);
  }
  return box;
}

std::string describe(const Region& region) {
  std::string text = "[";
  for (std::size_t axis = 0; axis < region.dimensions; ++axis)
    text += fmt::format("{}{}:{}", axis > 0 ? ", " : "", region.low[axis], region.high[axis]);
  return text + "]";
}

std::optional<std::uint64_t> bytes_in(const Region& region, std::size_t cell_bytes) {
  if (region.empty()) return 0;
  auto bytes = static_cast<std::int64_t>(cell_bytes);
  for (std::size_t axis = 0; axis < region.dimensions; ++axis) {
    if (__builtin_mul_overflow(bytes, region.count(axis), &bytes)) return std::nullopt;
  }
  return bytes;
}

Region intersection(const Region& one, const Region& other) {
  Region both{one.dimensions};
  for (std::size_t axis = 0; axis < one.dimensions; ++axis) {
    both.low[axis] = std::max(one.low[axis], other.low[axis]);
    both.high[axis] = std::min(one.high[axis], other.high[axis]);
  }
  return both;
}

std::vector<Region> uncovered(const Region& whole, std::vector<Region> parts) {
  std::vector<Region> gaps;
  if (!whole.empty()) add_uncovered(whole, std::move(parts), gaps);
  return gaps;
}

}  // namespace cairn::format
