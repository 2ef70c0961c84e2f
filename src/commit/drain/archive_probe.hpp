// While other work in the archive fails or stands still, finds out whether the archive can be read, which is
// what eviction needs.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class ArchiveProbe {
 public:
  explicit ArchiveProbe(CoordinatorState& state) : state_(state) {}

  /// Takes for how long the drain has not moved, and whether an audit or sample has failed.
  void advance(Millis standstill, bool failed) {
    const bool needless = standstill < period && !failed;
    const bool ended = task_ && task_->result();
    if (needless || (ended && task_->result()->status.ok())) answered_ = state_.now;
    // The next node may have a way to the archive.
    if (ended || needless || state_.now - began_ > patience) task_.reset();
    if (task_ || needless || state_.now - began_ < period) return;
    began_ = state_.now;
    // It has its own turn, so that it takes no node's from a task that is being retried.
    const std::vector<NodeId> up = state_.roster.up_nodes();
    if (up.empty()) return;
    task_ = state_.tasks.start(
        SweepTask{.stage = SweepTask::Stage::look, .log_end = state_.ledger.cluster().log_position},
        up[tries_++ % up.size()]);
  }
  bool unanswered() const { return state_.now - answered_ > period + patience; }

 private:
  static constexpr Millis period = 2s;
  static constexpr Millis patience = 5s;

  CoordinatorState& state_;
  TaskScheduler::Handle task_;
  std::size_t tries_ = 0;
  Millis began_{0};
  Millis answered_{0};
};

}  // namespace cairn::commit
