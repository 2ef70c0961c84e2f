// Brings unpersisted versions back to full parity, on the active nodes that now hold their slots.
#pragma once

#include "commit/state.hpp"

namespace cairn::commit {

class RepairPlan {
 public:
  explicit RepairPlan(CoordinatorState& state) : state_(state) {}

  /// Notes what has happened to the nodes. Call it before commits are decided.
  void observe();
  /// The version has just committed with a shard missing.
  void add(TxnId txn);
  /// Whether the unpersisted version is known to survive one more failure.
  bool has_spare(TxnId txn) const { return !due_.contains(txn) || due_.at(txn).spare; }
  /// A version that is not known to be whole on active nodes.
  std::optional<TxnId> first_due() const {
    return due_.empty() ? std::nullopt : std::optional(due_.begin()->first);
  }
  void advance();
  void describe(Health& health) const;
  std::vector<Exposure> exposed() const;

 private:
  struct Due {
    Millis at{0};
    Status trouble;
    bool spare = false;
    std::optional<std::uint32_t>
        surveyed;  ///< Its fewest spare shards, if nothing has happened since the survey.
  };

  /// Has the nodes keep the room for their shards of it.
  void tell_nodes(TxnId txn);

  CoordinatorState& state_;
  std::uint64_t upheavals_ = 0;
  std::map<TxnId, Due> due_;  ///< Versions not known to have every shard.
  std::map<TxnId, Spread> running_;
};

}  // namespace cairn::commit
