// Reads one array of a committed version by coordinates.
#pragma once

#include "client/cells/cell_map.hpp"
#include "client/read/version_reader.hpp"
#include "format/array/box_tree.hpp"

namespace cairn::client {

ArrayInfo describe(const format::ArrayHead& head);

/// Safe on many threads.
class ArrayReader {
 public:
  ArrayReader(std::shared_ptr<VersionReader> version, const format::ArrayHead& head);
  /// Null if the version surely has no such array.
  static std::shared_ptr<const ArrayReader> open(const std::shared_ptr<VersionReader>& version,
                                                 std::string_view name);

  const ArrayInfo& info() const { return info_; }
  void boxes(const Box& region, const std::function<void(const Box&)>& visit) const;
  /// Returns each request's gaps. `sharers` such reads at once stay within the memory of one.
  std::vector<std::vector<Box>> read(std::span<const RegionRequest> requests, unsigned sharers = 1) const;

 private:
  /// Throws Invalid unless the box has the array's dimensions.
  format::Region checked(const Box& box) const;
  /// Adds the frames of a box that have cells of the map.
  void plan(const format::Region& box, const format::BlockEntry& entry, CellMap cells,
            FrameReads& reads) const;
  /// The later extent of a box that has the byte at `offset`, and the offset after it.
  std::pair<format::Extent, std::uint64_t> extent_at(const format::Region& box, std::uint64_t offset) const;

  const std::shared_ptr<VersionReader> version_;
  const ArrayInfo info_;
  const format::BoxLink root_;
  const format::BoxTree tree_;
};

}  // namespace cairn::client
