// Tells nodes what they may evict: only what the archive has just been seen to hold. Writers wait for a look
// for as long as the archive answers it. Only an outage clears a version unseen, so that commits go on.
#pragma once

#include "commit/state.hpp"

namespace cairn::commit {

class Clearance {
 public:
  explicit Clearance(CoordinatorState& state) : state_(state) {}

  /// For how long from now nodes may evict the transaction, unless they are to keep it.
  Millis time_for(TxnId txn);
  /// For those whose time was zero or about to be.
  void start_looks();
  /// See Evicting::answered.
  void hear(const std::set<TxnId>& answered);
  /// Any loss goes into its version's record. It waits for `may_record`, which says that the catalog has
  /// been compared with the log, or found to be ahead of it.
  void collect(bool may_record);

 private:
  struct Look {
    std::optional<Spread> spread;
    Millis asked{0};
    Millis began{0};
    Millis answered{0};
    unsigned tries = 0;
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
  void collect(TxnId txn, Look& look, bool may_record);

  CoordinatorState& state_;
  std::map<Subject, Look> looks_;
  Millis answered_{0};  ///< When the archive last answered any look, or none ran.
};

}  // namespace cairn::commit
