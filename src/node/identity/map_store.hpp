// Keeps the latest members and groups on the node's disk, and passes them between nodes that have no
// coordinator. So a node with an old configuration finds the catalog, and a new catalog finds the shards.
// The map also brings the cluster's name for the node's folders. Nodes that have no map pool their files'
// lists.
#pragma once

#include "node/common/file_chores.hpp"
#include "node/common/peer_protocol.hpp"
#include "node/common/resources.hpp"
#include "node/identity/cluster_name.hpp"
#include "node/identity/met_nodes.hpp"

namespace cairn::node {

inline std::filesystem::path map_file(const std::filesystem::path& node_folder) {
  return node_folder / "map";
}

/// An old list is the start of today's, and no retirement is undone, so two lists add up.
void add_to_members(Membership& members, const Membership& other);

/// Safe on many threads.
class MapStore {
 public:
  /// What a new catalog starts with.
  struct Legacy {
    Membership members;
    std::vector<commit::Group> groups;  ///< Empty if no node has kept any.
  };

  /// `met` is shown the maps that it follows.
  MapStore(Resources& node, MetNodes& met, net::Router& router);

  /// These do not wait. The first is for each map that the coordinator sends.
  void follow(const commit::ClusterMap& map) { met_.note(map), note(map); }
  void note(const commit::ClusterMap& map);
  void learn(const Membership& members, AddressBook::Edition edition);
  /// Whichever of the two nodes has the earlier map gets the later.
  void compare_with(NodeId node);
  /// This node's. Empty if the latest map lacks it.
  std::optional<Tenure> tenure() const;
  ClusterName name() const;

  /// Asks every node. Throws Unavailable if one cannot read the map that it has kept.
  Legacy gather();
  /// Why the map or the name is not as it should be on the disk. Empty if they are.
  std::string trouble() const { return chores_.trouble(); }
  void stop() { chores_.stop(); }

 private:
  /// Takes in the map that an earlier life has kept. Throws if the disk does not give it.
  void load();
  commit::MapStamp kept_stamp() const;
  /// These three need the lock. A list goes as a map with no stamp.
  bool has_map() const { return kept_.stamp != commit::MapStamp{}; }
  commit::ClusterMap list_as_map() const;
  void add_to_list(const Membership& other);
  void offer(NodeId node, const commit::MapStamp& theirs);

  Resources& node_;
  MetNodes& met_;
  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  commit::ClusterMap kept_;
  ClusterName name_;
  Status unread_;  ///< Why the kept map is not known yet.
  FileChores chores_;
};

}  // namespace cairn::node
