// The administrator, who adds, replaces, retires and restarts nodes. Stands for those commands.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

class Admin {
 public:
  explicit Admin(World& world) : world_(world) {}

  /// Asks the cluster how it stands, and then takes the next step. It begins no change once all is calm.
  void look();
  /// What is still to be done, or nothing.
  const std::string& unfinished() const { return unfinished_; }

 private:
  void hear(const commit::Answer& answer);
  /// Brings the catalog, the file and the machines into line. Returns what was amiss.
  std::string reconcile(const Membership& members);
  void enlist(NodeId node);
  void switch_off(NodeId node);
  void change(const Membership& members);
  void restart_next();

  World& world_;
  std::string unfinished_ = "no answer yet";
  Millis next_change_{0};
  Millis restarted_at_{0};
  NodeId next_restart_ = 0;
};

}  // namespace cairn::sim
