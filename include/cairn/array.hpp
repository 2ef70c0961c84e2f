// Arrays in a global index space. Ranks put boxes of them; a reader asks for any cell or region.
// Coordinates are always given in the same order, whichever dimension varies fastest in anyone's memory.
#pragma once

#include <cairn/device.hpp>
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

/// Which dimension varies fastest in memory: the last, or the first.
enum class Order : std::uint8_t { c, fortran };

/// Where the cells of a box are in memory. `data` points to the cell at the box's start. `strides` are the
/// bytes from a cell to its neighbour in each dimension, and may be negative. None means dense, in C order.
/// If `data` points to numbers, a call throws Invalid unless `type` is theirs.
template <class Address>
struct Cells {
  Pointer<std::remove_pointer_t<Address>> data;
  Type type = Type::bytes;
  Point strides;

  /// A Target is a Source too.
  template <class Other, class = std::enable_if_t<std::is_convertible_v<Address, Other>>>
  operator Cells<Other>() const {
    return {data, type, strides};
  }
};
using Source = Cells<const void*>;
using Target = Cells<void*>;

/// The strides of a dense allocation with these counts, ghost cells included.
CAIRN_API Point strides_of(const Point& count, Type type, Order order);

/// The cells of `box` within a dense allocation that holds the larger box `held`, as with ghost cells.
/// Throws Invalid unless `held` contains `box`.
CAIRN_API Source cells_within(const Box& box, const Box& held, const void* data, Type type, Order order);
CAIRN_API Target cells_within(const Box& box, const Box& held, void* data, Type type, Order order);
template <class T>
auto cells_within(const Box& box, const Box& held, T* data, Type type, Order order) {
  const Pointer<std::conditional_t<std::is_const_v<T>, const void, void>> typed = data;
  auto cells = cells_within(box, held, typed.get(), type, order);
  cells.data = {cells.data.get(), typed.type()};
  return cells;
}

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

  /// Fills the region's cells. Throws NotFound if no box covers one of them, and Invalid if the number of
  /// dimensions or the type is not the array's. Integers go with those of their width if the values fit.
  void read(const Box& region, const Target& into) const;
  /// Does all reads at once, fetching each frame one time.
  void read_many(const std::vector<RegionRequest>& requests) const;
  /// The same two for regions that may have gaps. They return the parts that no box covers, and leave their
  /// memory alone.
  std::vector<Box> read_with_gaps(const Box& region, const Target& into) const;
  std::vector<std::vector<Box>> read_many_with_gaps(const std::vector<RegionRequest>& requests) const;
  /// Empty if no box covers the cell.
  template <class T>
  std::optional<T> cell(const Point& at) const {
    static_assert(sizeof(T) == size_of(element_of<T>()), "no array has cells of this type");
    T value{};
    if (!on_device({}).read_with_gaps({at, Point(at.size(), 1)}, {&value, element_of<T>(), {}}).empty())
      return std::nullopt;
    return value;
  }
  /// The same array, as Version::on_device would give it.
  Array on_device(DeviceCopy copy) const;

 private:
  friend class Version;
  explicit Array(std::shared_ptr<const client::ArrayReader> reader) : reader_(std::move(reader)) {}
  std::shared_ptr<const client::ArrayReader> reader_;
  DeviceCopy device_;
};

/// A cell in one version.
struct Sample {
  VersionInfo version;
  bool covered = false;  ///< False if that version has no such array, or no box with the cell.
  Type type = Type::bytes;
  alignas(8) std::byte bytes[16] = {};  ///< The first size_of(type) hold the value.
  double value = 0;                     ///< The same, converted. Of a complex number, the real part.
};

/// The cells of some regions in many versions.
struct CAIRN_API Series {
  std::vector<VersionInfo> versions;
  Type type = Type::bytes;
  std::size_t cells = 0;  ///< In each version. The regions follow each other, and each is dense.
  std::shared_ptr<std::byte[]> values;  ///< Those of the first version, then those of the next.
  /// For each value. False, and the value 0, if that version has no such array, or no box with the cell.
  std::shared_ptr<bool[]> covered;

  /// By places in `versions` and among the cells. Empty if not covered. Throws Invalid unless T is the type.
  template <class T>
  std::optional<T> at(std::size_t version, std::size_t cell) const {
    static_assert(sizeof(T) == size_of(element_of<T>()), "no array has cells of this type");
    const auto* value = static_cast<const T*>(place_of(version, cell, element_of<T>()));
    return value != nullptr ? std::optional<T>(*value) : std::nullopt;
  }
  /// The same as a pointer, which is null if the cell is not covered.
  const void* place_of(std::size_t version, std::size_t cell, Type wanted) const;
};

}  // namespace cairn
