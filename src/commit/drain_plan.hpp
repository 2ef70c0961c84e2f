// Moves committed versions to the archive: data first, in commit order, then the manifest into the log.
#pragma once

#include "commit/drain_meter.hpp"
#include "commit/log_repair.hpp"
#include "commit/state.hpp"

namespace cairn::commit {

class DrainPlan {
 public:
  explicit DrainPlan(CoordinatorState& state) : state_(state), log_repair_(state) {}

  /// Records what has reached the archive's log. Call it before room is shared out.
  void collect();
  /// Starts drains and publications. Call it after commits are decided, and also before serving.
  void advance(bool repairing);
  void hear(NodeId node, const NodeFacts& facts, bool new_session) { meter_.hear(node, facts, new_session); }
  void pass(Millis elapsed) { meter_.pass(elapsed, !state_.ledger.unpersisted().empty()); }
  DrainPace pace() const;
  /// Whether this term has read the log to its end, or has tried and failed.
  bool tried_archive() const { return checked_ || !trouble_.ok(); }
  void describe(Health& health) const;

 private:
  void drain_data(bool repairing);
  void start_draining(const Record& record, bool held);
  void start_publishing();
  void finish_publishing(const TaskResult& result);
  void halt(std::string reason);

  CoordinatorState& state_;
  std::map<TxnId, Spread> draining_;
  std::set<TxnId> held_;  ///< Those of them that may not upload yet.
  std::set<TxnId> drained_;
  DrainMeter meter_;

  LogRepair log_repair_;
  TaskBoard::Handle publishing_;
  bool appending_ = false;         ///< That task does not only read.
  std::vector<Record> published_;  ///< What that task carries.
  Millis publish_at_{0};
  bool checked_ = false;
  Status trouble_;
};

}  // namespace cairn::commit
