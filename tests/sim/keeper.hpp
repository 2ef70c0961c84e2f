// A node's keeper of the catalog. It stands for catalog::Keeper, Warden and Quorum, and leaves every
// decision to the real rules.
#pragma once

#include "catalog/rules.hpp"
#include "sim/world.hpp"

namespace cairn::sim {

/// What a keeper has on disk.
struct Memory {
  catalog::Roster roster;
  std::uint64_t floor = 0;
  catalog::Disk disk;
  catalog::Roster settled;
  catalog::Departures departures;
};

class Keeper {
 public:
  /// Every keeper asks these in every round, unless they have retired.
  static constexpr NodeId first_nodes = 8;

  Keeper(World& world, Node& node);

  /// A leader's node, through some member that answers at or above the floor.
  std::optional<NodeId> ask();
  /// Whether the last write up to a committed entry is on enough disks. If so, it becomes the floor.
  bool guard(const Entry& entry);
  /// Replaces the catalog.
  void refound(Incarnation incarnation) { refounding_ = incarnation; }

  bool refounding() const { return refounding_ != 0; }

  const catalog::Report& report() const { return report_; }
  const catalog::Health& health() const { return health_; }
  const std::vector<NodeId>& seats() const { return seats_; }
  const std::vector<NodeId>& witnesses() const { return witnesses_; }

 private:
  void begin_round();
  void end_round();
  void trace_state();
  void watch();
  void survey();
  void adopt(catalog::Knowledge knows);
  std::optional<catalog::Roster> founding();
  void act();
  void stop_member();
  void change_seats();

  World& world_;
  Node& node_;
  Member& member_;
  catalog::Report report_;
  std::shared_ptr<const Membership> members_;
  std::set<NodeId> usual_;
  std::vector<NodeId> seats_;
  std::vector<NodeId> witnesses_;
  catalog::View view_;
  catalog::Health health_{.problem = "starting"};
  std::map<NodeId, Millis> silent_since_;
  std::set<NodeId> with_news_;  ///< Those that have asked with a later incarnation.
  catalog::Roster joined_by_;
  bool caught_up_ = false;
  Millis started_{0};
  Millis served_until_{0};
  Millis quick_until_{0};
  Millis hung_at_{0};
  Incarnation refounding_ = 0;
  std::string traced_state_;
};

}  // namespace cairn::sim
