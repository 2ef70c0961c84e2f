#include "commit/archived_catalog.hpp"

#include "commit/answers.hpp"

namespace cairn::commit {
namespace {

Ledger fold(const Remains& remains) {
  Ledger ledger({});
  found(ledger, remains, Membership(limits::min_nodes));
  (void)ledger.take_changes();
  return ledger;
}

template <class... Kinds>
bool is_one_of(const Query& query) {
  return (std::holds_alternative<Kinds>(query) || ...);
}

}  // namespace

ArchivedCatalog::ArchivedCatalog(const Remains& remains) : state_({}, fold(remains)) {}

void ArchivedCatalog::check_answerable(const Query& query) {
  using namespace query;
  if (is_one_of<Newest, Next, Open, ByTxn, Versions, Runs>(query)) return;
  refuse_without_cluster(is_one_of<Outcome>(query) ? "telling how an attempt ended" : "this request");
}

Answer ArchivedCatalog::answer(const Query& query) {
  RepairPlan repair(state_);
  Answer given = commit::answer(
      state_, open_, {DrainPlan(state_), repair, SweepPlan(state_), Turnover(state_, open_, repair)},
      {query});
  if (given.status.code == Errc::not_found)
    given.status.message += " (in the archive, which has only what was persisted)";
  if (!given.status.ok()) raise(given.status);
  return given;
}

void refuse_without_cluster(std::string_view deed) {
  fail(Errc::refused, "{} needs a cluster; an archive alone is read-only", deed);
}

}  // namespace cairn::commit
