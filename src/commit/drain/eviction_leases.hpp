// Tells nodes what they may evict: only what the archive has just been seen to hold. Writers wait for a look
// for as long as the archive answers it. Only an outage clears a version unseen, so that commits go on.
// Silence is an outage only if other nodes meet it too, and an outage of more than one version only if probes
// do. A version that is out alone is evicted last, when neither another nor the drain can make the room.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class EvictionLeases {
 public:
  /// How long writers wait for an archive that does not answer, or for a coordinator.
  static constexpr Millis longest_silence = 3s;

  explicit EvictionLeases(CoordinatorState& state) : state_(state) {}

  /// For how long from now nodes may evict the transaction, unless they are to keep it.
  Millis time_for(TxnId txn);
  /// Whether the archive has answered other looks, but not the one for this transaction.
  bool is_out_alone(TxnId txn) const;
  /// For those whose time was zero or about to be.
  void start_looks();
  /// See Evicting::answered.
  void hear(const std::set<TxnId>& answered);
  /// Any loss goes into its version's record. It waits for `may_record`, which says that the catalog has
  /// been compared with the log, or found to be ahead of it.
  void collect(bool may_record);

 private:
  /// Runs of one task, each on another node.
  struct Tries {
    std::vector<TaskScheduler::Handle> running;
    std::optional<NodeId> last_node;
    Millis last_began{0};
    unsigned count = 0;

    void add(CoordinatorState& state, const CheckTask& task);
    /// Of one that has ended.
    std::optional<TaskResult> take_result();
  };
  struct Look {
    std::optional<ArchiveLoss> loss;  ///< The version's. The look counts only until that changes.
    std::optional<Tries> tries;       ///< While it is under way.
    Status trouble;
    bool out_alone = false;                ///< It has been stuck while the archive answered others.
    std::optional<PackFindings> findings;  ///< Until they are recorded.
    Millis asked{0};
    Millis began{0};
    Millis answered{0};
    Millis good_until{0};
    Millis renew_at{0};
  };
  /// A version, and whether the look is for what it borrows too.
  using Subject = std::pair<TxnId, bool>;

  std::vector<Subject> subjects_for(TxnId txn) const;
  bool archive_is_silent() const;
  /// Whether nobody is to wait for it.
  bool is_stuck(const Look& look) const;
  bool is_needed_for_room(TxnId txn) const;
  void note_answer();
  void try_if_due(const Subject& subject, Look& look);
  void probe(bool any_looks);
  void collect(const Subject& subject, Look& look, bool may_record);

  CoordinatorState& state_;
  std::map<Subject, Look> looks_;
  Tries probes_;
  Millis answered_{0};  ///< When the archive last answered any look or probe, or none ran.
};

}  // namespace cairn::commit
