// What goes wrong, and its undoing.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

class Faults {
 public:
  /// Each seed has its own mix: about half the kinds are left out, so that the rest come often.
  explicit Faults(World& world);

  void strike();
  /// One node fails in one way, perhaps for good.
  void fail_one_node();
  /// Ends every fault but the archive's.
  void heal();

 private:
  struct Snapshot {
    Disk disk;
    CatalogDisk catalog;
  };

  /// Runs after a while, unless all has been healed by then.
  void undo(Schedule::Action action);
  Node& victim();
  void bounce(Node& node);
  void restore(Node& node, const Snapshot& snapshot);
  void cut_off(Process& process);
  void pause(Process& process);
  void mend_network();

  void crash();
  void crash_two();
  void stop_in_turn();
  void power_cut();
  void wipe();
  void wipe_many();
  void roll_back();
  void forgetful_vote();
  void rot();
  void fail_disk();
  void pause_node();
  void isolate_node();
  void partition();
  void reset_connection();
  void bad_weather();
  void slow_member();
  void slow_node();
  void fail_store();
  void archive_outage();
  void archive_taken();
  void rival_recoveries();
  void harm_writer();
  void rival_job();

  World& world_;
  std::vector<void (Faults::*)()> kinds_;
  std::optional<std::pair<NodeId, Snapshot>> snapshot_;
  bool rolled_back_ = false;
};

}  // namespace cairn::sim
