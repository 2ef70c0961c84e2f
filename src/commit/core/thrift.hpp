// Narrow stripes and detours waste room, as some nodes fill before the others. This decides when writers must
// stop that, so that open versions still fit. See journal/detours.md.
#pragma once

#include "commit/protocol/cluster_map.hpp"

namespace cairn::commit {

struct Demand {
  std::uint64_t open = 0;      ///< The room that open versions have or ask for, which no drain can free.
  std::uint64_t foreseen = 0;  ///< What they will need, as far as their writers can tell.
  std::uint64_t limit = 0;
  std::uint64_t last = 0;  ///< What the largest of their runs' newest versions takes.
};

class Thrift {
 public:
  /// Sets the map's `tight`, and each node's `needed`. `shape` must differ whenever its nodes do, or those
  /// whose disk `waits`.
  void weigh(
      const Demand& demand, std::uint64_t shape, ClusterMap& map,
      const std::function<bool(NodeId)>& waits = [](NodeId) { return false; });

 private:
  void measure(const ClusterMap& map);

  /// By node, the part of the room that is lost while stripes go without it.
  std::vector<double> costs_;
  double highest_cost_ = 0;
  double allowed_waste_ = 0;  ///< As a part of the limit.
  std::uint64_t measured_at_ = 0;
  double weighed_fill_ = 0;
};

}  // namespace cairn::commit
