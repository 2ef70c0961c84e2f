#include "commit/answers.hpp"

#include <ranges>

#include "base/text.hpp"
#include "commit/advice.hpp"
#include "commit/overview.hpp"
#include "commit/permission.hpp"
#include "commit/retention.hpp"
#include "commit/validate.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t page_size = 1000;

struct Answerer {
  CoordinatorState& state;
  OpenVersions& versions;
  const Plans& plans;
  const Grant caller;
  Ledger& ledger = state.ledger;

  /// The record as users see it: an open one says what it waits for.
  Record shown(TxnId txn) const {
    Record record = ledger.at(txn);
    if (record.state != State::open) return record;
    const OpenVersion& version = versions.all().at(txn);
    if (version.finished()) {
      record.state = State::finished;
      record.ending.message = version.trouble.message;
    } else {
      record.ending.message =
          version.blocked ? "waiting for room" : "waiting for " + version.ranks.overdue(0ms);
    }
    return record;
  }

  Answer found(TxnId txn) const { return txn == TxnId::none ? Answer{} : Answer{.records = {shown(txn)}}; }

  TxnId newest(const std::string& run, bool fit) const {
    const auto& readable = ledger.run(run).readable;
    for (auto entry = readable.rbegin(); entry != readable.rend(); ++entry) {
      if (!fit || !ledger.at(entry->second).unfit) return entry->second;
    }
    return TxnId::none;
  }

  Record known(TxnId txn) const {
    const Record* record = ledger.find(txn);
    if (record == nullptr) fail(Errc::lost, "the version was lost with the catalog that knew it");
    return *record;
  }

  Answer operator()(const query::Newest& query) const { return found(newest(query.run, query.fit)); }

  Answer operator()(const query::Next& query) const {
    const auto& readable = ledger.run(query.run).readable;
    const auto next = query.after ? readable.upper_bound(*query.after) : readable.begin();
    return next == readable.end() ? Answer{} : found(next->second);
  }

  Answer operator()(const query::Restart& query) {
    RunRecord run = ledger.run(query.run).record;
    if (run.owner != query.job) {
      fail(Errc::refused, "run {} now belongs to job {}", quote(query.run), quote(run.owner));
    }
    if (!run.pick || run.pick->round < query.round) {
      run.pick = {query.round, newest(query.run, true)};
      ledger.save(query.run, run);
    }
    return found(run.pick->txn);
  }

  Answer operator()(const query::Open& query) const {
    const Ledger::Run& run = ledger.run(query.run);
    if (const auto entry = run.readable.find(query.version); entry != run.readable.end())
      return found(entry->second);
    const auto attempts = run.attempts.find(query.version);
    if (attempts == run.attempts.end()) {
      fail(Errc::not_found, "run {} has no version {}", quote(query.run), query.version);
    }
    const Record& latest = ledger.at(attempts->second.back());
    if (latest.state == State::lost) raise(latest.ending);
    if (latest.state == State::pruned) fail(Errc::not_found, "{} has been pruned", name_of(latest));
    fail(Errc::not_found, "{} is {}, not committed", name_of(latest), name_of(latest.state));
  }

  Answer operator()(const query::Outcome& query) const {
    const Record* record = ledger.find(query.run, query.version, query.job, query.attempt);
    if (record == nullptr) {
      fail(Errc::not_found, "the store has no record of that attempt by job {} at version {} of run {}",
           quote(query.job), query.version, quote(query.run));
    }
    return found(record->txn);
  }

  Answer operator()(const query::ByTxn& query) const {
    return ledger.find(query.txn) == nullptr ? Answer{} : found(query.txn);
  }

  Answer operator()(const query::Versions& query) const {
    const Ledger::Run& run = ledger.run(query.run);
    if (run.attempts.empty()) fail(Errc::not_found, "there is no run {}", quote(query.run));
    Answer page;
    auto entry = query.after ? run.attempts.upper_bound(*query.after) : run.attempts.begin();
    for (; entry != run.attempts.end() && page.records.size() < page_size; ++entry) {
      const auto readable = run.readable.find(entry->first);
      const TxnId txn = readable == run.readable.end() ? entry->second.back() : readable->second;
      if (ledger.at(txn).state != State::pruned) page.records.push_back(shown(txn));
    }
    return page;
  }

  Answer operator()(const query::Runs& query) const {
    Answer page;
    const auto& runs = ledger.runs();
    for (auto run = runs.upper_bound(query.after); run != runs.end() && page.runs.size() < page_size; ++run) {
      if (!run->second.attempts.empty() && caller.allows(Access::read, run->first))
        page.runs.push_back(run->first);
    }
    return page;
  }

  Answer operator()(const query::Unpersisted& query) const {
    Answer page;
    auto entry = ledger.unpersisted().upper_bound(query.after_order);
    for (; entry != ledger.unpersisted().end() && page.records.size() < page_size; ++entry) {
      page.records.push_back(ledger.at(entry->second));
    }
    return page;
  }

  Answer operator()(const query::Abort& query) {
    const Record record = known(query.txn);
    if (record.state == State::open) {
      versions.abort(query.txn, Errc::aborted, query.reason);
    } else if (record.state != State::aborted) {
      fail(Errc::refused, "{} has committed, so it cannot be aborted; mark it unfit instead",
           name_of(record));
    }
    return found(query.txn);
  }

  Answer operator()(const query::Mark& query) {
    Record record = known(query.txn);
    if (!record.readable()) fail(Errc::not_found, "{} is {}", name_of(record), name_of(record.state));
    record.unfit = query.marks.unfit.value_or(record.unfit);
    record.pinned = query.marks.pinned.value_or(record.pinned);
    if (record != ledger.at(query.txn)) {
      ++record.revision;
      state.announce(record);
    }
    return found(query.txn);
  }

  void lose(Record record, std::string_view reason) {
    if (const RunRecord& run = ledger.run(record.run).record; run.pick && run.pick->txn == record.txn)
      ledger.save(record.run, RunRecord{run.owner});
    record.state = State::lost;
    record.ending =
        failure(Errc::lost, "{} is lost: {}", name_of(record), reason.substr(0, limits::reason_bytes));
    ++record.revision;
    state.announce(record);
  }

  Answer operator()(const query::Lose& query) {
    const Record base = known(query.txn);
    if (base.state != State::committed && base.state != State::lost) return found(query.txn);
    std::vector<TxnId> line{query.txn};
    for (std::size_t next = 0; next < line.size(); ++next) {
      const auto [first, end] = ledger.run(base.run).heirs.equal_range(line[next]);
      for (auto heir = first; heir != end; ++heir) line.push_back(heir->second);
    }
    // Heirs go first, so that a crash leaves none without its base.
    const std::string inherited = fmt::format("it inherits from version {}, which is lost", base.version);
    Answer lost;
    for (const TxnId txn : std::views::reverse(line)) {
      const Record& record = ledger.at(txn);
      if (record.state == State::open) versions.abort(txn, Errc::aborted, inherited);
      if (record.state == State::committed) lose(record, txn == query.txn ? query.reason : inherited);
      if (record.state == State::lost && (lost.records.size() < page_size || txn == query.txn))
        lost.records.push_back(record);
    }
    return lost;
  }

  Answer operator()(const query::PlanPrune& query) const {
    if (ledger.run(query.run).attempts.empty()) fail(Errc::not_found, "there is no run {}", quote(query.run));
    return {.prune = plan_prune(ledger, query.run, query.rule)};
  }

  Answer operator()(const query::Prune& query) {
    PruneReport report = plan_prune(ledger, query.run, query.rule);
    const std::vector<VersionId> allowed = std::exchange(report.pruned, {});
    const auto& attempts = ledger.run(query.run).attempts;
    for (const VersionId version : std::set(query.planned.begin(), query.planned.end())) {
      if (std::ranges::binary_search(allowed, version)) prune(state, query.run, version);
      const auto tried = attempts.find(version);
      if (tried != attempts.end() && ledger.at(tried->second.back()).state == State::pruned)
        report.pruned.push_back(version);
    }
    return {.prune = std::move(report)};
  }

  Answer operator()(const query::GetRule& query) const { return {.rule = ledger.run(query.run).rule}; }

  Answer operator()(const query::SetRule& query) {
    check_run_name(query.run);
    if (query.rule.keep) check(*query.rule.keep);
    if (query.rule.revision == ledger.run(query.run).rule.revision + 1) ledger.save(query.run, query.rule);
    return {.rule = ledger.run(query.run).rule};
  }

  Answer operator()(const query::Advise& query) const {
    return {.advice = advise(state, versions, plans.drain.pace(), query.run, query.bytes)};
  }

  Answer operator()(const query::Enlist& query) { return enlist(state, query), Answer{}; }
  Answer operator()(const query::Retire& query) { return dismiss(state, versions, query.nodes), Answer{}; }

  Answer operator()(const query::Health& query) const {
    Answer answer{.health = {.open_versions = versions.all().size()}};
    for (const auto& [name, run] : ledger.runs()) answer.health.readable_versions += run.readable.size();
    plans.drain.describe(answer.health);
    plans.repair.describe(answer.health);
    plans.sweep.describe(answer.health);
    answer.health.activity =
        overview(state, versions, plans.drain, plans.repair, query.lists,
                 [this](const std::string& run) { return caller.allows(Access::read, run); });
    plans.turnover.describe(answer.health);
    return {.health = redact(std::move(answer.health), caller)};
  }

  Answer operator()(const query::Vouch& query) const { return vouch(ledger, query); }
  Answer operator()(const query::SaveGrant& query) { return save_grant(ledger, query.grant), Answer{}; }
  Answer operator()(const query::Revoke& query) { return revoke(ledger, query.id), Answer{}; }

  Answer operator()(const query::Grants& query) const {
    Answer page;
    auto entry = ledger.grants().upper_bound(query.after);
    for (; entry != ledger.grants().end() && page.grants.size() < page_size / 2; ++entry)
      page.grants.push_back(entry->second);
    return page;
  }
};

}  // namespace

Answer answer(CoordinatorState& state, OpenVersions& versions, const Plans& plans, const Ask& ask) {
  if (const std::string& halted = state.ledger.cluster().halted; !halted.empty()) {
    return {.status = {Errc::unavailable, halted}};
  }
  try {
    return std::visit(Answerer{state, versions, plans, permit(state.ledger, ask.caller, ask.query)},
                      ask.query);
  } catch (const Error&) {
    return {.status = current_failure()};
  }
}

}  // namespace cairn::commit
