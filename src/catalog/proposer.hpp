// The side of the protocol that asks. Every node has one: it watches for a vacancy, stands for election,
// founds incarnations, and leads while it can. Events go in and calls come out; it has no I/O and no clock.
#pragma once

#include "catalog/diagnosis.hpp"
#include "catalog/leader.hpp"
#include "catalog/recovery.hpp"

namespace cairn::catalog {

/// A term whose first write has been acknowledged. Its records are in this node's own replica.
struct Claim {
  Term term = 0;
  Incarnation incarnation = 0;
  std::optional<NodeId> predecessor;
  Life life;              ///< Of that replica.
  bool stayed_up = true;  ///< See election.hpp.
  Doubt doubt = Doubt::none;
};

struct CatalogStatus {
  Incarnation incarnation = 0;  ///< 0 while this node knows of no catalog.
  bool member = false;
  bool proven = false;         ///< Its disk has been brought up to date since it started.
  bool full_strength = false;  ///< Every seat that there should be is filled, up and caught up.
  std::string problem;         ///< Why this node has no coordinator. Empty if it hears one.
  bool needs_recovery = false;
  std::optional<NodeId> leader;  ///< Who leads, as far as this node has heard. It may not serve yet.
  std::vector<NodeId> seats;     ///< Only at the leader, and only while they are not changing.
};

enum class Founding : std::uint8_t {
  by_first,  ///< The first seat does it, once all seats answer and the archive is unused.
  by_each,   ///< Each seat does it for itself. Only for nodes that start once, on folders made for them.
};

class Proposer {
 public:
  /// Blank nodes found the incarnation `founds`. Any but the first must have won its verdict.
  Proposer(NodeId self, Millis replace_after, Sizes sizes = {}, Incarnation founds = 1,
           Founding founding = Founding::by_first)
      : replace_after_(replace_after), sizes_(sizes), founds_(founds), founding_(founding), calls_(self) {}

  /// Call it before anything else, and then as `next_tick` says.
  void tick(Millis elapsed, std::shared_ptr<const Membership> members);
  Millis next_tick() const;
  /// Since 1970. Only the ballot of an election in Doubt depends on it.
  void set_date(Millis date) { date_ = std::max(date, 0ms); }
  /// This node's own; see Signs.
  void set_lag(Millis lag) { lag_ = lag; }
  /// Each call must end here by its timeout. No reply means that it failed.
  void receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply);
  std::vector<Call> take_calls() { return calls_.take(); }

  /// A question for the archive, if there is a new one. Each must end in hear_archive, with no state if it
  /// failed.
  std::optional<std::pair<Ticket, ArchiveQuestion>> take_archive_question();
  void hear_archive(Ticket question, std::optional<ArchiveState> state);

  /// Empty unless this node leads.
  std::optional<Claim> claim() const;
  /// While it leads and is not busy: writes the changes, or confirms the term if there are none. That has
  /// succeeded when it is no longer busy, and still has the same claim.
  void submit(std::vector<Change> changes);
  bool busy() const { return leader_ && leader_->busy(); }
  void resign(std::string why, std::optional<NodeId> successor = {});
  /// Resigns if another member could take over, and says whether it did.
  bool hand_over();
  /// While this holds, it does not stand.
  void withdraw(bool withdrawn = true) { withdrawn_ = withdrawn; }
  const std::string& why_resigned() const { return why_resigned_; }

  /// One at a time. Once it has asked for promises, this node neither leads nor stands until it ends.
  void begin_recovery() { recovery_.emplace(sizes_); }
  std::optional<Recovery>& recovery() { return recovery_; }
  const std::optional<Recovery>& recovery() const { return recovery_; }
  /// For the recovery's steps.
  Calls& calls() { return calls_; }
  void end_recovery();

  CatalogStatus status() const;

 private:
  NodeId self() const { return calls_.self(); }
  std::optional<Heard> heard() const;
  Millis own_turn() const;
  bool await_archive(const Head& head, Votes votes);
  bool needs_archive(const Head& head, Votes votes) const;
  bool ignore_promised(const Head& head);
  bool recovering() const { return recovery_ && recovery_->holds_nodes(); }
  Nodes first_nodes() const;

  void watch();
  void begin_election(const Head& head);
  void end_election();
  void advance();
  void conclude_poll();
  void conclude_rejoin_poll();
  void choose_first_state();
  bool spread_first_state();
  bool awaits_founder(const Head& head);
  bool are_last_founders(const Head& head, const Replies& replies) const;
  void count_promises();

  Millis replace_after_;
  Sizes sizes_;
  Incarnation founds_;
  Founding founding_;
  Calls calls_;
  Millis date_{0};
  Millis now_{0};
  Millis lag_{0};
  std::shared_ptr<const Membership> members_;

  std::optional<Reply> own_;  ///< The last word of this node's replica.
  Ticket watching_ = 0;
  Millis idle_since_{0};  ///< When it last heard a coordinator, or ended an election.
  bool tried_ = false;    ///< It was the latter.
  bool withdrawn_ = false;
  Millis rests_until_{0};
  Diagnosis diagnosis_{"the node is starting"};
  std::optional<NodeId> rumoured_;  ///< The leader that other nodes hear.

  std::optional<Recovery> recovery_;
  Head first_;  ///< A first state that this node's replica has yet to take.

  std::optional<Election> election_;
  Millis polled_{0};
  Votes enough_ = Votes::steady;  ///< What the promises must come to.
  enum class Asking : std::uint8_t { no, due, sent, done } asking_archive_ = Asking::no;
  Ticket question_ = 0;
  ArchiveQuestion asked_;
  std::optional<ArchiveState> archive_;  ///< As it was after this election's poll.
  std::optional<Leader> leader_;
  bool stayed_up_ = false;  ///< By the poll that began its term.
  std::string why_resigned_;
};

}  // namespace cairn::catalog
