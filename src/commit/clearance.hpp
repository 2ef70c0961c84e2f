// Tells nodes what they may evict: only what the archive has just been seen to hold.
#pragma once

#include "commit/state.hpp"

namespace cairn::commit {

class Clearance {
 public:
  explicit Clearance(CoordinatorState& state) : state_(state) {}

  /// For how long from now nodes may evict the transaction, unless they are to keep it.
  Millis time_for(TxnId txn);
  /// For those whose time was zero or about to be. Call it only once the catalog has been compared with the
  /// log, or found to be ahead of it.
  void start_looks();
  /// Any loss goes into its version's record.
  void collect();

 private:
  struct Look {
    std::optional<Spread> spread;
    Millis asked{0};
    Millis began{0};
    Millis good_until{0};
    Millis renew_at{0};
  };
  /// A version, and whether the look is for what it borrows too.
  using Subject = std::pair<TxnId, bool>;

  std::vector<Subject> subjects_for(TxnId txn) const;
  void collect(TxnId txn, Look& look);

  CoordinatorState& state_;
  std::map<Subject, Look> looks_;
};

}  // namespace cairn::commit
