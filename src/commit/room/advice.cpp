#include "commit/room/advice.hpp"

#include <cmath>
#include <ranges>

#include "commit/protocol/stripes.hpp"
#include "commit/room/archive_loss.hpp"
#include "commit/room/room.hpp"

namespace cairn::commit {
namespace {

// In a smaller version the index and the padding drown what compression did.
constexpr std::uint64_t telling_version_bytes = MiB;
constexpr std::size_t versions_searched = 16;
constexpr std::size_t versions_heeded = 3;
// Frame headers, the index and the padding of shards, for data that does not compress.
constexpr double framing = 1.005;
// One page on each of three nodes, for the data and again for the index, and the keys.
constexpr std::uint64_t least_footprint = 32 * KiB;

double ratio(std::uint64_t a, std::uint64_t b) { return static_cast<double>(a) / static_cast<double>(b); }

std::uint64_t whole(double bytes) { return static_cast<std::uint64_t>(std::min(bytes, 0x1p62)); }

/// Disk bytes for each stored byte, in the narrowest group that can be written.
double parity_factor(const ClusterMap& map) {
  std::optional<std::size_t> narrowest;
  for (const Group& group : map.groups) {
    const std::size_t width = StripeChoice(map, group, [](NodeId) { return true; }).width();
    if (width > 0) narrowest = std::min(width, narrowest.value_or(width));
  }
  const std::size_t width = narrowest.value_or(limits::parity_shards + 1);
  return ratio(width, width - limits::parity_shards);
}

/// Disk bytes for each byte put: the worst of the run's recent versions, or else no compression.
double cost_of_a_byte(const Ledger& ledger, const std::string& run, double parity) {
  double worst = 0;
  std::size_t heeded = 0;
  for (const auto& [id, txn] :
       ledger.run(run).readable | std::views::reverse | std::views::take(versions_searched)) {
    const Totals& totals = ledger.at(txn).totals;
    // The bytes of a version on a base include those that it did not have to store.
    if (totals.bytes < telling_version_bytes || ledger.at(txn).base) continue;
    worst = std::max(
        {worst, ratio(totals.footprint, totals.bytes), ratio(totals.stored_bytes, totals.bytes) * parity});
    if (++heeded == versions_heeded) break;
  }
  return worst > 0 ? worst : parity * framing;
}

/// How many stored bytes must drain for `room` to come free. Room returns a whole version at a time: first
/// that of committed versions, then that of open ones.
std::uint64_t bytes_to_drain(const Ledger& ledger, const OpenVersions& versions, double parity,
                             std::uint64_t room, std::uint64_t unevenness) {
  std::uint64_t stored = 0;
  std::uint64_t freed = 0;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    stored += ledger.at(txn).totals.stored_bytes;
    freed += ledger.at(txn).totals.footprint;
    if (freed >= room) return stored;
  }
  freed += unevenness;
  std::map<std::uint64_t, std::uint64_t> claims;
  for (const auto& [txn, version] : versions.all())
    claims[version.record.order] = version.ranks.room() + version.ranks.shortfall();
  for (auto claim = claims.begin(); claim != claims.end() && freed < room; ++claim) {
    stored += whole(static_cast<double>(claim->second) / parity);
    freed += claim->second;
  }
  return stored;
}

/// Every node takes as much of a version as the fullest.
std::uint64_t free_unevicted(const NodeSessions& roster) {
  const std::vector<NodeId> nodes = roster.writable_nodes();
  const auto free_on = [&](NodeId node) { return roster.facts(node).evicting.free_bytes; };
  return nodes.empty() ? 0 : free_on(std::ranges::min(nodes, {}, free_on)) * nodes.size();
}

}  // namespace

Advice advise(const CoordinatorState& state, const OpenVersions& versions, const DrainPace& pace,
              bool in_outage, const std::string& run, std::uint64_t bytes) {
  const double parity = parity_factor(state.roster.map());
  const double cost = cost_of_a_byte(state.ledger, run, parity);
  const auto largest_in = [&](std::uint64_t room) {
    return whole(static_cast<double>(room - std::min(room, least_footprint)) / cost);
  };
  const Room room = with_kept(state, survey_room(state, versions));
  const std::uint64_t kept = room.unpersisted - state.ledger.unpersisted_totals().footprint;
  const std::uint64_t usable = in_outage ? std::min(room.free(), free_unevicted(state.roster)) : room.free();
  const std::uint64_t free = usable - std::min(usable, room.wanted);

  Advice advice{.fits = bytes <= largest_in(writable(state.roster.full_capacity())),
                .free_bytes = largest_in(free)};
  advice.must_wait = advice.fits && (bytes > advice.free_bytes || free < least_footprint);
  if (advice.fits && !advice.must_wait) advice.wait = 0ms;
  // It may wait for nodes that are down, or for what is kept to be let go, and not for the drain.
  if (!advice.must_wait || in_outage || bytes > largest_in(room.limit - std::min(room.limit, kept)))
    return advice;

  const std::uint64_t needed = whole(std::ceil(static_cast<double>(bytes) * cost)) + least_footprint;
  const std::uint64_t all = room.used() + room.wanted + needed;
  advice.wait = pace.time_for(
      bytes_to_drain(state.ledger, versions, parity, all - std::min(all, room.limit), room.uneven));
  return advice;
}

}  // namespace cairn::commit
