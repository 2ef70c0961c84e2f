#include "commit/drain/overtaking.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

constexpr std::size_t most_giving_way = 64;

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
  for (const auto& [order, txn] : ledger.unpersisted()) {
    const std::optional<Base>& base = ledger.at(txn).base;
    if (unreadable.contains(txn) || (base && txns.contains(base->txn))) txns.insert(txn);
    if (txns.size() == most_giving_way) break;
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
