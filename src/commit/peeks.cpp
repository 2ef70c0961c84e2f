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
    if (first == TxnId::none) return first;
    if (peeks.size() == remembered_peeks) peeks.erase(peeks.begin());
    known = peeks.insert(peeks.end(), {query.job, query.attempt, query.rank, query.call, first});
    ledger.save(query.run, peeks);
  }
  const Record& given = ledger.at(known->txn);
  const bool asks_again = known->rank == query.rank && known->call != query.call;
  if (given.txn != newest && (asks_again || given.unfit || !given.readable())) {
    fail(
        Errc::refused,
        "job {} was given {}, which is no longer the newest fit one; use a new job token or a higher attempt",
        quote(query.job), name_of(given));
  }
  return given.txn;
}

void forget_peeks(Ledger& ledger, const std::string& run, const std::string& job) {
  std::vector<Peek> peeks = ledger.run(run).peeks;
  if (std::erase_if(peeks, [&](const Peek& peek) { return peek.job == job; }) > 0) ledger.save(run, peeks);
}

}  // namespace cairn::commit
