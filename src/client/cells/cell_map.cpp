#include "client/cells/cell_map.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "base/result.hpp"
#include "client/cells/expectation.hpp"

namespace cairn::client {
namespace {

/// Where rows of cells lie: the first cell, the bytes to the next in its row, and those to the next row.
template <class Byte>
struct Sheet {
  Byte* first;
  std::int64_t cell_stride, row_stride;
};

template <std::size_t cell_bytes>
void copy_cells(Sheet<const std::byte> from, Sheet<std::byte> to, std::int64_t rows, std::int64_t cells) {
  // A few rows at a time, so that a transposing copy uses whole cache lines on both sides.
  constexpr std::int64_t band = 64 / cell_bytes;
  for (std::int64_t top = 0; top < rows; top += band) {
    const std::int64_t bottom = std::min(rows, top + band);
    for (std::int64_t cell = 0; cell < cells; ++cell) {
      for (std::int64_t row = top; row < bottom; ++row) {
        std::memcpy(to.first + row * to.row_stride + cell * to.cell_stride,
                    from.first + row * from.row_stride + cell * from.cell_stride, cell_bytes);
      }
    }
  }
}

void copy_sheet(Sheet<const std::byte> from, Sheet<std::byte> to, std::int64_t rows, std::int64_t cells,
                std::int64_t cell_bytes) {
  if (from.cell_stride == cell_bytes && to.cell_stride == cell_bytes) {
    for (std::int64_t row = 0; row < rows; ++row)
      std::memcpy(to.first + row * to.row_stride, from.first + row * from.row_stride, cells * cell_bytes);
    return;
  }
  constexpr std::array by_width{copy_cells<1>, copy_cells<2>, copy_cells<4>, copy_cells<8>, copy_cells<16>};
  by_width[std::countr_zero<std::uint64_t>(cell_bytes)](from, to, rows, cells);
}

}  // namespace

Strides checked_strides(const format::Region& region, Pointer<const void> data, Type type,
                        const Point& strides) {
  if (!is_known(type)) fail(Errc::invalid, "the cells of {} have an unknown type", describe(region));
  check_cell_type(data, type);
  if (!strides.empty() && strides.size() != region.dimensions)
    fail(Errc::invalid, "the box {} and its strides {} differ in dimensions", describe(region), strides);
  if (!bytes_in(region, size_of(type)))
    fail(Errc::invalid, "the box {} has too many cells to be in memory", describe(region));
  Strides checked{};
  if (region.empty()) return checked;
  if (data == nullptr)
    fail(Errc::invalid, "the place of the cells of {} is a null pointer", describe(region));
  auto dense = static_cast<std::int64_t>(size_of(type));
  // No address has more bits than this, and eight such distances cannot overflow.
  constexpr std::int64_t widest = std::int64_t{1} << 57;
  for (std::size_t axis = region.dimensions; axis-- > 0; dense *= region.count(axis)) {
    if (region.count(axis) == 1) continue;
    checked[axis] = strides.empty() ? dense : strides[axis];
    if (const std::int64_t most = widest / region.count(axis); checked[axis] > most || checked[axis] < -most)
      fail(Errc::invalid, "the cells of {} would be spread wider than any memory", describe(region));
  }
  return checked;
}

Order order_of(const format::Region& region, const Strides& strides) {
  std::size_t first = 0;
  std::size_t last = region.dimensions - 1;
  while (first < last && region.count(first) == 1) ++first;
  while (first < last && region.count(last) == 1) --last;
  return std::abs(strides[first]) < std::abs(strides[last]) ? Order::fortran : Order::c;
}

CellMap::CellMap(const format::Region& box, Order order, std::size_t cell_bytes, const format::Region& part,
                 std::byte* memory, const Strides& strides)
    : cell_bytes_(cell_bytes), memory_(memory), end_(cell_bytes) {
  std::uint64_t step = cell_bytes;
  for (std::size_t place = 0; place < box.dimensions; ++place) {
    const std::size_t dimension = order == Order::fortran ? place : box.dimensions - 1 - place;
    const Axis axis{static_cast<std::uint64_t>(box.count(dimension)),
                    static_cast<std::uint64_t>(part.low[dimension] - box.low[dimension]),
                    static_cast<std::uint64_t>(part.high[dimension] - box.low[dimension]), step,
                    strides[dimension]};
    begin_ += axis.from * step;
    end_ += (axis.to - 1) * step;
    step *= axis.count;
    if (axis.count == 1) continue;
    Axis* const faster = axes_.empty() ? nullptr : &axes_.back();
    const bool joins = faster != nullptr && faster->to - faster->from == faster->count &&
                       (axis.to - axis.from == 1 ||
                        axis.stride == faster->stride * static_cast<std::int64_t>(faster->count));
    if (joins) {
      *faster = {axis.count * faster->count, axis.from * faster->count, axis.to * faster->count, faster->step,
                 faster->stride};
    } else {
      axes_.push_back(axis);
    }
  }
  while (axes_.size() < 2) axes_.push_back({1, 0, 1, step, 0});
  std::ranges::reverse(axes_);
}

bool CellMap::dense() const {
  const Axis& row = axes_.back();
  return (row.to - row.from == 1 || row.stride == static_cast<std::int64_t>(cell_bytes_)) &&
         std::all_of(axes_.begin(), axes_.end() - 1,
                     [](const Axis& axis) { return axis.to - axis.from == 1; });
}

bool CellMap::advance(Index& index, std::size_t axes) const {
  while (axes > 0 && index[axes - 1] + 1 == axes_[axes - 1].to) --axes;
  if (axes == 0) return false;
  ++index[axes - 1];
  for (; axes < axes_.size(); ++axes) index[axes] = axes_[axes].from;
  return true;
}

bool CellMap::seek(std::uint64_t offset, Index& index) const {
  bool before = false;
  for (std::size_t i = 0; i < axes_.size(); ++i) {
    const Axis& axis = axes_[i];
    const std::uint64_t at = offset < axis.step ? 0 : offset / axis.step;
    offset -= at * axis.step;
    before = before || at < axis.from;
    if (!before && at >= axis.to) return advance(index, i);
    index[i] = before ? axis.from : at;
  }
  return true;
}

std::uint64_t CellMap::offset_of(const Index& index) const {
  std::uint64_t offset = 0;
  for (std::size_t i = 0; i < axes_.size(); ++i) offset += index[i] * axes_[i].step;
  return offset;
}

std::uint64_t CellMap::next(std::uint64_t offset) const {
  Index index{};
  return offset < end_ && seek(offset, index) ? offset_of(index) : end_;
}

// Calls `copy` with a place in the stored bytes, the place in memory, and counts of rows and of their cells.
template <class Copy>
void CellMap::for_each_sheet(std::uint64_t offset, std::size_t size, const Copy& copy) const {
  if (offset % cell_bytes_ != 0 || size % cell_bytes_ != 0) fail(Errc::corrupt, "a frame ends inside a cell");
  const std::size_t along = axes_.size() - 1;
  const Axis& row = axes_[along];
  const Axis& column = axes_[along - 1];
  Index index{};
  for (bool found = seek(offset, index); found; found = advance(index, along)) {
    const std::uint64_t at = offset_of(index) - offset;
    if (at >= size) return;
    std::int64_t place = 0;
    for (std::size_t i = 0; i <= along; ++i)
      place += static_cast<std::int64_t>(index[i] - axes_[i].from) * axes_[i].stride;
    const std::uint64_t cells = std::min(row.to - index[along], (size - at) / cell_bytes_);
    const std::uint64_t rows =
        cells < row.to - row.from
            ? 1
            : std::min(column.to - index[along - 1], (size - at - cells * cell_bytes_) / column.step + 1);
    copy(at, memory_ + place, rows, cells);
    index[along - 1] += rows - 1;
  }
}

void CellMap::gather(std::uint64_t offset, ByteSpan stored) const {
  const Axis& column = axes_[axes_.size() - 2];
  const auto width = static_cast<std::int64_t>(cell_bytes_);
  for_each_sheet(offset, stored.size(), [&](std::size_t at, std::byte* place, auto rows, auto cells) {
    copy_sheet({place, axes_.back().stride, column.stride},
               {&stored[at], width, static_cast<std::int64_t>(column.step)}, rows, cells, width);
  });
}

void CellMap::scatter(std::uint64_t offset, ByteView stored) const {
  const Axis& column = axes_[axes_.size() - 2];
  const auto width = static_cast<std::int64_t>(cell_bytes_);
  for_each_sheet(offset, stored.size(), [&](std::size_t at, std::byte* place, auto rows, auto cells) {
    copy_sheet({&stored[at], width, static_cast<std::int64_t>(column.step)},
               {place, axes_.back().stride, column.stride}, rows, cells, width);
  });
}

void CellMap::visit_rows(std::uint64_t offset, std::uint32_t size,
                         const std::function<void(const Rows&)>& visit) const {
  const std::uint64_t step = axes_[axes_.size() - 2].step;
  for_each_sheet(offset, size, [&](std::uint32_t at, std::byte*, std::uint32_t count, std::size_t cells) {
    visit({at, static_cast<std::uint32_t>(cells * cell_bytes_),
           static_cast<std::uint32_t>(count > 1 ? step : 0), count});
  });
}

const std::byte* CellMap::scatter_rows(std::uint64_t offset, std::uint32_t size,
                                       const std::byte* rows) const {
  const Axis& column = axes_[axes_.size() - 2];
  const auto width = static_cast<std::int64_t>(cell_bytes_);
  for_each_sheet(offset, size, [&](std::size_t, std::byte* place, std::int64_t count, std::int64_t cells) {
    copy_sheet({rows, width, cells * width}, {place, axes_.back().stride, column.stride}, count, cells,
               width);
    rows += count * cells * width;
  });
  return rows;
}

CellMap whole_in_c_order(const Point& shape, const Target& cells) {
  const format::Region all = format::region_of({Point(shape.size()), shape});
  return {all,
          Order::c,
          size_of(cells.type),
          all,
          static_cast<std::byte*>(cells.data),
          checked_strides(all, cells.data, cells.type, cells.strides)};
}

std::function<std::size_t(void*, std::size_t)> source_in_c_order(const Point& shape, const Target& cells) {
  return [map = whole_in_c_order(shape, cells), done = std::uint64_t{0}](void* into,
                                                                         std::size_t capacity) mutable {
    const std::size_t size = std::min(capacity, map.end() - done);
    if (size > 0) map.gather(std::exchange(done, done + size), {static_cast<std::byte*>(into), size});
    return size;
  };
}

}  // namespace cairn::client
