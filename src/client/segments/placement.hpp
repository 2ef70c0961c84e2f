// Chooses the nodes for a writer's segments.
#pragma once

#include "client/cluster/links.hpp"
#include "commit/protocol/stripes.hpp"

namespace cairn::client {

class Placer {
 public:
  /// Writers with consecutive `spread` start in different groups.
  Placer(Links& links, std::uint64_t spread, std::uint32_t writers = 1);

  /// How many data shards a large segment would get now. 0 if too few nodes are up.
  std::uint32_t data_shards();
  Protection protection() const { return links_.map()->protection(); }
  /// Empty if too few nodes are up.
  std::optional<format::Placement> place(const format::SegmentId& id, std::uint32_t length);
  /// Another placement for a segment that has been sent, on no slow node and none of those. Empty if too few
  /// are left.
  static std::optional<format::Placement> place_anew(Links& links, const format::SegmentRef& segment,
                                                     const std::set<NodeId>& shunned);
  /// Whether all its nodes still take new segments, and those that the last placement spared or relieved
  /// still are.
  bool in_use(const format::SegmentRef& segment) const;

 private:
  using Wanted = std::function<bool(NodeId)>;

  /// In the next group that has enough of such nodes.
  std::optional<commit::StripeChoice> open_slots(const commit::ClusterMap& map, const Wanted& wanted);
  std::optional<commit::StripeChoice> open_slots(const commit::ClusterMap& map);
  format::Placement draw(const commit::ClusterMap& map, const commit::StripeChoice& choice,
                         std::uint32_t length, std::uint64_t random) const;
  void consider_another_group(const commit::ClusterMap& map, std::uint64_t random);

  Links& links_;
  std::uint64_t spread_;  ///< Modulo the number of groups, the group in use.
  const std::uint32_t writers_;
  std::vector<NodeId> spared_;
};

}  // namespace cairn::client
