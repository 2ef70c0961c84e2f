// Arrays in a global index space. Ranks put boxes of them; a reader asks for any cell or region.
// Coordinates are always given in the same order, whichever dimension varies fastest in anyone's memory.
#pragma once

#include <cairn/error.hpp>
#include <cairn/types.hpp>

#include <functional>
#include <memory>

namespace cairn {

namespace client {
class ArrayReader;
}

/// One number for each dimension, of which there are 1 to 8.
using Point = std::vector<std::int64_t>;

/// The cells from `start` to `start + count - 1`. A start may be negative.
struct Box {
  Point start;
  Point count;
};

constexpr const char* name_of(Type type) {
  constexpr const char* names[] = {"bytes", "i8",  "u8",  "i16", "u16", "i32",
                                   "u32",   "i64", "u64", "f32", "f64"};
  return type <= Type::f64 ? names[static_cast<std::size_t>(type)] : "unknown";
}

/// Which dimension varies fastest in memory: the last, or the first.
enum class Order : std::uint8_t { c, fortran };

/// Where the cells of a box are in memory. `data` points to the cell at the box's start. `strides` are the
/// bytes from a cell to its neighbour in each dimension, and may be negative. None means dense, in C order.
template <class Pointer>
struct Cells {
  Pointer data = nullptr;
  Type type = Type::bytes;
  Point strides;
};
using Source = Cells<const void*>;
using Target = Cells<void*>;

/// The strides of a dense allocation with these counts, ghost cells included.
CAIRN_API Point strides_of(const Point& count, Type type, Order order);

/// The cells of `box` within a dense allocation that holds the larger box `held`, as with ghost cells.
/// Throws Invalid unless `held` contains `box`.
CAIRN_API Source cells_within(const Box& box, const Box& held, const void* data, Type type, Order order);
CAIRN_API Target cells_within(const Box& box, const Box& held, void* data, Type type, Order order);

struct ArrayInfo {
  std::string name;
  Type type = Type::bytes;
  Box bounds;              ///< The least box that holds all that were put.
  Order order = Order::c;  ///< In which its boxes lie, if they agree. Reading into the same is fastest.
};

/// One read of Array::read_many.
struct RegionRequest {
  Box region;
  Target into;
};

/// One array of a committed version. Cheap to copy, and safe to use from many threads.
class CAIRN_API Array {
 public:
  const ArrayInfo& info() const;
  /// Visits the boxes as they were put: all, or those that meet `region`.
  void boxes(const std::function<void(const Box&)>& visit) const;
  void boxes(const Box& region, const std::function<void(const Box&)>& visit) const;

  /// Fills the region's cells and returns the parts that no box covers, whose memory is left alone.
  /// Throws Invalid if the type or the number of dimensions is not the array's.
  std::vector<Box> read(const Box& region, const Target& into) const;
  /// Does all reads at once, fetching each frame one time. Returns each one's uncovered parts.
  std::vector<std::vector<Box>> read_many(const std::vector<RegionRequest>& requests) const;
  /// Empty if no box covers the cell.
  template <class T>
  std::optional<T> cell(const Point& at) const {
    T value{};
    if (!read({at, Point(at.size(), 1)}, {&value, type_of<T>(), {}}).empty()) return std::nullopt;
    return value;
  }

 private:
  friend class Version;
  explicit Array(std::shared_ptr<const client::ArrayReader> reader) : reader_(std::move(reader)) {}
  std::shared_ptr<const client::ArrayReader> reader_;
};

/// A cell in one version.
struct Sample {
  VersionInfo version;
  bool covered = false;  ///< False if that version has no such array, or no box with the cell.
  Type type = Type::bytes;
  alignas(8) std::byte bytes[8] = {};  ///< The first size_of(type) hold the value.
  double value = 0;                    ///< The same, converted.
};

}  // namespace cairn
