#include "commit/founding.hpp"

#include <set>

#include "commit/groups.hpp"
#include "commit/survivors.hpp"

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

void Remains::allow_for(const Survivors& survivors) {
  // A lost end of the log becomes a gap, which the new catalog then mends.
  log_position = std::max(log_position, survivors.log_position);
  if (gap && gap->next <= survivors.log_position) gap.reset();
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

// An entry in the log does not show that an incarnation served: its founding may have been cut short.
Incarnation last_to_serve(const Remains& remains, const Survivors& survivors) {
  Incarnation served = 0;
  for (const auto* records : {&remains.archived, &survivors.versions}) {
    for (const Record& record : *records) served = std::max(served, incarnation_of(record.txn));
  }
  for (const Testimony& testimony : remains.testimonies) served = std::max(served, testimony.incarnation);
  return std::min(served, remains.last_incarnation);
}

// Adds what the survivor knows beyond the log's record of the same attempt.
void amend(Record& logged, const Record& survivor) {
  if (survivor.revision == logged.revision) logged.swept |= survivor.swept;
  if (survivor.revision <= logged.revision) return;
  const Record before = std::exchange(logged, survivor);
  logged.published = std::max(survivor.published, before.revision);
  // A prune that is not carried over has cleared them.
  if (survivor.readable()) logged.attributes = before.attributes;
  if (survivor.state != State::committed) return;
  logged.state = before.state;
  logged.ending = before.ending;
  logged.times = before.times;
}

}  // namespace

void restore_versions(Ledger& ledger, const Remains& remains) {
  std::map<TxnId, Record> latest;
  std::vector<TxnId> first_seen;
  const auto take = [&](const Record& record) {
    const auto [known, fresh] = latest.try_emplace(record.txn, record);
    if (fresh) first_seen.push_back(record.txn);
    if (record.revision > known->second.revision) known->second = record;
  };
  for (const Record& record : remains.archived) take(record);
  // What an earlier incarnation had yet to publish was either taken over by the last one that served, or
  // given up.
  const Survivors& survivors = ledger.survivors();
  const Incarnation served = last_to_serve(remains, survivors);
  const bool current = survivors.incarnation >= served;
  for (const Record& record : survivors.versions) {
    if (const auto logged = latest.find(record.txn); logged != latest.end()) {
      if (current || record.published >= record.revision) amend(logged->second, record);
    } else if (record.state != State::committed && (current || record.published > 0)) {
      take(record);
    }
  }
  if (remains.gap) allow_for_gap(remains, latest);

  // Each incarnation numbers the commits afresh.
  std::multimap<std::pair<Incarnation, std::uint64_t>, const Record*> attested;
  const auto attest = [&](Incarnation incarnation, const Record& record) {
    if ((incarnation >= served || has_adopted(remains, served, record.txn)) && !latest.contains(record.txn))
      attested.emplace(std::pair(incarnation, record.order), &record);
  };
  for (const auto& [incarnation, record] : remains.testimonies) attest(incarnation, record);
  // A survivor may be of a write that was never acknowledged, and was then made again with another index.
  std::map<TxnId, std::uint32_t> noted;
  for (const auto& [order, record] : attested)
    noted[record->txn] = std::max(noted[record->txn], record->revision);
  for (const Record& record : survivors.versions) {
    if (record.revision > noted[record.txn]) attest(survivors.incarnation, record);
  }
  for (const auto& [order, record] : attested) {
    // A run is persisted in order, so this one's entry was in the gap, and the testimony is out of date.
    const bool passed = remains.gap && remains.gap->known_from.contains(record->run) &&
                        remains.gap->may_hide(record->run, record->version);
    if (!passed) take(*record);
  }

  // An ID is written again only by a catalog that has lost or forgotten its holder. A mended log repeats
  // records in any order, so their places decide only where nothing else does.
  const auto claim = [&](TxnId txn) {
    const Record& record = latest.at(txn);
    return std::tuple(record.state != State::lost, incarnation_of(txn), record.state != State::committed,
                      record.readable());
  };
  std::map<std::pair<std::string, VersionId>, TxnId> by_id;
  for (const TxnId txn : first_seen) {
    TxnId& holder = by_id.try_emplace({latest.at(txn).run, latest.at(txn).version}, txn).first->second;
    if (claim(txn) >= claim(holder)) holder = txn;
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
  allow_for_lag(ledger);
  ledger.save(members);
  ledger.save(remains.groups.empty() ? first_groups(members) : remains.groups);
  ledger.save(ClusterRecord{ledger.cluster().founding, true, remains.log_position,
                            std::string(remains.superseded ? superseded_message : ""), remains.log_start,
                            remains.gap ? remains.gap->describe() : ""});
  ledger.save(Survivors{});
}

}  // namespace cairn::commit
