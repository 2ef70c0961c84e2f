#include "commit/ledger/proved_versions.hpp"

#include <ranges>

#include "commit/ledger/lives.hpp"
#include "commit/ledger/recovery_report.hpp"

namespace cairn::commit {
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
    const Record before = record;
    if (record.state == State::committed) {
      // The note may be stale, and the version long since persisted, marked or followed by others.
      record.unfit |= gap.may_hide(record.run, record.version);
    } else if (record.state != State::persisted) {
      continue;
    } else if (gap.pruned.contains(txn)) {
      record.state = State::pruned;
    } else {
      record.pinned |= !seen_since.contains(txn);
      record.unfit |= !seen_since.contains(txn) || gap.may_hide(record.run, record.version);
    }
    if (record != before) ++record.revision;
  }
}

// For each run, the last incarnation that is known to have written it. One that has left a run alone has not
// gone on without that run's unpublished versions. It may never have heard the nodes that have them.
std::map<std::string, Incarnation> last_to_write(const Remains& remains, const Survivors& survivors) {
  std::map<std::string, Incarnation> last;
  const auto note = [&](const Record& record, Incarnation incarnation) {
    last[record.run] = std::max(last[record.run], std::min(incarnation, remains.last_incarnation));
  };
  for (const auto* records : {&remains.archived, &remains.unlogged.records, &survivors.versions}) {
    for (const Record& record : *records) note(record, incarnation_of(record.txn));
  }
  for (const auto& [incarnation, record] : remains.testimonies) note(record, incarnation);
  for (const auto& [txn, place] : remains.places) note(place.record, place.incarnation);
  return last;
}

// For each life of a run that the log shows as deleted, the last incarnation that has said so.
std::map<std::pair<std::string, std::uint64_t>, Incarnation> deleted_lives(const Remains& remains) {
  std::map<std::pair<std::string, std::uint64_t>, Incarnation> deleted;
  for (const Record& record : remains.archived) {
    const auto revised = remains.last_revised.find(record.txn);
    if (!is_grave(record.run) || revised == remains.last_revised.end()) continue;
    Incarnation& last = deleted[{std::string(given_name(record.run)), record.life}];
    last = std::max(last, revised->second);
  }
  return deleted;
}

// Adds what the survivor knows beyond the log's record of the same attempt.
void amend(Record& logged, const Record& survivor) {
  // Old disks may have a skip that no quorum took.
  if (survivor.skipped() && !logged.skipped()) return;
  if (survivor.revision == logged.revision) logged.swept |= survivor.swept;
  if (survivor.revision <= logged.revision) return;
  const Record before = std::exchange(logged, survivor);
  logged.published = std::max(survivor.published, before.revision);
  // Up to release 0.5.0, a prune cleared them before the log had it.
  if (survivor.readable()) logged.attributes = before.attributes;
  if (survivor.state != State::committed) return;
  logged.state = before.state;
  logged.ending = before.ending;
  logged.times = before.times;
  logged.passage = before.passage;
  logged.swept = before.swept;
}

}  // namespace

std::set<TxnId> unproved_commits(const Survivors& survivors, const Remains& remains) {
  if (survivors.whole) return {};
  std::set<TxnId> proved;
  for (const auto* records : {&remains.archived, &remains.unlogged.records, &remains.bulletin.places}) {
    for (const Record& record : *records) proved.insert(record.txn);
  }
  for (const NodeInventory& note : remains.testimonies) proved.insert(note.record.txn);
  std::set<TxnId> unproved;
  for (const Record& record : survivors.versions | std::views::reverse) {
    if (record.state != State::committed || record.revision > 1 || proved.contains(record.txn) ||
        incarnation_of(record.txn) < survivors.incarnation)
      break;
    unproved.insert(record.txn);
  }
  return unproved;
}

std::set<std::string> restore_versions(Ledger& ledger, const Remains& remains) {
  std::map<TxnId, Record> latest;
  std::vector<TxnId> first_seen;
  const auto take = [&](const Record& record) {
    const auto [known, fresh] = latest.try_emplace(record.txn, record);
    if (fresh) first_seen.push_back(record.txn);
    if (record.revision > known->second.revision) known->second = record;
  };
  for (const Record& record : remains.archived) take(record);
  for (const Record& record : remains.unlogged.records) take(record);
  // What an earlier incarnation had yet to publish was either taken over by the last one that wrote the run,
  // or given up.
  const Survivors& survivors = ledger.survivors();
  const std::map<std::string, Incarnation> writers = last_to_write(remains, survivors);
  const auto counts = [&](Incarnation incarnation, const Record& record) {
    // A later incarnation may have marked the version without writing the run.
    const auto revised = remains.last_revised.find(record.txn);
    return incarnation >= writers.at(record.run) &&
           (revised == remains.last_revised.end() || incarnation >= revised->second);
  };
  const bool log_overrules = !remains.gap && remains.mended_by > survivors.incarnation;
  for (const Record& record : survivors.versions) {
    if (const auto logged = latest.find(record.txn); logged != latest.end()) {
      if (counts(survivors.incarnation, record) || record.published >= record.revision)
        amend(logged->second, record);
    } else if (record.state != State::committed &&
               (counts(survivors.incarnation, record) || (record.published > 0 && !log_overrules))) {
      take(record);
    }
  }
  for (const auto& [incarnation, record] : remains.testimonies) {
    const auto logged = latest.find(record.txn);
    if (logged != latest.end() && logged->second.readable() && counts(incarnation, record))
      amend(logged->second, record);
  }

  // Each incarnation numbers the commits afresh.
  std::multimap<std::pair<Incarnation, std::uint64_t>, const Record*> attested;
  std::vector<const Record*> passed_over;
  const auto deleted = deleted_lives(remains);
  const auto attest = [&](Incarnation incarnation, const Record& record) {
    if (latest.contains(record.txn)) return;
    // A later catalog has deleted the whole run, though it may never have heard of this version.
    const auto end = deleted.find({record.run, record.life});
    const bool outlived = end != deleted.end() && incarnation < end->second;
    if (!outlived &&
        (counts(incarnation, record) || has_adopted(remains, writers.at(record.run), record.txn))) {
      attested.emplace(std::pair(incarnation, record.order), &record);
    } else if (record.readable()) {
      passed_over.push_back(&record);
    }
  };
  for (const auto& [incarnation, record] : remains.testimonies) attest(incarnation, record);
  for (const auto& [txn, place] : remains.places) attest(place.incarnation, place.record);
  // A survivor may be of a write that was never acknowledged, and was then made again with another index.
  std::map<TxnId, std::uint32_t> noted;
  for (const auto& [order, record] : attested)
    noted[record->txn] = std::max(noted[record->txn], record->revision);
  for (const Record& record : survivors.versions) {
    if (record.revision > noted[record.txn]) attest(survivors.incarnation, record);
  }
  for (const auto& [order, record] : attested) {
    // Later entries keep no place for it, so its own was in the gap, and the testimony is out of date.
    const bool passed = remains.gap && remains.gap->known_from.contains(record->run) &&
                        remains.gap->may_hide(record->run, record->version) &&
                        !remains.places.contains(record->txn);
    passed ? passed_over.push_back(record) : take(*record);
  }
  bury_past_lives(remains.archived, remains.gap.has_value(), latest);
  if (remains.gap) allow_for_gap(remains, latest);

  // An ID is written again only by a catalog that has lost, forgotten or deleted its holder. A mended log
  // repeats records in any order, so their places decide only where nothing else does.
  const auto claim = [&](TxnId txn) {
    const Record& record = latest.at(txn);
    return std::tuple(record.state != State::lost && !record.skipped(), incarnation_of(txn), record.life,
                      record.state != State::committed, record.readable());
  };
  std::map<std::pair<std::string, VersionId>, TxnId> by_id;
  for (const TxnId txn : first_seen) {
    TxnId& holder = by_id.try_emplace({latest.at(txn).run, latest.at(txn).version}, txn).first->second;
    if (claim(txn) >= claim(holder)) holder = txn;
  }
  join_lives(latest);

  const auto may_be_logged = [&](const Record& heir) {
    return remains.gap && remains.gap->may_hide(heir.run, heir.base->version);
  };
  // An earlier recovery has found all that it borrows.
  const auto outlives = [](const Record& heir, const Record* base) {
    return heir.loss && base != nullptr && base->state == State::lost;
  };
  const std::set<TxnId> unproved = unproved_commits(survivors, remains);
  std::vector<Record> orphans;
  for (const auto& [id, txn] : by_id) {
    if (ledger.find(txn) != nullptr || ledger.run(id.first).readable.contains(id.second)) continue;
    Record record = latest.at(txn);
    record.order = ledger.next_order();
    record.unfit |= unproved.contains(txn);
    // Its upload may have begun since.
    if (record.passage == Passage::optional) record.passage = Passage::due;
    // A gap may have taken the base's record and left its packs, which the heir's drain then looks for.
    if (const Record* base = record.base ? ledger.find(record.base->txn) : nullptr;
        record.state == State::committed && record.base && !outlives(record, base) &&
        (base != nullptr ? !base->readable() : !may_be_logged(record))) {
      record.state = State::lost;
      record.ending = failure(Errc::lost, "{} is lost: its base, version {}, is gone", name_of(record),
                              record.base->version);
      ++record.revision;
      orphans.push_back(record);
    }
    ledger.save(record);
  }
  if (!orphans.empty()) note_unreported(ledger, orphans);

  std::set<std::string> given_up;
  for (const auto& [order, record] : attested) passed_over.push_back(record);
  for (const Record* record : passed_over) {
    const Record* kept = ledger.find(record->txn);
    if (record->readable() && (kept == nullptr || kept->state == State::lost))
      given_up.insert(name_of(*record));
  }
  return given_up;
}

std::optional<LogPayload> next_adoption(const Ledger& ledger, const Remains& remains, Incarnation own) {
  LogPayload payload{.founding = ledger.cluster().founding, .ancestors = remains.ancestors};
  for (const auto& [order, txn] : ledger.committed()) {
    if (payload.adopted.size() < adopted_per_entry && !has_adopted(remains, own, txn))
      payload.adopted.push_back(txn);
  }
  return payload.adopted.empty() || remains.superseded ? std::nullopt : std::optional(std::move(payload));
}

}  // namespace cairn::commit
