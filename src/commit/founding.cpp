#include "commit/founding.hpp"

#include <set>

#include "commit/groups.hpp"

namespace cairn::commit {

bool Remains::Gap::may_hide(const std::string& run, VersionId version) const {
  const auto known = known_from.find(run);
  return known == known_from.end() || version < known->second;
}

std::string Remains::Gap::describe() const {
  return fmt::format("the archive's log has a gap from entry {} to {}", first, next - 1);
}

void Remains::skip(std::uint64_t next) {
  // The first entry records nothing.
  const std::uint64_t first = std::max<std::uint64_t>(std::exchange(log_position, next), 1);
  if (first < next) gap = Gap{first, next, archived.size()};
}

void Remains::take(Incarnation incarnation, std::string_view payload, std::uint64_t founding,
                   Incarnation own) {
  LogPayload parsed = incarnation == 0 ? LogPayload{} : parse_log_payload(payload);
  ++log_position;
  if (incarnation == 0) return;
  if (!parsed.adopted.empty()) adopted[incarnation].insert(parsed.adopted.begin(), parsed.adopted.end());
  if (founding != 0 && parsed.founding == founding) {
    entered = true;
    return;
  }
  superseded |= incarnation >= own;
  last_incarnation = incarnation;
  log_start = std::max(log_start, parsed.whole_from);
  if (gap && gap->next <= log_start) gap.reset();
  if (gap) {
    gap->pruned.insert(parsed.unswept.begin(), parsed.unswept.end());
    for (const Record& record : parsed.records) {
      if (record.state == State::persisted &&
          (record.revision == 1 || std::ranges::count(parsed.marked_early, record.txn) > 0))
        gap->known_from.try_emplace(record.run, record.version);
    }
  }
  std::ranges::move(parsed.records, std::back_inserter(archived));
  std::ranges::move(parsed.copies, std::back_inserter(archived));
}

namespace {

constexpr std::size_t adopted_per_entry = 16'384;

bool has_adopted(const Remains& remains, Incarnation incarnation, TxnId txn) {
  const auto found = remains.adopted.find(incarnation);
  return found != remains.adopted.end() && found->second.contains(txn);
}

// What a gap may have held is assumed to have been said, as far as it can be taken back by hand.
void allow_for_gap(const Remains& remains, std::map<TxnId, Record>& latest) {
  const Remains::Gap& gap = *remains.gap;
  std::set<TxnId> seen_since;
  for (const Record& record : std::span(remains.archived).subspan(gap.records_before))
    seen_since.insert(record.txn);
  for (auto& [txn, record] : latest) {
    if (record.state != State::persisted) continue;
    const Record before = record;
    if (gap.pruned.contains(txn)) {
      record.state = State::pruned;
    } else {
      record.pinned |= !seen_since.contains(txn);
      record.unfit |= !seen_since.contains(txn) || gap.may_hide(record.run, record.version);
    }
    if (record != before) ++record.revision;
  }
}

}  // namespace

void restore_versions(Ledger& ledger, const Remains& remains) {
  std::map<TxnId, Record> latest;
  std::map<std::pair<std::string, VersionId>, TxnId> by_id;
  const auto take = [&](const Record& record) {
    const auto [known, fresh] = latest.try_emplace(record.txn, record);
    TxnId& holder = by_id.try_emplace({record.run, record.version}, record.txn).first->second;
    // A copy may show a lost attempt for the first time after the one that replaced it.
    if (fresh && (record.state != State::lost || latest.at(holder).state == State::lost)) holder = record.txn;
    if (record.revision > known->second.revision) known->second = record;
  };
  for (const Record& record : remains.archived) take(record);
  if (remains.gap) allow_for_gap(remains, latest);

  // What an earlier incarnation committed was either taken over by the last one that served, or given up.
  // An entry in the log does not show that one served: its founding may have been cut short.
  std::set<TxnId> archived;
  Incarnation served = 0;
  for (const auto& [txn, record] : latest) {
    archived.insert(txn);
    served = std::max(served, incarnation_of(txn));
  }
  for (const Testimony& testimony : remains.testimonies) served = std::max(served, testimony.incarnation);
  served = std::min(served, remains.last_incarnation);
  // Each incarnation numbers the commits afresh.
  std::multimap<std::pair<Incarnation, std::uint64_t>, const Record*> attested;
  for (const auto& [incarnation, record] : remains.testimonies) {
    if ((incarnation >= served || has_adopted(remains, served, record.txn)) && !archived.contains(record.txn))
      attested.emplace(std::pair(incarnation, record.order), &record);
  }
  for (const auto& [order, record] : attested) {
    const auto rival = by_id.find({record->run, record->version});
    const bool written_again = rival != by_id.end() && archived.contains(rival->second) &&
                               latest[rival->second].state != State::lost;
    // A run is persisted in order, so this one's entry was in the gap, and the testimony is out of date.
    const bool passed = remains.gap && remains.gap->known_from.contains(record->run) &&
                        remains.gap->may_hide(record->run, record->version);
    if (!written_again && !passed) take(*record);
  }

  for (const auto& [id, txn] : by_id) {
    if (ledger.find(txn) != nullptr || ledger.run(id.first).readable.contains(id.second)) continue;
    Record record = latest.at(txn);
    record.order = ledger.next_order();
    if (const Record* base = record.base ? ledger.find(record.base->txn) : nullptr;
        record.state == State::committed && record.base && (base == nullptr || !base->readable())) {
      record.state = State::lost;
      record.ending = failure(Errc::lost, "{} is lost: its base, version {}, is gone", name_of(record),
                              record.base->version);
      ++record.revision;
    }
    ledger.save(record);
  }
}

std::optional<LogPayload> next_adoption(const Ledger& ledger, const Remains& remains, Incarnation own) {
  LogPayload payload{ledger.cluster().founding};
  for (const auto& [order, txn] : ledger.unpersisted()) {
    if (payload.adopted.size() < adopted_per_entry && !has_adopted(remains, own, txn))
      payload.adopted.push_back(txn);
  }
  return payload.adopted.empty() || remains.superseded ? std::nullopt : std::optional(std::move(payload));
}

void found(Ledger& ledger, const Remains& remains, const Membership& members) {
  restore_versions(ledger, remains);
  ledger.save(members);
  ledger.save(remains.groups.empty() ? first_groups(members) : remains.groups);
  ledger.save(ClusterRecord{ledger.cluster().founding, true, remains.log_position,
                            std::string(remains.superseded ? superseded_message : ""), remains.log_start,
                            remains.gap ? remains.gap->describe() : ""});
}

}  // namespace cairn::commit
