// Who holds the slots of the placement groups, at first and as nodes come and go.
#pragma once

#include "commit/cluster_map.hpp"

namespace cairn::commit {

/// One group of all active nodes, or for a larger cluster one group for each, with every node in equally
/// many.
std::vector<Group> first_groups(const Membership& members);

/// One step towards groups in which only live, active nodes hold slots, and all about equally many. A node
/// stands in one slot of a group at most, and two slots that are in different failure domains stay so.
/// `moved` says that every unpersisted shard is with the first holder of its slot.
std::vector<Group> regroup(const ClusterMap& map, const std::function<bool(NodeId)>& long_dead, bool moved);

}  // namespace cairn::commit
