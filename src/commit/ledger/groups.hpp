// Who holds the slots of the placement groups, at first and as nodes come and go.
#pragma once

#include <set>

#include "commit/protocol/cluster_map.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::commit {

/// One group of all active nodes, or for a larger cluster one group for each, with every node in equally
/// many.
std::vector<Group> first_groups(const Membership& members);

/// What regrouping knows of the nodes' room.
struct Spaces {
  std::set<NodeId> cramped;  ///< Avoided nodes that lack room for the shards of their slots.
  std::set<NodeId> unused;   ///< Those in use by writers that neither have nor are owed an unpersisted shard.
  std::set<NodeId> emptier;  ///< Those that hold far less than most, as with a new disk.
  bool all_unused = false;   ///< No version is open, and the archive has all the others.
  bool spares_untried = false;  ///< Repair may yet give every open version its margin on the stripes' spares.

  bool operator==(const Spaces&) const = default;
};

/// One step towards groups in which only live, active nodes hold slots, and all about equally many. A node
/// holds one slot of a group at most, and two slots that are in different failure domains stay so
/// while any segment needs that.
/// `moved` says that every unpersisted shard is with the first holder of its slot. Only then is a former
/// holder forgotten, unless it has retired.
///
/// `missed` are dead nodes that an open version has used. Where it could not commit without them, they lose
/// their slots at once: to nodes outside the group, or else as second slots to its own, until such a node
/// comes. The lists do not show whose a second slot is, so the caller keeps that as `lent`.
std::vector<Group> regroup(const ClusterMap& map, const std::function<bool(NodeId)>& long_dead, bool moved,
                           const Spaces& spaces = {}, const std::set<NodeId>& missed = {},
                           LentSlots* lent = nullptr);

}  // namespace cairn::commit
