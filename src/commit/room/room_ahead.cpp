#include "commit/room/room_ahead.hpp"

#include "commit/ledger/line.hpp"

namespace cairn::commit {
namespace {

// Every node asks, and the answer takes a pass over all runs.
constexpr Millis figure_lasts = 500ms;
constexpr Millis least_active_for = 1h;
// Each node names all that it passes over in every question, and a chain of bases may have no end.
constexpr int most_bases = 64;

// That of its newest version, or 0 once it has been idle for twice its last interval.
std::uint64_t next_footprint(const CoordinatorState& state, const Ledger::Run& run) {
  if (run.readable.empty()) return 0;
  const Record& newest = state.ledger.at(run.readable.rbegin()->second);
  const Millis interval = last_interval(state.ledger, run);
  const bool active = newest.times.decided > 0ms &&
                      state.since(newest.times.decided) < std::max(least_active_for, 2 * interval);
  return active || !run.open.empty() ? newest.totals.footprint : 0;
}

// If they could not all be in the buffer, to spare some lenders would only cost the room ahead.
std::set<TxnId> needed_to_restart(const CoordinatorState& state, const Ledger::Run& run, const Record* point,
                                  std::uint64_t capacity) {
  if (point == nullptr) return {};
  std::set needed{point->txn};
  if (!point->borrowed) return needed;
  std::uint64_t footprint = point->totals.footprint;
  for (const auto& [version, bytes] : *point->borrowed) {
    if (const Record* lender = committed_as(state.ledger, run, version)) {
      needed.insert(lender->txn);
      footprint += lender->totals.footprint;
    }
  }
  return footprint <= capacity ? needed : std::set{point->txn};
}

}  // namespace

std::uint64_t RoomAhead::free_bytes(const CoordinatorState& state, const OpenVersions& versions) {
  const std::pair basis(state.ledger.last_commit(), state.ledger.readings());
  if (std::exchange(basis_, basis) == basis && state.now < good_until_) return free_bytes_;
  good_until_ = state.now + figure_lasts;
  std::uint64_t all = 0;
  std::uint64_t open = 0;
  spared_.clear();
  restarting_.clear();
  const std::uint64_t capacity = state.roster.live_capacity();
  for (const auto& [name, run] : state.ledger.runs()) {
    const std::uint64_t next = next_footprint(state, run);
    const auto spare = [&, &of = run](const Record* point, bool awaited) {
      std::set<TxnId> needed = needed_to_restart(state, of, point, capacity);
      if (awaited) restarting_.insert(needed.begin(), needed.end());
      spared_.merge(needed);
    };
    const bool present = state.parties.count(name, run.record.owner, Standing::present) > 0;
    if (next > 0 || present) spare(restart_point(state.ledger, run), present);
    // A job may go back to an older version.
    for (const TxnId txn : run.being_read) spare(state.ledger.find(txn), true);
    if (versions.is_shut_out(run)) continue;
    std::uint64_t wanted = next * state.settings.versions_ahead;
    for (const auto& [version, txn] : run.open) {
      const OpenVersion& one = versions.all().at(txn);
      wanted -= std::min(wanted, one.room());
      open += std::max(next, one.room() + one.ranks.shortfall());
    }
    all += wanted;
  }
  // Versions grow, and are not spread evenly: a small one lies on only a few nodes.
  const std::uint64_t nodes = std::max<std::size_t>(state.roster.writable_nodes().size(), 1);
  writers_bytes_ = (open > 0 ? open : all) / nodes * 17 / 16;
  return free_bytes_ = (all + all / 8) / nodes + std::min(all, capacity / nodes / 64);
}

bool may_serve_restart(const Ledger& ledger, TxnId txn) {
  const Record* record = ledger.find(txn);
  const Record* heir = record != nullptr ? restart_point(ledger, ledger.run(record->run)) : nullptr;
  if (heir != nullptr && heir == record) return true;
  for (int bases = 0; bases < most_bases && heir != nullptr && heir->base; ++bases) {
    if (heir->base->txn == txn) return true;
    heir = ledger.find(heir->base->txn);
  }
  return false;
}

}  // namespace cairn::commit
