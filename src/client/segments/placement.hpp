// Chooses the nodes for a writer's segments, with no I/O. See docs/internals/placement.md.
#pragma once

#include <set>

#include "commit/protocol/stripes.hpp"

namespace cairn::client {

/// A rank keeps it from version to version, and so its connections.
inline std::uint64_t spread_of(const std::string& job, std::uint32_t rank) {
  return (std::hash<std::string>()(job) >> 1) + rank;
}

class Placer {
 public:
  /// Whether the node has lately failed this writer.
  using Suspected = std::function<bool(NodeId)>;

  /// Writers with consecutive `spread` start in different groups.
  Placer(const commit::ClusterMap& map, Suspected suspected, std::uint64_t spread, std::uint32_t writers = 1);

  /// The group in use.
  const commit::Group& group(const commit::ClusterMap& map) const {
    return map.groups[spread_ % map.groups.size()];
  }
  /// How many data shards a large segment would get now. 0 if too few nodes are up.
  std::uint32_t data_shards(const commit::ClusterMap& map);
  /// Empty if too few nodes are up.
  std::optional<format::Placement> place(const commit::ClusterMap& map, const format::SegmentId& id,
                                         std::uint32_t length);
  /// Another placement for a segment that has been sent, on no spared node and none of those. Empty if too
  /// few are left.
  static std::optional<format::Placement> place_anew(const commit::ClusterMap& map,
                                                     const format::SegmentRef& segment,
                                                     const std::set<NodeId>& shunned);

 private:
  /// In the next group that has enough of such nodes.
  std::optional<commit::StripeChoice> open_slots(const commit::ClusterMap& map,
                                                 const commit::StripeChoice::Weigh& weigh);
  std::optional<commit::StripeChoice> open_slots(const commit::ClusterMap& map);
  format::Placement draw(const commit::ClusterMap& map, const commit::StripeChoice& choice,
                         std::uint32_t length, std::uint64_t random) const;
  void consider_another_group(const commit::ClusterMap& map, std::uint64_t random);
  /// Moves to the group whose nodes have had the least from this writer, of those that are not clearly
  /// fuller.
  void even_out_own_bytes(const commit::ClusterMap& map);

  const Suspected suspected_;
  std::uint64_t spread_;  ///< Modulo the number of groups, the group in use.
  const std::uint32_t writers_;
  std::map<NodeId, std::uint64_t> placed_;  ///< In bytes. Only one of a few writers counts them.
};

}  // namespace cairn::client
