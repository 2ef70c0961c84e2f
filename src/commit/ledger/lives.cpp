#include "commit/ledger/lives.hpp"

#include <ranges>

namespace cairn::commit {

std::uint64_t life_of(const Ledger& ledger, const std::string& run) {
  if (const auto& own = ledger.run(run).attempts; !own.empty())
    return ledger.at(own.rbegin()->second.back()).life;
  std::uint64_t life = 0;
  for (auto grave = ledger.runs().upper_bound(run);
       grave != ledger.runs().end() && given_name(grave->first) == run; ++grave) {
    for (const auto& [version, txns] : grave->second.attempts | std::views::take(1))
      life = std::max(life, ledger.at(txns.back()).life + 1);
  }
  return life;
}

void forget_deleted(const Ledger& ledger, Report& report) {
  const auto is_deleted = [&](TxnId txn) {
    const Record* record = ledger.find(txn);
    return record != nullptr && is_grave(record->run);
  };
  if (report.source && is_deleted(report.source_txn)) report.source.reset();
  if (auto& next = report.next_step; next && next->opened && is_deleted(next->opened_txn))
    next->opened.reset();
}

void bury_past_lives(std::span<const Record> logged, bool over_gap, std::map<TxnId, Record>& records) {
  // A later catalog may have gone on with the old run from a backup, so the proof says nothing of its
  // versions.
  std::map<std::string_view, std::pair<std::uint64_t, Incarnation>> begun;
  for (const Record& record : logged) {
    const std::pair proof(record.life + (is_grave(record.run) ? 1U : 0U), incarnation_of(record.txn));
    if (proof.first > 0) begun[given_name(record.run)] = std::max(begun[given_name(record.run)], proof);
  }
  std::map<std::pair<std::string, std::uint64_t>, TxnId> graves;
  for (auto& [txn, record] : records) {
    const auto later = begun.find(record.run);
    if (later == begun.end() || record.life >= later->second.first ||
        incarnation_of(txn) > later->second.second)
      continue;
    if (record.readable()) {
      if (!over_gap) continue;
      record.state = State::pruned;
    }
    record.run = grave_name(record.run, graves.try_emplace({record.run, record.life}, txn).first->second);
    ++record.revision;
  }
}

}  // namespace cairn::commit
