// Copies between a box as it is stored, dense and in C or Fortran order, and cells in a caller's memory.
#pragma once

#include <boost/container/small_vector.hpp>

#include <functional>

#include "base/buffer.hpp"
#include "format/array/region.hpp"

namespace cairn::client {

using Strides = format::Region::Corner;

/// The caller's strides, or the dense ones if it gave none. Throws Invalid if the cells cannot be in memory.
Strides checked_strides(const format::Region& region, Pointer<const void> data, Type type,
                        const Point& strides);
/// The order in which cells with those strides are copied with the least jumping about.
Order order_of(const format::Region& region, const Strides& strides);

/// Pairs a part of a stored box with memory. Offsets are bytes of the stored box, and fall between cells.
class CellMap {
 public:
  /// `part` is inside `box` and not empty. `memory` is the place of its first cell.
  CellMap(const format::Region& box, Order order, std::size_t cell_bytes, const format::Region& part,
          std::byte* memory, const Strides& strides);

  /// The offset of the part's first cell, and that after its last.
  std::uint64_t begin() const { return begin_; }
  std::uint64_t end() const { return end_; }
  /// The offset of the part's first cell at or after `offset`, or end() if there is none.
  std::uint64_t next(std::uint64_t offset) const;
  /// Whether the bytes from begin() to end() are just the part, and lie the same way in memory.
  bool dense() const;
  std::byte* memory() const { return memory_; }

  /// These copy the part's cells among those that `stored` has, which is the box's bytes from `offset`.
  void gather(std::uint64_t offset, ByteSpan stored) const;
  void scatter(std::uint64_t offset, ByteView stored) const;

  /// `count` runs of `size` bytes, the first at `at` and each `stride` after the one before.
  struct Rows {
    std::uint32_t at, size, stride, count;
  };
  /// Visits the part's cells among `size` bytes from `offset`, which is where their places count from.
  void visit_rows(std::uint64_t offset, std::uint32_t size,
                  const std::function<void(const Rows&)>& visit) const;
  /// Scatters those rows from where they lie end to end, and returns the place after them.
  const std::byte* scatter_rows(std::uint64_t offset, std::uint32_t size, const std::byte* rows) const;

 private:
  /// One dimension, or several that act as one.
  struct Axis {
    std::uint64_t count;     ///< Of the box.
    std::uint64_t from, to;  ///< Of the part.
    std::uint64_t step;      ///< Bytes to the neighbour in the stored box.
    std::int64_t stride;     ///< The same in memory.
  };
  using Index = std::array<std::uint64_t, limits::dimensions>;

  /// Finds the part's first cell at or after `offset`. False if there is none.
  bool seek(std::uint64_t offset, Index& index) const;
  /// Moves on by one along the last of the first `axes` axes, and to the part's start along the rest.
  bool advance(Index& index, std::size_t axes) const;
  std::uint64_t offset_of(const Index& index) const;
  template <class Copy>
  void for_each_sheet(std::uint64_t offset, std::size_t size, const Copy& copy) const;

  boost::container::small_vector<Axis, 3> axes_;  ///< Slowest first. There are at least two.
  std::size_t cell_bytes_;
  std::byte* memory_;
  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
};

/// Pairs all of a block, which is not empty, with memory. Throws Invalid if the cells cannot be in memory.
CellMap whole_in_c_order(const Point& shape, const Target& cells);

/// Passes on those same bytes in order, as a source for Transaction::put_stream.
std::function<std::size_t(void*, std::size_t)> source_in_c_order(const Point& shape, const Target& cells);

}  // namespace cairn::client
