// Tells nodes what they may evict: only what the archive has just been seen to hold. A look that fails or is
// silent clears nothing. It only moves its version to the end of the line, and is tried until it ends.
#pragma once

#include "commit/core/state.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

class EvictionLeases {
 public:
  explicit EvictionLeases(CoordinatorState& state) : state_(state) {}

  struct Lease {
    Millis time{0};      ///< For how long from now nodes may evict it, unless they are to keep it.
    bool stuck = false;  ///< A look that it needs has had no answer for long.
  };
  Lease ask(TxnId txn);
  /// For those whose time was zero or about to be.
  void start_looks();
  /// See Evicting::answered.
  void hear(const std::set<TxnId>& answered);
  /// Any loss goes into its version's record. It waits for `may_record`, which says that the catalog has
  /// been compared with the log, or found to be ahead of it.
  void collect(bool may_record);
  bool any_stuck() const {
    return std::ranges::any_of(looks_, [](const auto& entry) { return entry.second.stuck; });
  }
  void describe(Health& health) const;

 private:
  /// Runs of one part of a look, each on another node.
  struct Tries {
    std::vector<TaskScheduler::Handle> running;
    std::optional<NodeId> last_node;
    Millis last_began{0};
    unsigned count = 0;
    std::optional<PackFindings> findings;  ///< Until they are recorded.
    Millis ended{0};

    void add(CoordinatorState& state, const CheckTask& task);
    /// Of one that has ended.
    std::optional<TaskResult> take_result();
  };
  struct Look {
    std::optional<ArchiveLoss> loss;  ///< The version's. The look counts only until that changes.
    std::vector<Tries> parts;         ///< While it is under way.
    Status trouble;
    bool stuck = false;  ///< Until it ends.
    bool repeated = false;
    bool untold = false;  ///< No node has asked since it ended.
    Millis asked{0};
    Millis began{0};
    Millis answered{0};
    Millis last_silent{0};
    Millis good_until{0};
    Millis renew_at{0};
    /// Till `good_until`, a glance at a few packs is enough to make it fresh again.
    Millis fresh_until{0};
    Millis glance_at{0};
    Tries glance;

    void refresh(Millis now, Millis took);
  };
  /// A version, and whether the look is for what it borrows too.
  using Subject = std::pair<TxnId, bool>;
  /// The first heirs of a pruned version that are neither pruned nor aborted, as of the last question.
  struct Heirs {
    std::vector<TxnId> txns;
    Millis asked{0};
  };

  std::vector<const Record*> nearest_heirs(const Record& base);
  std::vector<Subject> subjects_for(TxnId txn);
  void glance_if_due(const Subject& subject, Look& look);
  void collect_glance(Look& look);
  void try_if_due(const Subject& subject, Look& look);
  void collect(const Subject& subject, Look& look, bool may_record);

  CoordinatorState& state_;
  std::map<Subject, Look> looks_;
  std::map<TxnId, Heirs> heirs_;
};

}  // namespace cairn::commit
