// Chooses a segment's slots within a group, at most one in each failure domain.
#pragma once

#include "commit/protocol/cluster_map.hpp"

namespace cairn::commit {

/// Whether the slot's node only stands in there, beside another slot of the group that is its own.
bool is_second_slot(const ClusterMap& map, const Group& group, const Slot& slot);

class StripeChoice {
 public:
  /// Among the group's slots whose nodes take shards and are `wanted`. Second slots are left out.
  StripeChoice(const ClusterMap& map, const Group& group, const std::function<bool(NodeId)>& wanted);

  /// The width for a large segment. 0 if the domains are too few for one data shard.
  std::uint32_t width() const { return width_; }
  /// A bit for each of `width` slots. Over many draws, the nodes are loaded as evenly as the domains allow.
  /// But a stripe of the full width goes without each node as often as its relief says, and may be narrower.
  std::uint16_t draw(std::uint32_t width, std::uint64_t random) const;

 private:
  void measure();
  StripeChoice without_relieved(std::uint64_t random) const;
  std::uint16_t draw_evenly(std::uint32_t width, std::uint64_t random) const;

  Protection protection_;
  std::map<std::uint32_t, std::uint32_t> reliefs_;   ///< By slot, for those that have one.
  std::vector<std::vector<std::uint32_t>> domains_;  ///< The slots of each.
  std::vector<std::uint32_t> sizes_;
  std::uint32_t width_ = 0;
};

}  // namespace cairn::commit
