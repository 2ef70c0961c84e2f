// Brings unpersisted versions back to full parity, on the active nodes that now hold their slots. So too what
// the buffer keeps because the archive has lost it.
#pragma once

#include "commit/repair/open_repair.hpp"

namespace cairn::commit {

/// The nodes that rebuild shards. One that is empty or stands in for another needs its link to take them.
std::vector<NodeId> gatherers(const NodeSessions& roster);
/// The nodes that are up and hold under half as much as most.
std::set<NodeId> emptier_nodes(const NodeSessions& roster);

class RepairPlan {
 public:
  explicit RepairPlan(CoordinatorState& state) : state_(state), open_(state) {}

  /// Notes what has happened to the nodes. Call it before commits are decided.
  void observe();
  /// See kept_in_buffer.
  void keep(const std::vector<TxnId>& txns);
  /// The version has just committed with a shard missing.
  void add(TxnId txn);
  /// The unpersisted versions that this one inherits from, and that are not known to survive one more
  /// failure.
  std::vector<TxnId> doubted_bases(const Record& record) const;
  /// An unpersisted version that is not known to be whole on active nodes.
  std::optional<TxnId> first_due() const;
  bool idle() const { return due_.empty(); }
  /// Versions that open ones wait for go first.
  void advance(OpenVersions& versions);
  const OpenRepair& open() const { return open_; }
  /// Whether a version is being repaired for the first time since it became due, and has met no trouble.
  bool under_way() const;
  /// Whether a repair has left a version short of shards, and nothing has happened since.
  bool fell_short() const;
  void describe(Health& health) const;
  std::vector<Exposure> exposed() const;

 private:
  struct Due {
    Millis at{0};
    Status trouble;
    bool spare = false;
    std::optional<std::uint32_t>
        surveyed;  ///< Its fewest spare shards, if nothing has happened since the survey.
    std::uint32_t last_spare = UINT32_MAX;  ///< The same by the last survey, or 0 if that failed.
    bool whole = false;                     ///< That survey found no shard missing.
    std::uint32_t tries = 0;
    Millis untroubled{0};  ///< When its repair last had no failed portion.
  };

  bool needs_parity(TxnId txn) const;
  void doubt(TxnId txn);
  /// Puts the version at the end of the line.
  void line_up(TxnId txn);
  /// Has the nodes keep the room for their shards of it.
  void tell_nodes(TxnId txn);

  /// Returns false if `places` repairs are already under way.
  bool start(TxnId txn, std::size_t places);

  CoordinatorState& state_;
  OpenRepair open_;
  std::uint64_t upheavals_ = 0;
  std::map<TxnId, Due> due_;  ///< Versions not known to have every shard.
  /// The same, in the order of their repair. A version keeps its turn until a repair of it has ended, so a
  /// node that comes and goes cannot starve the last ones.
  std::map<std::uint64_t, TxnId> line_;
  std::map<TxnId, std::uint64_t> turns_;
  std::uint64_t last_turn_ = 0;
  std::map<TxnId, Spread> running_;
  std::set<TxnId> kept_;
  std::vector<TxnId> told_kept_;
  std::map<TxnId, std::set<TxnId>> lenders_;  ///< For heirs of kept versions that are lost, those versions.
  std::set<TxnId> crowded_;                   ///< As last surveyed.
  std::map<TxnId, Protection> weakest_;       ///< The same. Every change of the setting brings a survey.
};

}  // namespace cairn::commit
