// Nodes that have a catalog and nothing else. Whichever holds a term loads the records, and then writes and
// confirms. The seeded scenario and the scripted tests both use it.
#pragma once

#include <deque>

#include "sim/catalog/host.hpp"

namespace cairn::sim {

class BareCluster {
 public:
  struct Node {
    explicit Node(CatalogCluster& cluster) : host(cluster, process) {}

    Process process{.alive = false};
    CatalogHost host;
    std::shared_ptr<const Membership> members;  ///< As far as it knows.
    bool idle = false;                          ///< It has loaded its term, and has nothing under way.
    std::uint64_t writes = 0;                   ///< That have succeeded, in all its terms.
  };

  /// No node runs yet.
  BareCluster(Simulation& simulation, std::uint32_t count, std::uint32_t racks);

  Node& operator[](NodeId id) { return nodes.at(id); }
  void start(NodeId id);
  void crash(NodeId id);
  /// Crashes the node too.
  void replace_disk(NodeId id, CatalogDisk disk);
  /// Every node learns of it at once.
  void set_protection(Protection protection);
  void set_tenure(NodeId id, Tenure tenure);
  /// Begins `cairn recover` on that node.
  void recover(NodeId id, Millis wait = 0ms);
  /// The latest that has served, or that a recovery has won.
  Incarnation incarnation() const { return std::max(entered, catalog.verdicts.last_to_win()); }

  /// The node must be idle. No changes make a confirmation.
  void submit(NodeId id, std::vector<catalog::Change> changes);
  /// The node that has loaded the latest term, if it still holds that.
  std::optional<NodeId> coordinator();
  /// Whether the latest incarnation has served, and each of its members but that node has some of its
  /// records.
  bool filled_but_for(NodeId id) const;

  CatalogCluster catalog;
  std::deque<Node> nodes;
  Membership members;
  bool archive_up = true;
  Incarnation entered = 0;  ///< The highest in the archive's log.
  /// If set, it gets the records with which a node begins a term.
  std::function<void(NodeId, const catalog::Records&)> on_loaded;
  /// If set, it is called whenever a node becomes idle.
  std::function<void(NodeId)> on_idle;

 private:
  void enter_archive(NodeId id);
  void become_idle(NodeId id);

  Simulation& simulation_;
  Incarnation reserved_ = 1;
  std::pair<Term, NodeId> last_loaded_;
};

}  // namespace cairn::sim
