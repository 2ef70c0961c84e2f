// Has the archive checked for the versions that a standing rule keeps in place of those that it would prune.
#pragma once

#include "archive/archive.hpp"
#include "commit/drain/pack_audit.hpp"

namespace cairn::commit {

class StandIns {
 public:
  StandIns(CoordinatorState& state, PackAudit& audit) : state_(state), audit_(audit) {}

  /// Whether the run's stand-ins have been found whole since it was last `done`. If not, these are checked,
  /// and take_checked_runs then gives the run. It does so too if its `unshown` have changed.
  bool are_seen(const std::string& run, const std::vector<const Record*>& records) {
    Check& check = checks_[run];
    // Later ones are found whole as they are persisted. To wait for those too could starve a quick run's
    // rule.
    if (check.call == 0) {
      check.call = state_.random();
      check.began = state_.now;
      check.newest = state_.ledger.run(run).readable.rbegin()->first;
    }
    check.awaited.clear();
    for (const Record* record : records) {
      if (record->version <= check.newest && !check.seen.contains(record->txn))
        check.awaited.insert(record->txn);
    }
    return check.awaited.empty();
  }
  void done(const std::string& run) { checks_.erase(run); }
  /// The stand-ins whose check keeps failing. It goes on until it passes, or until `forget`.
  std::set<VersionId> unshown(const std::string& run) const {
    std::set<VersionId> versions;
    for (auto [entry, end] = failures_.equal_range(run); entry != end; ++entry)
      versions.insert(state_.ledger.at(entry->second.txn).version);
    return versions;
  }
  void forget(const std::string& run) { failures_.erase(run); }
  /// Whether the run's rule has only just begun to wait for its checks.
  bool prunes_soon(const std::string& run) const {
    const auto check = checks_.find(run);
    return check != checks_.end() && state_.now - check->second.began < query::ByTxn::longest_wait;
  }

  std::set<std::string> take_checked_runs() {
    std::set<std::string> runs;
    for (auto& [run, check] : checks_) {
      if (!check.awaited.empty() && collect(run, check)) runs.insert(run);
    }
    std::erase_if(failures_, [&](const auto& entry) {
      const bool passed = audit_.passes(entry.second);
      if (passed) runs.insert(entry.first);
      return passed;
    });
    return runs;
  }

 private:
  static constexpr int most_at_once = 8;

  struct Check {
    std::uint64_t call = 0;
    VersionId newest = 0;
    std::set<TxnId> awaited;
    std::set<TxnId> seen;  ///< Whole, or with a loss that is now in its record.
    Millis began{0};
  };

  bool collect(const std::string& run, Check& check) {
    int running = 0;
    for (auto txn = check.awaited.begin(); txn != check.awaited.end() && running < most_at_once;) {
      if (const query::CheckArchived question{*txn, check.call}; audit_.passes(question)) {
        check.seen.insert(*txn);
      } else if (audit_.keeps_failing(*txn)) {
        failures_.emplace(run, question);
      } else {
        ++running, ++txn;
        continue;
      }
      txn = check.awaited.erase(txn);
    }
    return check.awaited.empty();
  }

  CoordinatorState& state_;
  PackAudit& audit_;
  std::map<std::string, Check> checks_;
  std::multimap<std::string, query::CheckArchived> failures_;
};

}  // namespace cairn::commit
