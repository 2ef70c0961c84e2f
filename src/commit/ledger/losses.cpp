#include "commit/ledger/losses.hpp"

namespace cairn::commit {

std::set<TxnId> writers_of_loss(const Ledger& ledger, const Record& record) {
  std::set<TxnId> writers;
  const ArchiveLoss& loss = record.loss.value();
  const auto& attempts = ledger.run(record.run).attempts;
  for (auto entry = attempts.lower_bound(loss.first); entry != attempts.end() && entry->first <= loss.last;
       ++entry)
    writers.insert(entry->second.begin(), entry->second.end());
  return writers;
}

std::map<TxnId, ArchiveLoss> losses_of(const Ledger& ledger, const std::string& run) {
  std::map<TxnId, ArchiveLoss> losses;
  for (const auto& [order, txn] : ledger.losses()) {
    if (const Record& record = ledger.at(txn); record.run == run) losses.emplace(txn, record.loss.value());
  }
  return losses;
}

std::set<TxnId> corrupt_writers(const Ledger& ledger, const std::string& run) {
  std::set<TxnId> writers;
  for (const auto& [txn, loss] : losses_of(ledger, run)) {
    if (loss.corrupt) writers.merge(writers_of_loss(ledger, ledger.at(txn)));
  }
  return writers;
}

}  // namespace cairn::commit
