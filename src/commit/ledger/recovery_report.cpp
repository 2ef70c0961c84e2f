#include "commit/ledger/recovery_report.hpp"

namespace cairn::commit {
namespace {

// They are all in one record.
constexpr std::size_t most_unreported = 4096;

}  // namespace

void note_unreported(Ledger& ledger, const std::vector<Record>& given_up) {
  ClusterRecord cluster = ledger.cluster();
  for (const Record& record : given_up) {
    if (record.state == State::lost && cluster.unreported_losses.size() < most_unreported)
      cluster.unreported_losses.insert(record.txn);
  }
  ledger.save(cluster);
}

void note_reported(Ledger& ledger) {
  ClusterRecord cluster = ledger.cluster();
  cluster.unreported = false;
  cluster.unreported_losses.clear();
  cluster.left_behind.clear();
  cluster.decided.clear();
  ledger.save(cluster);
}

void describe_recovery(const Ledger& ledger, bool with_losses, LogHealth& health) {
  const ClusterRecord& cluster = ledger.cluster();
  health.left_behind = cluster.left_behind;
  health.decided = cluster.decided;
  health.unreported = cluster.unreported;
  if (!with_losses) return;
  for (const TxnId txn : cluster.unreported_losses)
    health.unreported_losses[std::string(given_name(ledger.at(txn).run))].insert(ledger.at(txn).version);
}

}  // namespace cairn::commit
