#include "commit/drain/overtaking.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

// Their places must fit in an entry, and those of a few entries in a message.
constexpr std::size_t most_place_bytes = 2 * MiB;
constexpr std::size_t bare_place_bytes = KiB;

VersionId highest_persisted(const Ledger& ledger, const std::string& run) {
  for (const auto& [version, txn] : ledger.run(run).readable | std::views::reverse) {
    if (ledger.at(txn).state == State::persisted) return version;
  }
  return 0;
}

bool is_passed_by(const Record& record, const std::vector<Record>& logged) {
  return std::ranges::count(logged, record.txn, &Record::txn) == 0 &&
         std::ranges::any_of(logged, [&](const Record& later) {
           return later.version > record.version && later.state == State::persisted &&
                  later.run == record.run;
         });
}

}  // namespace

std::set<TxnId> giving_way(const Ledger& ledger, const std::set<TxnId>& unreadable) {
  std::set<TxnId> txns;
  if (unreadable.empty()) return txns;
  std::size_t bytes = 0;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    const Record& record = ledger.at(txn);
    if (!unreadable.contains(txn) && !(record.base && txns.contains(record.base->txn))) continue;
    txns.insert(txn);
    bytes += bare_place_bytes + record.attributes.encoded().size();
    if (bytes >= most_place_bytes) break;
  }
  return txns;
}

std::vector<Record> places_to_keep(const Ledger& ledger, const std::vector<Record>& logged) {
  std::vector<Record> places;
  std::map<std::string_view, VersionId> highest;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    const Record& record = ledger.at(txn);
    const auto [entry, fresh] = highest.try_emplace(record.run);
    if (fresh) entry->second = highest_persisted(ledger, record.run);
    if (record.version < entry->second || is_passed_by(record, logged)) places.push_back(record);
  }
  return places;
}

}  // namespace cairn::commit
