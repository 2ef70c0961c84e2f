// Which nodes are up, and which hold each placement group's slots.
#pragma once

#include <functional>
#include <span>

#include "commit/records.hpp"

namespace cairn::commit {

struct MapStamp {
  Term term = 0;
  std::uint64_t serial = 0;
  std::uint64_t groups = 0;  ///< A digest of the map's groups.

  auto operator<=>(const MapStamp&) const = default;
};

struct NodeView {
  bool up = false;        ///< In touch with the coordinator, with a working disk.
  std::uint8_t fill = 0;  ///< The percentage of its capacity that cannot be evicted.

  bool operator==(const NodeView&) const = default;
};

struct ClusterMap {
  MapStamp stamp;
  NodeId coordinator = 0;
  std::vector<NodeView> nodes;
  std::vector<Group> groups;

  bool up(NodeId node) const { return node < nodes.size() && nodes[node].up; }
  /// Empty if the segment was placed by a cluster of another size.
  std::span<const NodeId> holders(const format::SegmentRef& segment, std::uint32_t shard) const;

  void set_groups(std::vector<Group> changed);
  /// What to send to whoever has the map `known`. The groups are most of a map and seldom change, so they are
  /// left out if it has them.
  ClusterMap news_for(const MapStamp& known) const;
  /// Takes in news, unless it is older or lacks groups that this map lacks too. Returns whether it did.
  bool update(ClusterMap news);
};

/// One group of all nodes, or for a larger cluster one group for each node, with every node in equally many.
std::vector<Group> first_groups(std::uint32_t nodes);

/// Gives the slots of long-dead nodes to stand-ins, and gives a node that is up its own slots back.
std::vector<Group> regroup(std::vector<Group> groups, const std::vector<NodeView>& nodes,
                           const std::function<bool(NodeId)>& long_dead);

}  // namespace cairn::commit
