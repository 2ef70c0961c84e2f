#include "commit/core/roll_back.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_revisers = 64;

// Going back ends a term, so revisions that others have made since do not pass for those that were lost.
bool has_revisions(const Ledger& ledger, const HighWater& seen) {
  const std::vector<Reviser>& revisers = ledger.cluster().revisers;
  const auto own = std::ranges::find(revisers, seen.reviser, &Reviser::coordinator);
  if (own == revisers.end())
    return (seen.reviser == 0 || revisers.size() == most_revisers) && seen.revisions <= ledger.revisions();
  return seen.revisions <= (own + 1 == revisers.end() ? ledger.revisions() : own[1].revisions_before);
}

}  // namespace

void note_reviser(CoordinatorState& state) {
  const std::uint64_t self = mix(state.settings.seed);
  ClusterRecord cluster = state.ledger.cluster();
  if (!cluster.revisers.empty() && cluster.revisers.back().coordinator == self) return;
  if (cluster.revisers.size() == most_revisers) cluster.revisers.erase(cluster.revisers.begin());
  cluster.revisers.push_back({self, state.ledger.revisions()});
  state.ledger.save(cluster);
}

HighWater high_water(const CoordinatorState& state) {
  HighWater now{state.settings.incarnation, mix(state.settings.seed), state.ledger.revisions()};
  if (const Record* last = state.ledger.find(state.ledger.last_commit())) {
    now.last_commit = last->txn;
    now.decided = last->times.decided;
    now.order = last->order;
  }
  if (const auto& revisers = state.ledger.cluster().revisers; !revisers.empty())
    now.reviser = revisers.back().coordinator;
  return now;
}

void check_reached(const CoordinatorState& state, const HighWater& seen) {
  if (seen.incarnation < state.settings.incarnation) return;
  const Record* last = state.ledger.find(seen.last_commit);
  const bool has_commit = seen.last_commit == TxnId::none ||
                          (last != nullptr && last->revision > 0 && last->times.decided == seen.decided);
  if (seen.incarnation == state.settings.incarnation && has_revisions(state.ledger, seen) && has_commit)
    return;
  fail(Errc::lost,
       "the cluster has gone back to an older state: it lacks versions or marks that it had when it last "
       "answered this client; put its newer disks back, or connect again to accept the loss");
}

}  // namespace cairn::commit
