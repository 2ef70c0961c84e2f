// Has the archive checked for the versions that a standing rule keeps in place of those that it would prune.
#pragma once

#include "archive/archive.hpp"
#include "commit/drain/pack_audit.hpp"

namespace cairn::commit {

class StandIns {
 public:
  /// A rule prunes after every checkpoint, so it has only so many checked.
  static constexpr std::size_t most_checked = 8;

  StandIns(CoordinatorState& state, PackAudit& audit) : state_(state), audit_(audit) {}

  /// Whether the run's stand-ins have been found whole since it was last `done`. If not, these are checked,
  /// and take_checked_runs then gives the run.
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
  /// Whether the run's rule has only just begun to wait for its checks.
  bool prunes_soon(const std::string& run) const {
    const auto check = checks_.find(run);
    return check != checks_.end() && state_.now - check->second.began < query::ByTxn::longest_wait;
  }

  std::set<std::string> take_checked_runs() {
    std::set<std::string> runs;
    for (auto& [run, check] : checks_) {
      if (!check.awaited.empty() && state_.now >= check.due && collect(check)) runs.insert(run);
    }
    return runs;
  }

 private:
  static constexpr Millis rest_after_failure = 1s;

  struct Check {
    std::uint64_t call = 0;
    VersionId newest = 0;
    std::set<TxnId> awaited;
    std::set<TxnId> seen;  ///< Whole, or with a loss that is now in its record.
    Millis began{0};
    Millis due{0};
  };

  bool collect(Check& check) {
    std::erase_if(check.awaited, [&](TxnId txn) {
      const std::optional<Status> checked =
          state_.ledger.at(txn).archived() ? audit_.outcome({txn, check.call}) : Status{};
      if (!checked) return false;
      if (checked->ok() || archive::in_cold_storage(*checked)) return check.seen.insert(txn), true;
      check.due = state_.now + rest_after_failure;
      return false;
    });
    return check.awaited.empty();
  }

  CoordinatorState& state_;
  PackAudit& audit_;
  std::map<std::string, Check> checks_;
};

}  // namespace cairn::commit
