#include "commit/ledger/archived_catalog.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/text.hpp"
#include "commit/ledger/absence_check.hpp"
#include "commit/ledger/lookups.hpp"
#include "commit/ledger/run_names.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_runs_named = 32;

Ledger fold(const Remains& remains) {
  Ledger ledger({});
  found(ledger, remains, Membership(limits::min_nodes));
  // This class words its own doubts of a gap that is still there.
  ledger.save(ClusterRecord{.founded = true,
                            .founded_over_gap = remains.doubted_gap,
                            .gap_in_doubt = !remains.gap && !remains.doubted_gap.empty()});
  (void)ledger.take_changes();
  return ledger;
}

template <class... Kinds>
bool is_one_of(const Query& query) {
  return (std::holds_alternative<Kinds>(query) || ...);
}

}  // namespace

ArchivedCatalog::ArchivedCatalog(const Remains& remains)
    : ledger_(fold(remains)), gap_(remains.gap), has_nameless_packs_(!remains.unlogged.nameless.empty()) {}

void ArchivedCatalog::check_answerable(const Query& query) {
  using namespace query;
  if (is_one_of<Newest, AtStep, Next, Open, ByTxn, Versions, Runs, Deeds>(query)) return;
  refuse_without_cluster(is_one_of<Outcome>(query) ? "telling how an attempt ended" : "this request");
}

Answer ArchivedCatalog::answer(const Query& query) const try {
  const Lookups lookups{ledger_, Grant::unlimited(CredentialId::owner)};
  const auto look_up = [&](const auto& question) -> Answer {
    if constexpr (requires { lookups(question); }) return lookups(question);
    refuse_without_cluster("this request");
  };
  check_spelling(ledger_, lookups.caller, query);
  check_gap(ledger_, query);
  Answer answer = std::visit(look_up, query);
  if (const auto* newest = std::get_if<query::Newest>(&query);
      newest != nullptr && gap_ &&
      (answer.records.empty() || gap_->may_hide(newest->run, answer.records.front().version))) {
    fail(Errc::corrupt, "the newest version of run {} is not known, as {}", quote(newest->run),
         gap_->describe());
  }
  // What a gap may hide is taken for unfit, so a version that is found lies after it.
  if (gap_ && is_one_of<query::AtStep>(query) && answer.records.empty())
    fail(Errc::corrupt, "the version of that step is not known, as {}", gap_->describe());
  if (gap_ && has_nameless_packs_) check_whole(query, answer);
  if (is_one_of<query::Newest, query::AtStep, query::Next, query::Open>(query) && !answer.records.empty() &&
      answer.records.front().state == State::committed) {
    fail(Errc::unavailable, "{} is committed, but not yet in the archive, as nodes that hold it were down",
         name_of(answer.records.front()));
  }
  return answer;
} catch (const Refused&) {
  // The marks may only stand for what the gap could have held.
  if (gap_ && std::holds_alternative<query::Newest>(query))
    fail(Errc::corrupt, "the newest fit version is not known, as {}", gap_->describe());
  throw;
} catch (const NotFound& absent) {
  if (gap_ && may_be_in_gap(query)) fail(Errc::corrupt, "{}, but {}", absent.what(), gap_->describe());
  fail(Errc::not_found, "{} (in the archive, which has only what was persisted)", absent.what());
}

void ArchivedCatalog::check_whole(const Query& query, const Answer& answer) const {
  const auto check = [&](const std::string& run, std::optional<VersionId> after) {
    if (!gap_->may_hide(run, after ? *after + 1 : 0)) return;
    fail(Errc::corrupt, "not all versions of run {} are known, as {}{}", quote(run), gap_->describe(),
         answer.records.empty() ? ""
                                : fmt::format("; the next that is known is {}, and can be read by its ID",
                                              answer.records.front().version));
  };
  if (const auto* versions = std::get_if<query::Versions>(&query)) check(versions->run, versions->after);
  if (const auto* next = std::get_if<query::Next>(&query)) check(next->run, next->after);
  if (std::holds_alternative<query::Runs>(query)) {
    fail(Errc::corrupt, "not all runs are known, as {}; these are: {}", gap_->describe(),
         fmt::join(answer.runs | std::views::take(most_runs_named) |
                       std::views::transform([](const std::string& run) { return quote(run); }),
                   ", "));
  }
}

bool ArchivedCatalog::may_be_in_gap(const Query& query) const {
  const auto* open = std::get_if<query::Open>(&query);
  return open == nullptr || (!ledger_.run(open->run).attempts.contains(open->version) &&
                             gap_->may_hide(open->run, open->version));
}

void refuse_without_cluster(std::string_view deed) {
  fail(Errc::refused, "{} needs a cluster; an archive alone is read-only", deed);
}

}  // namespace cairn::commit
