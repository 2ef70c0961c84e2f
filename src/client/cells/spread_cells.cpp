#include "client/cells/spread_cells.hpp"

#include <algorithm>

#include "base/interrupt.hpp"

namespace cairn::client {
namespace {

// Cells with gaps are picked from a copy of all that lies between them.
constexpr std::int64_t device_window_bytes = 2 * MiB;
// A further copy costs about as much as this many bytes.
constexpr std::int64_t widest_copied_gap = 64 * KiB;

/// Whether no other byte lies between the tile's cells.
bool is_solid(const SpreadCells& cells, const format::Region& tile) {
  const auto step = [&](std::size_t axis) { return std::abs(cells.strides[axis]); };
  for (std::size_t axis = 0; axis < tile.dimensions; ++axis) {
    auto within = static_cast<std::int64_t>(cells.cell_bytes);
    for (std::size_t inner = 0; inner < tile.dimensions; ++inner)
      within += step(inner) < step(axis) ? (tile.count(inner) - 1) * step(inner) : 0;
    if (tile.count(axis) > 1 && step(axis) > within) return false;
  }
  return true;
}

std::byte* place_on_device(const SpreadCells& cells, const format::Region& tile) {
  std::byte* place = cells.data;
  for (std::size_t axis = 0; axis < tile.dimensions; ++axis)
    place += (tile.low[axis] - cells.region.low[axis]) * cells.strides[axis];
  return place;
}

template <class Visit>
void for_each_slab(const format::Region& whole, std::size_t axis, std::int64_t thickness,
                   const Visit& visit) {
  for (format::Region slab = whole; slab.low[axis] < whole.high[axis]; slab.low[axis] = slab.high[axis]) {
    slab.high[axis] = slab.low[axis] + std::min(thickness, whole.high[axis] - slab.low[axis]);
    visit(slab);
  }
}

}  // namespace

SpreadCells SpreadCells::flat(const void* data, std::size_t size) {
  return of_block({static_cast<std::int64_t>(size)}, {data});
}

SpreadCells SpreadCells::of_block(const Point& shape, const Source& cells) {
  SpreadCells block = of_box({Point(shape.size()), shape}, cells);
  block.order = Order::c;
  return block;
}

SpreadCells SpreadCells::of_box(const Box& box, const Source& cells) {
  const format::Region region = format::region_of(box);
  const Strides strides = checked_strides(region, cells.data, cells.type, cells.strides);
  return {region, order_of(region, strides), size_of(cells.type),
          static_cast<std::byte*>(const_cast<void*>(cells.data.get())), strides};
}

std::size_t SpreadCells::bytes() const { return bytes_in(region, cell_bytes).value(); }

std::vector<SpreadCells> SpreadCells::parts(std::size_t limit) const {
  if (bytes() <= limit) return {*this};
  std::size_t slowest = order == Order::c ? 0 : region.dimensions - 1;
  while (region.count(slowest) == 1) order == Order::c ? ++slowest : --slowest;
  const std::size_t thickness = std::max<std::size_t>(1, limit / (bytes() / region.count(slowest)));
  std::vector<SpreadCells> all;
  for_each_slab(region, slowest, static_cast<std::int64_t>(thickness), [&](const format::Region& slab) {
    const SpreadCells cells{slab, order, cell_bytes, place_on_device(*this, slab), strides};
    std::ranges::copy(cells.parts(limit), std::back_inserter(all));
  });
  return all;
}

void SpreadCells::transfer(const DeviceCopy& copy, Direction direction, const format::Region& tile,
                           ByteSpan host) const {
  if (tile.empty()) return;
  check_interrupt();
  std::byte* const place = place_on_device(*this, tile);
  if (const CellMap map(region, order, cell_bytes, tile, place, strides); map.dense()) {
    const ByteSpan same = host.subspan(map.begin(), map.end() - map.begin());
    if (direction == Direction::to_host) return copy(same.data(), place, same.size(), direction);
    return copy(place, same.data(), same.size(), direction);
  }

  auto span = static_cast<std::int64_t>(cell_bytes);
  std::int64_t before = 0;
  std::int64_t step = 1;
  std::size_t outer = 0;
  for (std::size_t axis = 0; axis < tile.dimensions; ++axis) {
    const std::int64_t reach = (tile.count(axis) - 1) * strides[axis];
    span += std::abs(reach);
    before -= std::min<std::int64_t>(reach, 0);
    if (reach != 0 && std::abs(strides[axis]) >= step) step = std::abs(strides[outer = axis]);
  }
  const std::int64_t inner = span - (tile.count(outer) - 1) * step;
  // What lies between the cells is never written, not even back: a kernel may be changing it.
  const bool sparse =
      direction == Direction::to_device ? !is_solid(*this, tile) : step - inner > widest_copied_gap;
  if (sparse || span > device_window_bytes) {
    const std::int64_t thickness =
        sparse ? 1 : 1 + std::max<std::int64_t>(device_window_bytes - inner, 0) / step;
    return for_each_slab(tile, outer, thickness,
                         [&](const format::Region& slab) { transfer(copy, direction, slab, host); });
  }

  const Buffer window = Buffer::allocate(span);
  const CellMap map(region, order, cell_bytes, tile, window.data() + before, strides);
  if (direction == Direction::to_host) {
    copy(window.data(), place - before, window.size(), direction);
    return map.gather(0, host);
  }
  map.scatter(0, host);
  copy(place - before, window.data(), window.size(), direction);
}

std::function<std::size_t(void*, std::size_t)> SpreadCells::source(const DeviceCopy& copy) const {
  // A window's worth stays in the cache. But where the orders differ, each part is spread over all the cells.
  const std::size_t limit = order == order_of(region, strides) ? device_window_bytes : device_stage_bytes;
  return
      [&copy, all = parts(limit), next = std::size_t{0}, stage = Buffer::allocate(std::min(bytes(), limit)),
       rest = ByteSpan()](void* into, std::size_t capacity) mutable {
        if (rest.empty() && next < all.size()) {
          const SpreadCells& part = all[next++];
          rest = stage.span().first(part.bytes());
          part.transfer(copy, Direction::to_host, part.region, rest);
        }
        const std::size_t size = std::min(capacity, rest.size());
        std::copy_n(rest.data(), size, static_cast<std::byte*>(into));
        rest = rest.subspan(size);
        return size;
      };
}

}  // namespace cairn::client
