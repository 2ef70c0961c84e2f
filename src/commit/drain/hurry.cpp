#include "commit/drain/hurry.hpp"

#include "commit/drain/overtaking.hpp"
#include "commit/ledger/line.hpp"
#include "commit/ledger/needed.hpp"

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
  const auto add_with_bases = [&](TxnId txn) {
    for (const Record* record = ledger.find(txn); record != nullptr && record->state == State::committed;
         record = record->base ? ledger.find(record->base->txn) : nullptr)
      needed.insert(record->txn);
  };
  for (const auto& [name, txn] : chosen_) {
    const Record* point = ledger.find(txn);
    if (point == nullptr || point->state != State::committed) continue;
    add_with_bases(txn);
    const Ledger::Run& run = ledger.run(name);
    for (const auto& [version, reason] : needed_by(ledger, run, {point->version}))
      add_with_bases(run.readable.at(version));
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
