// Boxes of cells as the library computes with them.
#pragma once

#include <cairn/array.hpp>

#include <array>
#include <span>
#include <utility>

#include "base/limits.hpp"

namespace cairn::format {

/// Every coordinate is nearer to zero than this, so that differences cannot overflow.
constexpr std::int64_t coordinate_limit = std::int64_t{1} << 62;

/// The cells from `low` up to, but without, `high`. Functions of two regions need equal dimensions.
struct Region {
  using Corner = std::array<std::int64_t, limits::dimensions>;

  std::size_t dimensions = 0;
  Corner low{};
  Corner high{};

  std::int64_t count(std::size_t axis) const { return high[axis] - low[axis]; }
  bool empty() const;
  /// Neither may be empty.
  bool meets(const Region& other) const {
    // The sign is set if they are apart on some axis. This spares a branch for each, which is hard to
    // predict.
    std::int64_t apart = 0;
    for (std::size_t axis = 0; axis < dimensions; ++axis)
      apart |= (other.high[axis] - 1 - low[axis]) | (high[axis] - 1 - other.low[axis]);
    return apart >= 0;
  }
  bool holds(const Region& inner) const;
  /// Grows just enough to hold the other too.
  void extend(const Region& other);
  bool operator==(const Region&) const = default;
};

/// Throws Invalid unless the box has 1 to 8 dimensions, no negative count, and coordinates within the limit.
Region region_of(const Box& box);
Box box_of(const Region& region);
/// Such as "[0:64, -8:8]".
std::string describe(const Region& region);

/// Empty if the cells, at `cell_bytes` each, would have 2^63 bytes or more.
std::optional<std::uint64_t> bytes_in(const Region& region, std::size_t cell_bytes);
/// They must meet.
Region intersection(const Region& one, const Region& other);

/// Visits each cell's Corner, in C order.
template <class Visit>
void for_each_cell(const Region& region, const Visit& visit) {
  if (region.empty()) return;
  for (Region::Corner cell = region.low;;) {
    visit(std::as_const(cell));
    std::size_t axis = region.dimensions;
    for (; axis > 0 && ++cell[axis - 1] == region.high[axis - 1]; --axis)
      cell[axis - 1] = region.low[axis - 1];
    if (axis == 0) return;
  }
}

/// The cells of `whole` that are in none of `parts`, as disjoint regions. The parts are disjoint, not empty
/// and inside the whole, which has fewer than 2^63 cells.
std::vector<Region> uncovered(const Region& whole, std::vector<Region> parts);

}  // namespace cairn::format
