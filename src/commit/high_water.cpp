#include "commit/high_water.hpp"

#include "commit/state.hpp"

namespace cairn::commit {

HighWater high_water(const CoordinatorState& state) {
  HighWater now{state.settings.incarnation, mix(state.settings.seed), state.ledger.revisions()};
  if (const Record* last = state.ledger.find(state.ledger.last_commit())) {
    now.last_commit = last->txn;
    now.decided = last->times.decided;
    now.order = last->order;
  }
  return now;
}

void check_reached(const CoordinatorState& state, const HighWater& seen) {
  if (seen.incarnation < state.settings.incarnation) return;
  const Record* last = state.ledger.find(seen.last_commit);
  const bool has_commit = seen.last_commit == TxnId::none ||
                          (last != nullptr && last->revision > 0 && last->times.decided == seen.decided);
  if (seen.incarnation == state.settings.incarnation && seen.revisions <= state.ledger.revisions() &&
      has_commit)
    return;
  fail(Errc::lost,
       "the cluster has gone back to an older state: it lacks versions or marks that it had when it last "
       "answered this client; put its newer disks back, or connect again to accept the loss");
}

}  // namespace cairn::commit
