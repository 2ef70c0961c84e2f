// Stands for etcd: members with logs on disk, elections and changes of membership. An election or a round
// of replication is one step. Like etcd, it trusts every disk, so by itself it can lose a record.
#pragma once

#include <deque>

#include "catalog/catalog.hpp"
#include "catalog/roster.hpp"
#include "sim/schedule.hpp"

namespace cairn::sim {

struct World;

/// The catalog's last write, which the next one compares against.
struct Head {
  Term term = 0;
  std::optional<NodeId> node;
  std::uint64_t claimant = 0;
  std::uint64_t sequence = 0;

  bool operator==(const Head&) const = default;
};

/// An entry, and through its parents a whole log.
struct Entry {
  const Entry* parent = nullptr;
  std::uint64_t index = 1;
  std::uint64_t election = 0;
  std::uint64_t revision = 1;
  const std::vector<catalog::Seat>* seats = nullptr;
  Head head;
  const catalog::Roster* noted = nullptr;  ///< For the last promotion.
  std::vector<catalog::Change> changes;

  /// The entry that wrote this one's head. Those after it are empty, notes, or changes of members.
  const Entry& last_write() const;
  std::map<std::string, std::string> records() const;
};

/// What a member keeps on disk.
struct MemberData {
  catalog::Token token = 0;
  catalog::CatalogId catalog = 0;
  std::uint64_t election = 0;
  const Entry* last = nullptr;  ///< Null for a learner that has heard nothing yet.
  const Entry* applied = nullptr;
};

struct Member {
  MemberData data;
  bool running = false;
  bool leads = false;
  Millis stand_at{0};
  Millis slow_until{0};  ///< Until then it answers, but writes no entry.
};

class Raft {
 public:
  explicit Raft(World& world);

  /// Starts an empty member in a seat of the roster.
  void take(const catalog::Roster& roster, const catalog::Seat& seat);
  /// The leader through which the node's member can give a linearizable answer now, if any.
  std::optional<NodeId> serve(NodeId node);
  /// Adds an entry to a leader's log. It is committed by later calls of serve.
  void propose(NodeId leader, const Head& head, std::vector<catalog::Change> changes);
  void propose(NodeId leader, std::vector<catalog::Seat> seats);
  void propose_nothing(NodeId leader) { append(leader); }
  void note_promotion(NodeId leader, const catalog::Roster& roster);
  /// Holds an election at once.
  void stand(NodeId candidate);

  std::vector<Member> members;  ///< By node.

 private:
  Entry& append(NodeId leader);
  bool in_touch(NodeId from, const catalog::Seat& seat);
  bool replicate(NodeId leader);

  World& world_;
  std::deque<Entry> entries_;
  std::deque<std::vector<catalog::Seat>> seatings_;
  std::deque<catalog::Roster> notes_;
  std::map<catalog::CatalogId, const Entry*> beginnings_;
};

}  // namespace cairn::sim
