#include "commit/versions/unmarked_ranks.hpp"

#include <ranges>

#include "commit/protocol/timing.hpp"

namespace cairn::commit {

bool may_be_parts(const Party* first, const Report& second) {
  return first != nullptr && first->standing == Standing::present && second.intent.presumed_alone &&
         first->report.intent.presumed_alone == second.intent.presumed_alone &&
         first->report.take_over == second.take_over;
}

std::optional<Status> check_is_alone(CoordinatorState& state, OpenVersions& versions, const Party& party) {
  const Report& report = party.report;
  if (!report.intent.presumed_alone) return Status{};
  const Ledger::Run& run = state.ledger.run(report.run);
  const auto first =
      run.readable.empty() ? run.attempts.begin() : run.attempts.upper_bound(run.readable.rbegin()->first);
  for (const TxnId txn :
       std::ranges::subrange(first, run.attempts.end()) | std::views::values | std::views::join) {
    const Record& other = state.ledger.at(txn);
    const bool same = report.intent.takes_next_id ? other.step && other.step == report.writing->options.step
                                                  : other.version == report.writing->version;
    if (!same || other.origin != report.origin) continue;
    if (other.state == State::aborted && other.ending.code == Errc::invalid) return other.ending;
    if (other.state != State::open) continue;
    OpenVersion& version = versions.all().at(txn);
    const RankSet::Rank* rank = version.ranks.find(0);
    if (rank == nullptr || !may_be_parts(state.parties.find(rank->party), report)) continue;
    // This may be the second try of a command that has just been killed.
    version.may_be_part = true;
    if (!version.finished() && state.now - party.arrived < timing::exit_grace) return std::nullopt;
    versions.abort(txn, Errc::invalid, may_be_part_reason);
    return state.ledger.at(txn).ending;
  }
  return Status{};
}

}  // namespace cairn::commit
