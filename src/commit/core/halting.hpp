// Halts a catalog that lacks what the nodes' notes prove, and ends a halt that a wrong archive has caused.
// DrainPlan halts one that is behind the archive.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// The notes that a node shows to each coordinator. A catalog that has gone back lacks the end of its
/// history, so the latest commit stands for all. Marks have no such order.
std::vector<Noted> notes_to_check(const std::map<TxnId, NodeInventory>& notes);

class Halting {
 public:
  explicit Halting(CoordinatorState& state);

  /// Call it before anything is decided on the word of that node, or sent to it.
  void compare(NodeId node, const std::vector<Noted>& noted);
  /// After a cold start, asks the archive once whether a cluster that has stopped as superseded really is.
  void advance();
  bool rechecking() const { return rechecking_; }

 private:
  CoordinatorState& state_;
  std::string lack_;  ///< The first that a note has shown.
  bool rechecking_;
  TaskScheduler::Handle recheck_;
};

}  // namespace cairn::commit
