// The side of the protocol that writes, for one term. A term may span many ballots.
#pragma once

#include "catalog/calls.hpp"
#include "catalog/history.hpp"
#include "catalog/seating.hpp"

namespace cairn::catalog {

class Leader {
 public:
  /// `own` is this node's promise in the election that it won, with its history.
  Leader(NodeId self, const Reply& own, Doubt doubt, Sizes sizes);

  /// Begins a ballot that was won with head(), and writes once in it.
  void enter(const Ballot& ballot);
  /// A node has granted the promise of that ballot.
  void admit(NodeId node, const Reply& promise, Millis now);

  /// Writes the changes, or confirms the ballot if there are none. One at a time, until busy() ends.
  void submit(std::vector<Change> changes);
  void receive(NodeId node, Ticket ticket, const std::optional<Reply>& reply, Calls& calls, Millis now);
  /// Sends heartbeats, and reconsiders the seats.
  void tick(const Membership& members, Millis replace_after, Calls& calls, Millis now, Millis lag = {});
  /// Call it after any of the above.
  void advance(Calls& calls, Millis now);
  /// Tells the nodes that the term has ended. A successor first gets the writes that it may lack.
  void release(std::optional<NodeId> successor, Calls& calls);

  /// Whether a reply shows that another has won a later election.
  bool overtaken_by(const Reply& reply) const;
  /// Why the term must end, if it must.
  const std::string& defeat() const { return defeat_; }
  bool busy() const { return operation_.has_value(); }
  /// The latest state, and the latest that a quorum has stored. The latter does not exist at first.
  const Head& head() const { return head_; }
  const Head& acknowledged() const { return acknowledged_; }
  const Ballot& ballot() const { return head_.stamp.ballot; }
  const Life& own_life() const { return own_life_; }
  std::optional<NodeId> predecessor() const { return predecessor_; }
  bool full_strength() const { return full_strength_; }
  bool reaches(NodeId node) const { return followers_.contains(node) && followers_.at(node).up; }
  bool includes(NodeId node) const { return followers_.contains(node) && followers_.at(node).life; }
  /// Whether a node answers, but is outside the ballot.
  bool has_outsider() const;
  /// One that has a seat.
  bool misses_outsider() const;
  /// An active member that could take over.
  std::optional<NodeId> successor(const Membership& members) const;

 private:
  struct Follower {
    Millis answered{0};
    Millis granted = -timing::patience;
    bool up = false;           ///< Its last call was answered.
    bool outside = false;      ///< That answer was a refusal.
    std::optional<Life> life;  ///< While it is in the ballot.
    Stamp stamp;
    std::optional<CopyPosition> copied;
    Ticket writing = 0;
    bool bulk = false;   ///< That write may be overtaken.
    Ticket reading = 0;  ///< A call to the leader's own node, for this one's next page.
    Ticket checking = 0;
    Ticket confirmed = 0;  ///< The last check that it granted.
    Millis next_beat{0};

    bool ready() const { return up && life; }
  };

  struct Operation {
    std::vector<Change> changes;
    bool begun = false;
    Ticket confirm_after = 0;  ///< If it only confirms: the last call that was made before it began.
  };

  Follower& follower(NodeId node, Millis now);
  template <class Test>
  bool quorum_of(const Test& test) const;
  bool caught_up(NodeId node) const;
  void write(Stamp stamp, Seats seats, std::vector<Change> changes);
  void write_next(Seats seats, std::vector<Change> changes);
  void begin_next(const Calls& calls);
  void check(NodeId node, Follower& follower, Calls& calls, Millis now);
  void hasten_beats();
  void replicate(NodeId node, Follower& follower, Calls& calls);
  static void send_write(NodeId node, Follower& follower, Request::Body body, Calls& calls);
  void send_page(NodeId node, Follower& follower, const Reply& read, Calls& calls);

  NodeId self_;
  Life own_life_;
  Sizes sizes_;
  std::optional<NodeId> predecessor_;
  Head head_;
  Head acknowledged_;
  Head note_;
  Millis noted_{0};
  History history_;
  std::map<NodeId, Follower> followers_;
  Nodes wanted_;
  bool full_strength_ = false;
  std::optional<Operation> operation_;
  std::string defeat_;
};

}  // namespace cairn::catalog
