#include "commit/room/advice.hpp"

#include <cmath>
#include <ranges>

#include "commit/protocol/stripes.hpp"
#include "commit/room/archive_loss.hpp"
#include "commit/room/fair_shares.hpp"
#include "commit/room/quota_room.hpp"
#include "commit/room/room_ahead.hpp"
#include "format/shard.hpp"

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
    const std::size_t width = StripeChoice(map, group).width();
    if (width > 0) narrowest = std::min(width, narrowest.value_or(width));
  }
  const std::size_t width = narrowest.value_or(map.protection().narrowest());
  return ratio(width, map.protection().data_shards(width));
}

struct ByteCost {
  double stored;
  double on_disk;
};

/// Of each byte put, with the worst compression of the run's recent versions, or else none.
ByteCost cost_of_a_byte(const Ledger& ledger, const std::string& run, Protection protection, double parity) {
  double compression = 0;
  double striping = HUGE_VAL;
  std::size_t heeded = 0;
  for (const auto& [id, txn] :
       ledger.run(run).readable | std::views::reverse | std::views::take(versions_searched)) {
    const Totals& totals = ledger.at(txn).totals;
    // The bytes of a version on a base include those that it did not have to store.
    if (totals.bytes < telling_version_bytes || totals.stored_bytes == 0 || ledger.at(txn).base) continue;
    compression = std::max(compression, ratio(totals.stored_bytes, totals.bytes));
    // Short segments take more room in every version. Those that were narrowed or placed again while nodes
    // were away say nothing of the next, so the best counts, and no more than plain copies.
    const std::uint64_t copies =
        protection.narrowest() * (totals.stored_bytes + totals.segments * format::disk_bytes(0));
    striping = std::min(striping, ratio(std::min(totals.footprint, copies), totals.stored_bytes));
    if (++heeded == versions_heeded) break;
  }
  if (heeded == 0) return {framing, parity * framing};
  return {compression, compression * std::max(striping, parity)};
}

/// The unpersisted versions as their drains will end, each with what all runs have sent by then.
std::vector<std::pair<std::uint64_t, const Record*>> drain_order(const Ledger& ledger) {
  std::map<std::string_view, std::pair<std::uint64_t, const Record*>> last_of_run;
  std::vector<std::pair<std::uint64_t, const Record*>> ends;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    const Record& record = ledger.at(txn);
    auto& last = last_of_run[record.run];
    last = ends.emplace_back(last.first + record.totals.stored_bytes, &record);
  }
  std::ranges::sort(ends, {}, [](const auto& end) { return std::pair(end.first, end.second->order); });
  std::uint64_t runs = last_of_run.size();
  std::uint64_t each = 0;
  std::uint64_t all = 0;
  for (auto& [sent, record] : ends) {
    all += (sent - std::exchange(each, sent)) * runs;
    sent = all;
    if (last_of_run.at(record->run).second == record) --runs;
  }
  return ends;
}

/// How many stored bytes must drain for `room` to come free under the prefix. Room returns a whole version at
/// a time: first that of committed versions, whose runs drain side by side, then that of open ones.
std::uint64_t bytes_to_drain(const Ledger& ledger, const OpenVersions& versions, double parity,
                             std::uint64_t room, std::uint64_t unevenness, std::string_view prefix = "") {
  std::uint64_t stored = 0;
  std::uint64_t freed = 0;
  for (const auto& [sent, record] : drain_order(ledger)) {
    if (!covers(prefix, record->run)) continue;
    stored = sent;
    freed += record->totals.footprint;
    if (freed >= room) return stored;
  }
  freed += unevenness;
  std::map<std::uint64_t, std::uint64_t> claims;
  for (const auto& [txn, version] : versions.all()) {
    if (covers(prefix, version.record.run))
      claims[version.record.order] = version.ranks.room() + version.ranks.shortfall();
  }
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

/// A smaller one costs no more than the look that comes before every eviction.
bool is_read_back(const Ledger& ledger, const Record& record) {
  return record.totals.stored_bytes >= MiB && may_serve_restart(ledger, record.txn);
}

/// The persisted versions that nodes may hold, in the order of eviction, from the first that is read back
/// before it goes, and so holds up those behind it.
std::vector<const Record*> behind_read_backs(const CoordinatorState& state) {
  std::uint64_t oldest = UINT64_MAX;
  for (const NodeId node : state.roster.writable_nodes())
    oldest = std::min(oldest, state.roster.facts(node).evicting.oldest.value_or(UINT64_MAX));
  std::vector<const Record*> line;
  const auto& persisted = state.ledger.persisted();
  for (auto turn = persisted.lower_bound({oldest, TxnId::none}); turn != persisted.end(); ++turn) {
    const Record& record = state.ledger.at(turn->second);
    if (!line.empty() || is_read_back(state.ledger, record)) line.push_back(&record);
  }
  return line;
}

}  // namespace

Advice advise(const CoordinatorState& state, const OpenVersions& versions, const DrainPace& pace,
              bool in_outage, const std::string& run, std::uint64_t bytes) {
  const double parity = parity_factor(state.roster.map());
  const auto [compression, cost] = cost_of_a_byte(state.ledger, run, state.roster.map().protection(), parity);
  const auto largest_in = [&](std::uint64_t room) {
    return whole(static_cast<double>(room - std::min(room, least_footprint)) / cost);
  };
  const Room room = with_kept(state, survey_room(state, versions));
  const std::uint64_t kept = room.unpersisted - state.ledger.unpersisted_totals().footprint;
  const FairShares shares(state.ledger, versions, room, &run);
  const std::uint64_t for_others = room.wanted + (shares.large_ones_drain() ? shares.kept_from(run) : 0);
  const std::uint64_t ahead =
      shares.large_ones_drain() ? shares.offer(run, shares.free_with_overdraft(room)) : 0;
  const std::uint64_t unlimited = std::max(less(room.free(), for_others), ahead);
  const std::vector<const Record*> line = behind_read_backs(state);
  std::uint64_t held_up = 0;
  for (const Record* record : line) held_up += record->totals.footprint;
  const std::uint64_t unevicted = less(free_unevicted(state.roster), room.wanted);
  const std::uint64_t evictable = less(state.roster.live_capacity(), room.used() + room.wanted + held_up);
  const std::uint64_t at_once = in_outage      ? unevicted
                                : held_up == 0 ? UINT64_MAX
                                               : std::max(unevicted, evictable);
  const QuotaRoom quotas(state.ledger, versions);
  const QuotaRoom::Left left = quotas.left(run);
  const std::uint64_t free = std::min({at_once, unlimited, left.bytes});
  const std::uint64_t storable =
      whole(static_cast<double>(archive_headroom(state.ledger, run)) / compression);

  Advice advice{
      .fits = storable > 0 &&
              bytes <= std::min(storable, largest_in(std::min(writable(state.roster.full_capacity()),
                                                              quotas.most(run).bytes))),
      .free_bytes = std::min(storable, largest_in(free))};
  advice.must_wait = advice.fits && (bytes > advice.free_bytes || free < least_footprint);
  if (advice.fits && !advice.must_wait) advice.wait = 0ms;
  // It may wait for nodes that are down, or for what is kept to be let go, and not for the drain.
  if (!advice.must_wait || in_outage || bytes > largest_in(less(room.limit, kept))) return advice;

  const std::uint64_t needed = whole(std::ceil(static_cast<double>(bytes) * cost)) + least_footprint;
  std::uint64_t to_drain = 0;
  if (needed > unlimited || free == unlimited) {
    to_drain = bytes_to_drain(state.ledger, versions, parity,
                              less(room.used() + for_others + needed, room.limit), room.uneven);
  }
  if (left.quota != nullptr && (needed > left.bytes || free == left.bytes)) {
    to_drain = std::max(to_drain, bytes_to_drain(state.ledger, versions, parity, less(needed, left.bytes), 0,
                                                 left.quota->prefix));
  }
  std::uint64_t to_read = 0;
  for (std::uint64_t lacking = less(needed, at_once); const Record* record : line) {
    if (lacking > 0 && is_read_back(state.ledger, *record)) to_read += record->totals.stored_bytes;
    lacking = less(lacking, record->totals.footprint);
  }
  const std::optional<Millis> draining = pace.time_for(to_drain);
  const std::optional<Millis> reading = DrainPace{pace.bytes_per_s}.time_for(to_read);
  if (to_drain + to_read > 0 && draining && reading) advice.wait = *draining + *reading;
  return advice;
}

}  // namespace cairn::commit
