#include "commit/ledger/absence_check.hpp"

#include "base/text.hpp"
#include "commit/ledger/line.hpp"

namespace cairn::commit {
namespace {

template <class Question>
constexpr bool asks_for_newest = among<Question, query::Newest, query::Meet, query::Versions>;

// Where a gap may hide a newer version, the recovery has marked the newest unfit.
bool may_hide(const Ledger& ledger, const query::Open& query) {
  const Ledger::Run& run = ledger.run(query.run);
  if (run.attempts.contains(query.version)) return false;
  if (run.readable.empty()) return true;
  const Record& newest = ledger.at(run.readable.rbegin()->second);
  return query.version < newest.version || newest.unfit;
}

/// As for a restore by ID.
bool meets_for_no_version(const Query& query) {
  const auto* meet = std::get_if<query::Meet>(&query);
  return meet != nullptr && meet->agenda.choice == query::Choice::none;
}

}  // namespace

bool needs_no_run(const Query& query) {
  return std::visit(
      []<class Question>(const Question&) {
        return among<Question, query::Health, query::GoOn, query::Vouch, query::ByTxn, query::Relist,
                     query::Enlist, query::Retire, query::TakeOlderArchive>;
      },
      query);
}

bool awaits_archive(const Query& query) {
  if (meets_for_no_version(query)) return std::get<query::Meet>(query).agenda.claims;
  return std::visit(
      []<class Question>(const Question&) {
        return asks_for_newest<Question> ||
               among<Question, query::AtStep, query::NextId, query::Runs, query::Mark, query::Lose,
                     query::Abort, query::PlanPrune, query::Prune, query::PlanRemove, query::Remove,
                     query::GetRule, query::SetRule, query::SetDrain>;
      },
      query);
}

void check_gap(const Ledger& ledger, const Query& query) {
  if (!ledger.cluster().gap_in_doubt || meets_for_no_version(query)) return;
  const auto doubt = [&](std::string_view absent, const std::string& run) {
    fail(Errc::lost,
         "run {} has no {} that is known, but when the cluster was recovered, {}; `cairn recover "
         "--accept-gap` "
         "agrees that all that it may hide is gone",
         quote(run), absent, ledger.cluster().founded_over_gap);
  };
  const auto check = [&]<class Question>(const Question& question) {
    if constexpr (among<Question, query::Open>) {
      if (may_hide(ledger, question)) doubt(fmt::format("version {}", question.version), question.run);
    } else if constexpr (among<Question, query::AtStep>) {
      if (!question.or_lower && version_at(ledger, ledger.run(question.run), question.step) == nullptr)
        doubt(fmt::format("fit version of step {}", question.step), question.run);
    } else if constexpr (among<Question, query::Versions>) {
      if (ledger.run(question.run).attempts.empty()) doubt("version", question.run);
    } else if constexpr (asks_for_newest<Question>) {
      if (ledger.run(question.run).readable.empty()) doubt("version", question.run);
    }
  };
  std::visit(check, query);
}

}  // namespace cairn::commit
