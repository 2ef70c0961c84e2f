#include "commit/drain/hurry.hpp"

#include "commit/drain/overtaking.hpp"
#include "commit/ledger/line.hpp"

namespace cairn::commit {

void Hurry::choose(const Ledger& ledger, bool last) {
  std::erase_if(chosen_,
                [&](const auto& one) { return last || ledger.at(one.second).state != State::committed; });
  for (const auto& [run, txns] : ledger.unpersisted_by_run()) {
    if (chosen_.contains(run)) continue;
    if (const Record* point = restart_point(ledger, ledger.run(run)); point != nullptr)
      chosen_[run] = point->txn;
  }
}

std::set<TxnId> Hurry::deferred(const Ledger& ledger) const {
  std::set<TxnId> needed;
  for (const auto& [run, txn] : chosen_) {
    for (const Record* record = ledger.find(txn); record != nullptr && record->state == State::committed;
         record = record->base ? ledger.find(record->base->txn) : nullptr)
      needed.insert(record->txn);
  }
  std::set<TxnId> others;
  if (needed.empty()) return others;
  for (const auto& [order, txn] : ledger.unpersisted()) {
    if (!needed.contains(txn)) others.insert(txn);
  }
  others = giving_way(ledger, others);
  // So many may wait that the log could not keep their places. Then none is passed.
  return others.size() + needed.size() == ledger.unpersisted().size() ? others : std::set<TxnId>();
}

}  // namespace cairn::commit
