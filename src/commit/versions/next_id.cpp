#include "commit/versions/next_id.hpp"

#include "base/text.hpp"
#include "commit/ledger/line.hpp"
#include "commit/versions/tickets.hpp"

namespace cairn::commit {
namespace {

// An attempt that may be the asker's own is not passed over, even if it was aborted: a late rank would
// otherwise put its part into the version after it.
bool surely_another(const Record& record, const query::NextId& query) {
  return query.ranks == 1 || record.ranks != query.ranks || record.attempt != query.attempt ||
         (record.step && query.step && record.step != query.step);
}

// A rank begins its steps in order, so a version whose step one rank has passed can never be whole. Waiting
// out its deadline would leave the ranks apart for the next one too.
std::string skipped_step(const OpenVersions& versions, const Record& other, const query::NextId& query) {
  if (other.state != State::open || query.ranks == 1 || other.ranks != query.ranks ||
      other.attempt != query.attempt || !other.step || !query.step || !query.rising)
    return "";
  const RankSet& ranks = versions.all().at(other.txn).ranks;
  if (ranks.arrived() == 0 || ranks.find(query.rank) != nullptr) return "";
  if (*other.step > *query.step) {
    fail(Errc::aborted, "step {} of run {} was not saved: rank {} skipped it, and is at step {}", *query.step,
         quote(query.run), ranks.present().front().first, *other.step);
  }
  return fmt::format("rank {} skipped step {}, and is at step {}", query.rank, *other.step, *query.step);
}

// It would hold up the new try until its deadline.
std::string earlier_try(const OpenVersions& versions, const Record& other, const query::NextId& query) {
  if (other.state != State::open || other.ranks != query.ranks) return "";
  const OpenVersion& version = versions.all().at(other.txn);
  if (other.attempt < query.attempt && other.step && other.step == query.step && !version.finished())
    return fmt::format("attempt {} replaced it", query.attempt);
  return "";
}

}  // namespace

NextChoice next_id(const Ledger& ledger, const OpenVersions& versions, const query::NextId& query) {
  std::map<TxnId, std::string> passed;
  const MeetingId ticket = ticket_of(ledger, query.run, query.job, query.ticket);
  const Record* begun = ledger.find(query.begun);
  const VersionId after = begun != nullptr && is_grave(begun->run) ? 0 : query.after;
  // Lost and pruned versions count, so that no ID names two states that readers have seen.
  VersionId id = std::max(after, highest_committed(ledger, ledger.run(query.run)));
  while (++id != 0) {
    const Record* tried = ledger.find(query.run, id, query.job, std::nullopt);
    if (tried == nullptr) return {id, std::move(passed)};
    const bool restarted = begun_before(ledger, *tried, ticket);
    if (!restarted && !surely_another(*tried, query)) return {id, std::move(passed)};
    std::string reason = earlier_try(versions, *tried, query);
    if (reason.empty() && !restarted) reason = skipped_step(versions, *tried, query);
    if (!reason.empty()) passed[tried->txn] = std::move(reason);
  }
  fail(Errc::refused, "run {} has used the highest ID; go on in a new run", quote(query.run));
}

}  // namespace cairn::commit
