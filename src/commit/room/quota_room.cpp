#include "commit/room/quota_room.hpp"

#include "commit/protocol/stripes.hpp"

#include "base/units.hpp"

namespace cairn::commit {
namespace {

// The blocked version may wait if others under its quota will drain, or may yet finish. One of its own job
// that stands still is likely to wait for it.
Victim break_quota_deadlock(const CoordinatorState& state, const Line& line, const OpenVersion& blocked,
                            const Quota& quota) {
  if (committed_usage(state.ledger, quota).buffer_bytes > 0) return std::nullopt;
  const OpenVersion* last = &blocked;
  for (const OpenVersion* other : line) {
    if (other->room() == 0 || !covers(quota.prefix, other->record.run)) continue;
    const bool writes = !other->finished() && (!same_job(state.ledger, other->record, blocked.record) ||
                                               other->grew_within(finishing_grace, state.now));
    if (!other->quota && (writes || will_commit(state.ledger, *other))) return std::nullopt;
    last = other;
  }
  return {{last->record.txn, fmt::format("with the other open versions it would pass {}; save fewer at once",
                                         name_buffer_quota(quota))}};
}

// The part of a segment's room that it would not need if all nodes took shards.
double narrowing(const NodeSessions& roster) {
  const ClusterMap& map = roster.map();
  const auto data_part = [&](const std::vector<NodeId>& nodes) {
    const std::uint32_t width = std::max(map.domains.striping(nodes).width, map.protection().narrowest());
    return map.protection().data_part(width - spares_among(width, map.protection()));
  };
  std::vector<NodeId> nodes = active_nodes(map.members);
  std::erase_if(nodes, [&](NodeId node) { return map.avoided(node) && !roster.facts(node).out_of_space; });
  const double usual = data_part(nodes);
  std::erase_if(nodes, [&](NodeId node) { return !map.takes_new_segments(node) || map.spared(node); });
  return std::max(0.0, 1 - data_part(nodes) / usual);
}

}  // namespace

void assess_surcharges(const CoordinatorState& state, const Line& line) {
  std::optional<double> part;
  for (OpenVersion* version : line) {
    if (!version->ranks.unassessed()) continue;
    if (!part) part = state.ledger.quotas().empty() ? 0 : narrowing(state.roster);
    version->ranks.assess(*part);
  }
}

QuotaRoom::QuotaRoom(const Ledger& ledger, const OpenVersions& versions) : ledger_(ledger) {
  for (const auto& [txn, version] : versions.all()) {
    note_grant(version, version.room());
    for (const Quota* quota : quotas_over(ledger, version.record.run))
      uses_[quota].surcharge += version.ranks.surcharge();
  }
}

void QuotaRoom::choose_leaders(const Line& line, const Line& pressing) {
  for (const OpenVersion* version : pressing) {
    for (const Quota* quota : quotas_over(ledger_, version->record.run)) {
      const OpenVersion*& leader = uses_.at(quota).leader;
      if (leader == nullptr || version->room() > leader->room()) leader = version;
    }
  }
  for (const OpenVersion* version : line) {
    for (const Quota* quota : quotas_over(ledger_, version->record.run)) {
      Use& use = uses_.at(quota);
      if (yields(use, *version) && !version->finished()) use.of_others += version->room();
    }
  }
}

QuotaRoom::Left QuotaRoom::left(const std::string& run) const {
  Left least;
  for (const Quota* quota : quotas_over(ledger_, run)) {
    if (!quota->buffer_bytes) continue;
    const auto found = uses_.find(quota);
    const Use use = found != uses_.end() ? found->second : Use{};
    const std::uint64_t used = committed_usage(ledger_, *quota).buffer_bytes + use.open;
    const std::uint64_t bytes =
        less(std::max(*quota->buffer_bytes, *quota->buffer_bytes + use.surcharge), used);
    if (bytes < least.bytes) least = {bytes, quota};
  }
  return least;
}

QuotaRoom::Left QuotaRoom::left(const OpenVersion& version, bool newcomer) const {
  Left least = left(version.record.run);
  for (const Quota* quota : quotas_over(ledger_, version.record.run)) {
    if (!quota->buffer_bytes) continue;
    const Use& use = uses_.at(quota);
    if (newcomer && use.blocks) return {0, quota};
    // One that will not wait is not refused for the half.
    if (!yields(use, version) || version.options.when_full == WhenFull::refuse) continue;
    const std::uint64_t half =
        newcomer && use.blocks_others ? 0 : less(*quota->buffer_bytes / 2, use.of_others);
    if (half < least.bytes) least = {half, quota, true};
  }
  return least;
}

QuotaRoom::Left QuotaRoom::most(const std::string& run) const {
  Left least;
  for (const Quota* quota : quotas_over(ledger_, run)) {
    if (quota->buffer_bytes && *quota->buffer_bytes < least.bytes) least = {*quota->buffer_bytes, quota};
  }
  return least;
}

void QuotaRoom::note_grant(const OpenVersion& version, std::uint64_t bytes) {
  for (const Quota* quota : quotas_over(ledger_, version.record.run)) {
    Use& use = uses_[quota];
    use.open += bytes;
    if (yields(use, version)) use.of_others += bytes;
  }
}

void QuotaRoom::note_blocked(const Left& left) {
  Use& use = uses_.at(left.quota);
  (left.for_leader ? use.blocks_others : use.blocks) = true;
}

Victim find_past_quota(const CoordinatorState& state, const OpenVersions& versions, const Line& line) {
  if (state.ledger.quotas().empty()) return std::nullopt;
  const QuotaRoom quotas(state.ledger, versions);
  for (const OpenVersion* version : line) {
    const Record& record = version->record;
    if (const Status full = check_archive_quotas(state.ledger, record.run, version->ranks.stored());
        !full.ok())
      return {{record.txn, full.message}};
    if (const auto most = quotas.most(record.run);
        less(version->ranks.room() + version->ranks.shortfall(), version->ranks.surcharge()) > most.bytes) {
      return {{record.txn, fmt::format("with its parity it can never fit in {}; write less or have it raised",
                                       name_buffer_quota(*most.quota))}};
    }
  }
  for (const OpenVersion* version : line) {
    if (!version->quota) continue;
    const TxnId txn = version->record.txn;
    const Quota& quota = *version->quota;
    if (version->options.when_full == WhenFull::refuse) {
      return {
          {txn, fmt::format("{} is full of data that is not yet persisted; try again when that has drained",
                            name_buffer_quota(quota))}};
    }
    if (version->record.times.room_wait > version->options.room_wait) {
      return {{txn, fmt::format("{} stayed full for {}; see `cairn du`", name_buffer_quota(quota),
                                format_duration(version->options.room_wait))}};
    }
    if (Victim victim = break_quota_deadlock(state, line, *version, quota)) return victim;
  }
  return std::nullopt;
}

}  // namespace cairn::commit
