// When a job's time is short, each run's restart point drains before the run's other versions.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

class Hurry {
 public:
  /// Chooses the versions that go first. A run's choice stands until that version is persisted, or else quick
  /// commits would let none arrive. It is made anew if it is the `last`.
  void choose(const Ledger& ledger, bool last);
  /// The unpersisted versions that wait for a chosen one, as it needs none of them. The log can keep their
  /// places.
  std::set<TxnId> deferred(const Ledger& ledger) const;

 private:
  std::map<std::string, TxnId> chosen_;
};

}  // namespace cairn::commit
