// Frees what only pruned versions needed in the archive: a version's data first, then the index that lists
// it.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// Versions that are gone for good, and are joined to each other as bases and heirs.
struct Patch {
  std::vector<TxnId> pruned;
  /// The indexes of their nearest heirs that are kept. A pack passes only from a base to its heirs, so if a
  /// further version needs one, one of these does too.
  std::vector<format::FrameRef> kept;
  /// That of their kept base. It needs none of their own packs, but may need those that they borrowed.
  std::optional<format::FrameRef> base;
};

Patch patch_of(const Ledger& ledger, const Record& pruned);

/// Names what the node must find in its archive before it deletes anything of that run.
void set_conditions(SweepTask& task, const Ledger& ledger, const std::string& run);
/// Whether the archive is known to have no whole version of the run, so that its pruned ones must stay.
bool holds_back_deleting(const Ledger& ledger, const std::string& run);

/// The part of the cluster's pace that is left to the search for strays.
constexpr std::uint32_t stray_names_per_s = 500;

class SweepPlan {
 public:
  explicit SweepPlan(CoordinatorState& state) : state_(state) {}

  void advance();
  /// Whether it is freeing bytes, and not only failing to.
  bool busy() const;
  void describe(Health& health) const;

 private:
  /// For a run's fallback. It serves all of a sweep's tasks, which would otherwise each make their own.
  struct Look {
    TxnId txn = TxnId::none;
    std::optional<Spread> spread;  ///< While it is under way.
    Millis began{0};
    Millis good_until{0};
  };
  struct Sweep {
    SweepTask::Stage stage = SweepTask::Stage::data;
    std::optional<Spread> spread;
    std::optional<Millis> failing_since;
    Look look;

    Status trouble() const;
  };

  void start_more();
  void start(const Record& record, Sweep& sweep);
  bool has_seen(const Look& look, const Record& fallback) const;
  /// Returns whether the sweep may start tasks.
  bool advance_look(const Record& pruned, Look& look);

  CoordinatorState& state_;
  std::map<TxnId, Sweep> running_;
  TxnId last_started_ = TxnId::none;
};

}  // namespace cairn::commit
