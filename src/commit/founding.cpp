#include "commit/founding.hpp"

#include <set>

#include "commit/groups.hpp"

namespace cairn::commit {

void Remains::take(Incarnation incarnation, std::string_view payload, std::uint64_t founding,
                   Incarnation own) {
  LogPayload parsed = incarnation == 0 ? LogPayload{} : parse_log_payload(payload);
  ++log_position;
  if (incarnation == 0) return;
  if (founding != 0 && parsed.founding == founding) {
    entered = true;
    return;
  }
  superseded |= incarnation >= own;
  last_incarnation = incarnation;
  std::ranges::move(parsed.records, std::back_inserter(archived));
}

void found(Ledger& ledger, const Remains& remains, const Membership& members) {
  std::map<TxnId, Record> latest;
  std::map<std::pair<std::string, VersionId>, TxnId> by_id;
  const auto take = [&](const Record& record) {
    const auto [known, fresh] = latest.try_emplace(record.txn, record);
    if (fresh) by_id[{record.run, record.version}] = record.txn;
    if (record.revision > known->second.revision) known->second = record;
  };
  for (const Record& record : remains.archived) take(record);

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
  std::multimap<std::uint64_t, const Record*> attested;
  for (const Testimony& testimony : remains.testimonies) {
    if (testimony.incarnation >= served && !archived.contains(testimony.record.txn)) {
      attested.emplace(testimony.record.order, &testimony.record);
    }
  }
  for (const auto& [order, record] : attested) {
    const auto rival = by_id.find({record->run, record->version});
    const bool written_again = rival != by_id.end() && archived.contains(rival->second) &&
                               latest[rival->second].state != State::lost;
    if (!written_again) take(*record);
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
  ledger.save(members);
  ledger.save(remains.groups.empty() ? first_groups(members) : remains.groups);
  ledger.save(ClusterRecord{ledger.cluster().founding, true, remains.log_position,
                            std::string(remains.superseded ? superseded_message : "")});
}

}  // namespace cairn::commit
