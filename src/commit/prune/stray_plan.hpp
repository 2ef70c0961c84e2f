// Searches the archive for strays: packs that no sweep knew of, as when a failed node's upload lands late.
// Nothing bounds how late that is, so the search never ends. It stores nothing, and a new term starts it
// anew.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class StrayPlan {
 public:
  /// Between passes. It doubles while no version is swept and nothing fails.
  static constexpr Millis shortest_rest = 5s;
  static constexpr Millis longest_rest = 1h;
  /// The least rest for each listing or index that a pass has read.
  static constexpr Millis rest_per_read = 100ms;

  explicit StrayPlan(CoordinatorState& state) : state_(state) {}

  void advance();
  void describe(Health& health) const;

 private:
  void start(SweepTask task);
  void collect();
  /// Starts the task for the next of the found that have ended, unless there is much to pass over first.
  void visit_found();

  CoordinatorState& state_;
  TxnId last_swept_ = TxnId::none;
  Millis rest_ = shortest_rest;
  Millis resting_since_{0};
  Status trouble_;  ///< The latest failure, until a whole pass has had none.

  // The pass under way, or the last.
  TaskScheduler::Handle task_;
  std::vector<TxnId> found_;  ///< In order.
  std::vector<bool> visited_;
  std::size_t next_ = 0;
  std::int64_t reads_ = 0;
  bool pass_failed_ = false;
};

}  // namespace cairn::commit
