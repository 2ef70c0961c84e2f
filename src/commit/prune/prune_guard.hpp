// What a standing rule must see in the archive before it prunes: the version that the run falls back on, and
// the others that stay in place of those that go.
#pragma once

#include "commit/drain/evidence.hpp"

namespace cairn::commit {

class PruneGuard {
 public:
  PruneGuard(CoordinatorState& state, Evidence& evidence) : state_(state), evidence_(evidence) {}

  /// The runs for which a check has ended. Call it in every step, before the others.
  std::set<std::string> take_checked_runs();
  /// Those of `due`, which are in order, that may go now. For the rest the archive is checked.
  std::vector<VersionId> may_prune(const std::string& run, const std::vector<VersionId>& due,
                                   const std::vector<const Record*>& stand_ins);
  /// The stand-ins whose check keeps failing. It goes on until it passes, or until `forget_unshown`.
  std::set<VersionId> unshown(const std::string& run) const;
  void forget_unshown(const std::string& run) { failures_.erase(run); }
  /// Whether the run's rule has only just begun to wait for its checks.
  bool prunes_soon(const std::string& run) const;

 private:
  /// The checks of a run's stand-ins for one prune.
  struct Round {
    std::uint64_t call = 0;
    VersionId newest = 0;
    Millis began{0};
    std::set<TxnId> awaited;
    std::set<TxnId> seen;  ///< Whole, or with a loss that is now in its record.
  };
  struct Fallback {
    query::CheckArchived query;
    VersionId newest = 0;  ///< That was persisted.
    bool fresh = false;    ///< The fallback had just been.
    std::vector<VersionId> pruned;
  };

  bool keeps_failing(TxnId txn) const { return evidence_.row({Evidence::Kind::whole, txn}).keeps_failing(); }
  bool collect(const std::string& run, Round& round);
  std::vector<VersionId> allowed_by_fallback(const std::string& run, const std::vector<VersionId>& due);

  CoordinatorState& state_;
  Evidence& evidence_;
  std::map<std::string, Round> rounds_;
  std::multimap<std::string, query::CheckArchived> failures_;
  std::map<std::string, Fallback> doubted_;
  std::map<std::string, Fallback> passed_;  ///< In this step.
  std::set<TxnId> just_persisted_;          ///< The publisher has found all of these.
};

}  // namespace cairn::commit
