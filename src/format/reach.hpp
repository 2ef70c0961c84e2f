// Names some of a version's segments in a fixed size: each writer's, up to a point. It may name more than
// were added, as ranks share its lanes.
#pragma once

#include <vector>

#include "format/pack_numbers.hpp"

namespace cairn::format {

struct Reach {
  static constexpr std::size_t lanes = 256;

  std::vector<std::uint64_t> ends;  ///< For each lane, the position before which it names all.

  static std::size_t lane_of(const SegmentId& id) {
    return id.pack.rank == index_rank ? 0 : 1 + id.pack.rank % (lanes - 1);
  }
  static std::uint64_t position_of(const SegmentId& id) {
    return (std::uint64_t{ordinal_of(id.pack)} << 32) | id.offset;
  }

  std::uint64_t end_of(std::size_t lane) const { return lane < ends.size() ? ends[lane] : 0; }
  void extend(std::size_t lane, std::uint64_t end) {
    if (end <= end_of(lane)) return;
    ends.resize(std::max(ends.size(), lane + 1));
    ends[lane] = end;
  }
  void add(const SegmentId& id) { extend(lane_of(id), position_of(id) + 1); }
  void add(const Reach& other) {
    for (std::size_t lane = 0; lane < lanes; ++lane) extend(lane, other.end_of(lane));
  }
  bool covers(const SegmentId& id) const { return position_of(id) < end_of(lane_of(id)); }
  bool covers(const Reach& other) const {
    for (std::size_t lane = 0; lane < lanes; ++lane) {
      if (other.end_of(lane) > end_of(lane)) return false;
    }
    return true;
  }
};

}  // namespace cairn::format
