// The coordinator for one term, as a state machine: events in, catalog writes and messages out. It has no
// socket, file, thread or clock.
#pragma once

#include "commit/core/halting.hpp"
#include "commit/drain/drain_plan.hpp"
#include "commit/membership_changes.hpp"
#include "commit/prune/prune_guard.hpp"
#include "commit/prune/stray_plan.hpp"
#include "commit/prune/sweep_plan.hpp"
#include "commit/versions/meetings.hpp"
#include "commit/versions/open_copies.hpp"

namespace cairn::commit {

class Coordinator {
 public:
  /// The ledger must be founded, and its members must include this node.
  Coordinator(const Settings& settings, Ledger ledger);

  void receive(Batch batch);
  /// The connection that carried that session has closed.
  void disconnected(NodeId node, const SessionMark& mark);
  void ask(Ticket ticket, Ask ask) { asked_.emplace_back(ticket, std::move(ask)); }
  /// Call it every few tens of milliseconds.
  void pass(Millis elapsed);
  /// Takes a node's latest signs, for the next `pass`.
  void note(NodeId node, Signs signs) { state_.roster.note(node, signs); }
  /// The node has refused a call of this term, which then does not wait for its report.
  void excuse(NodeId node) { gone_.insert(node); }
  Millis lag() const { return state_.roster.lag(); }
  /// The time since 1970, for the records.
  void set_wall_clock(Millis wall);

  /// Makes the decisions that the events since the last call allow. Their effects go to the outbox.
  void step();
  /// Whether the cluster holds its archive. While it does not, call neither `pass` nor `step`, and release
  /// nothing. To the rest, that is like a pause of the coordinator's thread.
  bool holds_archive(Tenancy::Moment now) {
    return state_.tenancy.advance(now, state_.uncompared(), outbox_);
  }
  Tenancy& tenancy() { return state_.tenancy; }
  ReplyGate& outbox() { return outbox_; }
  /// Whether ranks wait for nothing but its next steps.
  bool commits() const;
  std::size_t parties() const { return state_.parties.size(); }

 private:
  /// Forgets the ranks of a large commit, once their verdicts have left.
  void forget_told();
  void lose_touch(NodeId node);
  bool may_serve() const;
  bool all_have_reported() const;
  bool deciding() const { return state_.phase() != Phase::gathering && state_.phase() != Phase::halted; }
  /// Whether a rank's report gets its verdict now.
  bool admitting() const { return state_.phase() == Phase::serving || state_.phase() == Phase::halted; }
  void review_phase();
  void admit_unread();
  /// Goes on telling the nodes of new sessions every unpersisted version.
  void list_unpersisted();
  void answer_all();
  void tell_events();

  CoordinatorState state_;
  OpenVersions versions_;
  Admission admission_;
  OpenCopies attendance_{state_, versions_};
  Readers readers_{state_};
  Meetings meetings_{state_, versions_, admission_, readers_};
  DrainPlan drain_;
  RepairPlan repair_;
  MembershipChanges turnover_{state_, versions_, repair_, drain_};
  PruneGuard prunes_{state_, drain_.evidence()};
  SweepPlan sweep_{state_};
  StrayPlan strays_{state_};
  Halting halting_{state_};
  ReplyGate outbox_;

  bool stored_doubt_ = state_.doubt != catalog::Doubt::none;  ///< No write has ended it yet.
  std::vector<PartyId> unread_;  ///< Parties whose reports came before it was admitting.
  std::set<NodeId> gone_;
  std::set<NodeId> behind_;  ///< Nodes whose last batch did not hold all that they have to say.
  std::map<NodeId, std::uint64_t> listed_up_to_;  ///< By order, for those that lack the rest.
  std::vector<std::pair<Ticket, Ask>> asked_;
  std::optional<std::uint64_t> verdicts_flush_;  ///< The flush that those verdicts wait for.
  bool verdicts_left_ = false;
  Millis confirmed_{0};
  std::uint64_t flushes_seen_ = 0;
  Millis flowed_{0};  ///< When a flush last ended, or no write was under way.
  MapStamp told_map_;
  std::set<NodeId> told_down_;
};

}  // namespace cairn::commit
