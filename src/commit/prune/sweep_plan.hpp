// Frees what only pruned versions needed in the archive: a version's data first, then the index that lists
// it.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// Versions that are gone for good, and are joined to each other as bases and heirs.
struct Patch {
  std::vector<TxnId> pruned;
  /// The indexes of the nearest versions that are kept and may refer to the same packs. A pack passes only
  /// from a base to its heirs, so if a further version needs one, one of these does too.
  std::vector<format::FrameRef> kept;
};

Patch patch_of(const Ledger& ledger, const Record& pruned);

/// Names what the node must find in its archive before it deletes anything of that run.
void set_conditions(SweepTask& task, const Ledger& ledger, const std::string& run);
/// Whether the archive is known to have no whole version of the run, so that its pruned ones must stay.
bool holds_back_deleting(const Ledger& ledger, const std::string& run);

class SweepPlan {
 public:
  explicit SweepPlan(CoordinatorState& state) : state_(state) {}

  void advance();
  void describe(Health& health) const;

 private:
  struct Sweep {
    SweepTask::Stage stage = SweepTask::Stage::data;
    std::optional<Spread> spread;
    std::optional<Millis> failing_since;
  };

  void start_more();
  void start(const Record& record, Sweep& sweep);

  CoordinatorState& state_;
  std::map<TxnId, Sweep> running_;
  TxnId last_started_ = TxnId::none;
};

}  // namespace cairn::commit
