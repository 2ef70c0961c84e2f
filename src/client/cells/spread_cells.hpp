// Moves cells between a device and the host in few, large copies. See journal/device-memory.md.
#pragma once

#include "client/cells/cell_map.hpp"

namespace cairn::client {

/// A call holds this much of a device's cells at once.
constexpr std::size_t device_stage_bytes = 16 * MiB;

/// Cells in a caller's memory, which may be a device's. The library holds them dense, in `order`.
struct SpreadCells {
  static SpreadCells flat(const void* data, std::size_t size);
  /// Both throw Invalid if the cells cannot be in memory.
  static SpreadCells of_block(const Point& shape, const Source& cells);
  static SpreadCells of_box(const Box& box, const Source& cells);

  std::size_t bytes() const;
  /// For the host's memory. There must be a cell.
  CellMap map() const { return {region, order, cell_bytes, region, data, strides}; }
  /// Consecutive stretches of the dense form, each of at most `limit` bytes.
  std::vector<SpreadCells> parts(std::size_t limit) const;
  /// Copies the cells of `tile`. `host` is the dense form of all of them.
  void transfer(const DeviceCopy& copy, Direction direction, const format::Region& tile, ByteSpan host) const;
  /// Passes on the dense form, as a source for PutQueue::stream. It refers to `copy`.
  std::function<std::size_t(void*, std::size_t)> source(const DeviceCopy& copy) const;

  format::Region region;
  Order order = Order::c;
  std::size_t cell_bytes = 1;
  std::byte* data = nullptr;
  Strides strides{};
};

}  // namespace cairn::client
