// Nodes joining, leaving and standing in for each other. A node retires only when no open version may need
// it, every unpersisted version is whole without it, and the catalog has settled on other members.
#pragma once

#include "commit/drain/drain_plan.hpp"
#include "commit/ledger/groups.hpp"
#include "commit/repair/repair_plan.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// An administrator's orders. They do nothing if repeated. They throw Refused or NotFound and change nothing,
/// or BufferFull if the other nodes lack room and the drain has not been seen to make any.
void enlist(CoordinatorState& state, const query::Enlist& order);
void dismiss(CoordinatorState& state, OpenVersions& versions, const std::vector<NodeId>& nodes);
void relist(CoordinatorState& state, const query::Relist& found);

class MembershipChanges {
 public:
  MembershipChanges(CoordinatorState& state, OpenVersions& versions, RepairPlan& repair,
                    const DrainPlan& drain)
      : state_(state), versions_(versions), repair_(repair), drain_(drain) {}

  /// Call it before commits are decided.
  void advance();
  void describe(Health& health) const;

 private:
  void note_places();
  void begin_replacements();
  void retire_those_done();
  Spaces survey_spaces() const;
  void regroup_nodes();
  /// Has those who took over slots keep room for the open versions' shards that the former holders have.
  void tell_bequests();
  /// From now on, waits for the versions that are open, whose writers may have an older map.
  void await_open_versions();
  bool long_dead(NodeId node) const;
  /// The dead nodes that may keep an open version from committing.
  std::set<NodeId> missed_nodes() const;
  bool may_need(TxnId open, NodeId leaving) const;
  /// What its retirement waits for, or nothing.
  std::string obstacle(NodeId leaving) const;

  CoordinatorState& state_;
  OpenVersions& versions_;
  RepairPlan& repair_;
  const DrainPlan& drain_;
  std::optional<std::vector<NodeId>> active_;
  std::set<TxnId> awaited_;
  std::map<NodeId, std::string> replacing_;  ///< What each replacement that has not begun waits for.
  std::set<NodeId> told_none_;               ///< The nodes that last heard of no bequest.
  std::uint64_t told_at_upheaval_ = 0;
  std::uint64_t noted_at_upheaval_ = 0;
  Millis next_round_{0};
  /// What the last regrouping that changed nothing saw: upheavals, long-dead nodes, whether all had
  /// moved, the writable nodes, their room, and the missed nodes.
  std::tuple<std::uint64_t, std::size_t, bool, std::vector<NodeId>, Spaces, std::set<NodeId>> at_rest_;
};

}  // namespace cairn::commit
