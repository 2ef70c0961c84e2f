// How fast a node has lately moved bytes over each of its ways.
#pragma once

#include <map>

#include "base/gauge.hpp"

namespace cairn::commit {

struct WayPace {
  std::uint64_t bytes_per_s = 0;  ///< While the way was busy.
  std::uint32_t transfers = 1;    ///< That shared it.
  /// Of the slowest one of those, on a way to the archive.
  std::uint64_t slowest_bytes_per_s = 0;
};

/// An idle way has none.
using Paces = std::map<Way, WayPace>;

}  // namespace cairn::commit
