// Joins the records of old members that have diverged. No I/O.
//
// A coordinator loaded its records from any one member, so what any member shows may have been acknowledged.
// Each rule below only moves a record forward, so a member that merely lags adds nothing, and a join that is
// cut short can be repeated.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "upgrade/summary.hpp"

namespace cairn::upgrade {

class Merge {
 public:
  /// Placement groups, restart picks and the position in the archive's log are taken from `base` alone.
  explicit Merge(KeyValues base) : records_(std::move(base)), ledger_(records_) {}

  /// Takes the versions, marks, fences, rules, credentials and members in which another member is ahead.
  void add(const commit::Ledger& other);
  void add(const commit::Record& theirs);
  /// The same for an old member with these records. etcd keeps no checksums, so one that the others outvote
  /// may be damaged. It gives only what can delete nothing: commits, fences and revocations.
  void add(const KeyValues& other, WriteNumber last_write, const Summaries& members);

  /// A version that is open, and may have been since before the last coordinator's term. That one may have
  /// found it committed on a member that has not been added, and acknowledged it.
  const commit::Record* find_in_doubt(Term last) const;

  struct Merged {
    KeyValues records;
    std::vector<std::string> findings;  ///< A sentence for each version that was taken, or given up.
  };
  Merged finish() &&;

 private:
  void add_run(const std::string& name, const commit::Ledger::Run& theirs);
  void add_grant(const commit::Grant& theirs);
  void add_members(const Membership& theirs);
  bool lacks_base(const commit::Record& theirs) const;
  /// Whether its run has another version under its ID, or no longer has its base's line.
  bool is_displaced(const commit::Record& theirs) const;
  void keep(const commit::Record& theirs);
  /// Returns the versions that it has moved to other runs, each after its base.
  std::vector<TxnId> settle_contested();
  void restore_invariants();

  KeyValues records_;
  commit::Ledger ledger_;
  std::map<TxnId, std::string> findings_;
  std::map<TxnId, commit::Record> contested_;  ///< Commits that are judged once all members have been added.
};

}  // namespace cairn::upgrade
