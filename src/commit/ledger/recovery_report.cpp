#include "commit/ledger/recovery_report.hpp"

#include <ranges>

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

void note_unreported_gone(Ledger& ledger, const std::vector<const Record*>& gone) {
  if (gone.empty()) return;
  ClusterRecord cluster = ledger.cluster();
  for (const Record* record : gone | std::views::take(most_unreported))
    cluster.unreported_gone[std::string(given_name(record->run))].insert(record->version);
  ledger.save(cluster);
}

void note_reported(Ledger& ledger) {
  ClusterRecord cluster = ledger.cluster();
  cluster.unreported = false;
  cluster.unreported_losses.clear();
  cluster.unreported_gone.clear();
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
  health.unreported_losses = cluster.unreported_gone;
  for (const TxnId txn : cluster.unreported_losses)
    health.unreported_losses[std::string(given_name(ledger.at(txn).run))].insert(ledger.at(txn).version);
}

}  // namespace cairn::commit
