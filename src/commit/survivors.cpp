#include "commit/survivors.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

// An open attempt may have committed, and an abort may never have been acknowledged. Without a record of
// either, a writer is told "outcome unknown".
Survivors survivors_of(const Ledger& old, Incarnation incarnation) {
  if (!old.cluster().founded) return old.survivors();
  Survivors survivors{incarnation, old.cluster().log_position};
  for (const auto& [txn, record] : old.records()) {
    if (record.state == State::open || record.state == State::aborted) continue;
    Record& kept = survivors.versions.emplace_back(record);
    // The prune may never have been acknowledged, and others may have built on the version since.
    if (kept.state == State::pruned && !kept.gone_for_good()) kept.state = State::persisted;
  }
  std::ranges::sort(survivors.versions, {}, &Record::order);
  return survivors;
}

bool is_behind(const Ledger& ledger) {
  std::map<TxnId, std::uint32_t> revisions;
  for (const Record& record : ledger.survivors().versions) revisions[record.txn] = record.revision;
  return ledger.survivors().behind || std::ranges::any_of(ledger.records(), [&](const auto& entry) {
           return revisions[entry.first] < entry.second.revision;
         });
}

}  // namespace

catalog::Records carry_over(const catalog::Adopted& adopted) {
  const Ledger old(adopted.records);
  Ledger fresh({});
  Survivors survivors = survivors_of(old, adopted.incarnation);
  survivors.behind |= adopted.behind;
  fresh.save(std::move(survivors));
  for (const auto& [id, grant] : old.grants()) fresh.save(grant);
  for (const auto& [name, run] : old.runs()) {
    // A pick names a version that may be gone.
    RunRecord record = run.record;
    record.pick.reset();
    if (!record.owner.empty()) fresh.save(name, record);
    if (run.rule.revision > 0) fresh.save(name, run.rule);
    if (!run.starts.empty()) fresh.save(name, run.starts);
    for (const std::string& job : run.fenced) fresh.fence(name, job);
  }
  catalog::Records records;
  for (catalog::Change& change : fresh.take_changes()) records[change.key] = std::move(change.value.value());
  return records;
}

void allow_for_lag(Ledger& ledger) {
  if (!is_behind(ledger)) return;
  for (const auto& [id, kept] : ledger.grants()) {
    Grant grant = kept;
    if (!std::exchange(grant.revoked, true)) ledger.save(grant);
  }
  for (const auto& [name, run] : ledger.runs()) {
    if (!run.rule.keep || run.readable.empty()) continue;
    Rule rule = run.rule;
    rule.spared_up_to = run.readable.rbegin()->first;
    ledger.save(name, rule);
  }
}

}  // namespace cairn::commit
