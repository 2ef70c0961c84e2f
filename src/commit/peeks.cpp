#include "commit/peeks.hpp"

#include "base/text.hpp"
#include "commit/validate.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t remembered_peeks = 64;

}  // namespace

TxnId peek(Ledger& ledger, const Lookups& lookups, const query::Peek& query) {
  check_job_token(query.job);
  const TxnId newest = lookups.newest(query.run, true);
  std::vector<Peek> peeks = ledger.run(query.run).peeks;
  auto known = std::ranges::find_if(
      peeks, [&](const Peek& peek) { return peek.job == query.job && peek.attempt == query.attempt; });
  if (known == peeks.end()) {
    // Another rank may have got its version by claiming the run.
    const auto& [owner, pick] = ledger.run(query.run).record;
    const TxnId first = owner == query.job && pick && query.attempt == 0 ? pick->txn : newest;
    if (first == TxnId::none) {
      confirm_pick(ledger, query.run, query.job, first);
      return first;
    }
    if (peeks.size() == remembered_peeks) peeks.erase(peeks.begin());
    known = peeks.insert(peeks.end(), {query.job, query.attempt, 0, 0, first});
    ledger.save(query.run, peeks);
  }
  const Record& given = ledger.at(known->txn);
  // Nothing tells a late rank from a later launch under the same token.
  if (given.txn != newest) {
    fail(
        Errc::refused,
        "job {} was given {}, which is no longer the newest fit one; use a new job token or a higher attempt",
        quote(query.job), name_of(given));
  }
  return given.txn;
}

void confirm_pick(const Ledger& ledger, const std::string& run, const std::string& job, TxnId pick) {
  const auto& readable = ledger.run(run).readable;
  const Record* picked = ledger.find(pick);
  for (auto newer = picked != nullptr ? readable.upper_bound(picked->version) : readable.begin();
       newer != readable.end(); ++newer) {
    const Record& record = ledger.at(newer->second);
    if (record.unfit) continue;
    fail(Errc::refused, "job {} has restarted before, and {} has become fit since; use a new job token",
         quote(job), name_of(record));
  }
}

void forget_peeks(Ledger& ledger, const std::string& run, const std::string& job) {
  std::vector<Peek> peeks = ledger.run(run).peeks;
  if (std::erase_if(peeks, [&](const Peek& peek) { return peek.job == job; }) > 0) ledger.save(run, peeks);
}

}  // namespace cairn::commit
