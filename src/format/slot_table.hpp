// The bytes that a version has in each slot of each placement group. A large version's index stores them, so
// that a node learns what it should hold without reading the segment table.
#pragma once

#include <map>

#include "format/index.hpp"

namespace cairn::format {

/// A segment table up to this long, about 1 MiB, is read whole by whoever needs any of it.
constexpr std::uint64_t small_table_segments = 32'768;

struct SlotBytes {
  std::uint64_t shard_bytes = 0;
  std::uint64_t disk_bytes = 0;

  SlotBytes& operator+=(const SlotBytes& other) {
    shard_bytes += other.shard_bytes;
    disk_bytes += other.disk_bytes;
    return *this;
  }
  bool operator==(const SlotBytes&) const = default;
};

struct SlotTable {
  std::map<std::uint16_t, std::vector<SlotBytes>> groups;

  void add(const SegmentRef& segment);
  void add(const SlotTable& other);
  /// The sum of the group's slots that have their bits set.
  SlotBytes in(const Placement& placement) const;
  /// Its keys sort after all others.
  void write(IndexBuilder& index) const;
};

/// Of the version's own segments, its index's included. If the index has no such table, as a small version's
/// and one of release 0.3.0 have not, it is made from the segment table.
SlotTable read_slot_table(const IndexReader& index);

}  // namespace cairn::format
