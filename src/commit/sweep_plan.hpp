// Frees what only pruned versions needed in the archive: a version's data first, then the index that lists
// it.
#pragma once

#include "commit/state.hpp"

namespace cairn::commit {

/// The indexes of the nearest versions that are kept and may refer to the same packs as a pruned one.
/// A pack passes only from a base to its heirs, so if a further version needs one, one of these does too.
std::vector<format::FrameRef> nearest_kept(const Ledger& ledger, const Record& pruned);

class SweepPlan {
 public:
  explicit SweepPlan(CoordinatorState& state) : state_(state) {}

  void advance();
  void describe(Health& health) const;

 private:
  struct Sweep {
    SweepTask::Stage stage = SweepTask::Stage::data;
    std::optional<Spread> spread;
  };

  void start(const Record& record, Sweep& sweep);

  CoordinatorState& state_;
  std::map<TxnId, Sweep> running_;
};

}  // namespace cairn::commit
