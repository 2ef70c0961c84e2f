// What goes wrong in a cluster that has only a catalog. It keeps to the limit of one bad running node.
#pragma once

#include "sim/catalog/cluster.hpp"

namespace cairn::sim {

class CatalogFaults {
 public:
  /// Each seed has its own mix: about half the kinds are left out, so that the rest come often.
  CatalogFaults(Simulation& simulation, BareCluster& cluster);

  /// A recovery takes some seconds.
  bool has_recoveries() const { return has_recoveries_; }
  void strike();
  /// Ends every fault, but starts no node.
  void calm();
  /// Starts the node, unless it has retired or would be a second bad one.
  void start(NodeId id);
  /// Gives the node an empty disk, or one that it has had. Crashes it too.
  void spoil(NodeId id);

 private:
  void undo(Schedule::Action action, Millis longest = 0ms);
  NodeId any_node() { return random_.below(cluster_.nodes.size()); }
  NodeId victim();
  bool may_spoil(NodeId id) const;
  void bounce(NodeId id);
  void stored(NodeId id);
  void intercept(const catalog::Request& request, const Schedule::Action& deliver);
  /// `side` has a bit for each node.
  void split(std::uint64_t side, Millis longest = 0ms);
  void mend_network();

  void crash() { bounce(victim()); }
  void power_cut();
  void bad_disk();
  void pause();
  void partition() { split(random_.next()); }
  void isolate();
  void bad_weather();
  void replay();
  void slow_disk();
  void fail_store();
  void fast_clock();
  void resign();
  void reseat();
  void leave();
  void long_outage();
  void archive_outage();
  void recover();
  void recover_without_members();
  void end_recovery();

  Simulation& simulation_;
  Random& random_;
  BareCluster& cluster_;
  std::vector<void (CatalogFaults::*)()> kinds_;
  bool calm_ = false;
  const Millis longest_fault_;
  const unsigned spoiled_restarts_;  ///< In percent.
  const unsigned fatal_syncs_;       ///< The percent of syncs that the node's crash follows at once.
  const unsigned held_requests_;     ///< The percent of promises and writes that are held up.
  const unsigned split_changes_;     ///< The percent of changes of members that a partition divides.
  const bool has_recoveries_;
  catalog::Seats last_split_;
  std::vector<std::vector<CatalogDisk>> past_disks_;
  std::vector<Schedule::Action> past_requests_;
  std::set<NodeId> absent_;  ///< They stay down until the faults end.
};

}  // namespace cairn::sim
