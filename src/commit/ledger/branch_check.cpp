#include "commit/ledger/branch_check.hpp"

#include <ranges>

#include "base/text.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t remembered_starts = 1024;

/// The origin decides where both have one: each launch in a batch job has a token of its own, and two copies
/// of a script may give the same.
bool same_job(const auto& a, const auto& b) {
  return a.origin.empty() || b.origin.empty() ? a.job == b.job : a.origin == b.origin;
}

bool saved_by(const Record& record, const Report& report) {
  // One launch can span several batch jobs.
  return same_job(record, report) || (record.job == report.job && record.version <= report.next_step->begun);
}

template <class Wanted>
const Record* newest_fit(const Ledger& ledger, const Ledger::Run& run, const Wanted& wanted) {
  for (const auto& [version, txn] : std::views::reverse(run.readable)) {
    if (const Record& record = ledger.at(txn); !record.unfit && wanted(record)) return &record;
  }
  return nullptr;
}

const Record* restart_point(const Ledger& ledger, const Ledger::Run& run) {
  return newest_fit(ledger, run, [](const Record&) { return true; });
}

/// The job's own open version that this one will follow, if that has a step.
const Record* open_before(const Ledger& ledger, const Ledger::Run& run, const Report& report) {
  if (!report.writing) return nullptr;
  const auto later = run.open.lower_bound(report.writing->version);
  if (later == run.open.begin()) return nullptr;
  const Record& record = ledger.at(std::prev(later)->second);
  return record.step && record.job == report.job && saved_by(record, report) ? &record : nullptr;
}

/// Whether the job has saved or read a version from `lowest` up.
bool has_reached(const Ledger& ledger, const Ledger::Run& run, const Report& report, VersionId lowest) {
  const auto saved = [&](TxnId txn) {
    return ledger.at(txn).revision > 0 && saved_by(ledger.at(txn), report);
  };
  const auto read = [&](const Start& start) { return start.version >= lowest && same_job(start, report); };
  return report.next_step->opened >= lowest ||
         std::any_of(run.attempts.lower_bound(lowest), run.attempts.end(),
                     [&](const auto& tried) { return std::ranges::any_of(tried.second, saved); }) ||
         std::ranges::any_of(run.starts, read) ||
         std::ranges::any_of(run.more_starts, [&](const auto& entry) { return read(entry.second); });
}

std::string described(const Record& record) {
  return fmt::format("version {}{}, saved by {}", record.version,
                     record.step ? fmt::format(" (step {})", *record.step) : "",
                     record.origin.empty() ? "job " + quote(record.job) : quote(record.origin));
}

Status refusal(const Report& report, std::string_view why, std::string_view advice = "") {
  return failure(Errc::refused,
                 "saving step {} would give run {} a second history: {}. Restart from the run, or use a new "
                 "run name.{} To go back or start afresh on purpose, mark the later versions unfit or give "
                 "--history branch (in a program, the option history)",
                 report.next_step->step, quote(report.run), why, advice);
}

}  // namespace

Status check_history(const Ledger& ledger, const Report& report) {
  if (!report.next_step || report.next_step->history == History::branch) return {};
  const NextStep& next = *report.next_step;
  const Ledger::Run& run = ledger.run(report.run);
  const Record* pending = open_before(ledger, run, report);
  const Record* point = pending != nullptr ? pending : restart_point(ledger, run);
  if (point == nullptr) return {};
  const bool continues = pending != nullptr || has_reached(ledger, run, report, point->version);

  const Record* stepped =
      point->step ? point
                  : newest_fit(ledger, run, [](const Record& record) { return record.step.has_value(); });
  // Only a job that surely has the state of a step may save that step again.
  if (stepped != nullptr && (next.step < stepped->step || (next.step == stepped->step && !continues)))
    return refusal(report, "it already has " + described(*stepped));
  if (continues) return {};
  if (next.history == History::trust) {
    if (!has_reached(ledger, run, report, 0)) return {};
    return refusal(report, "this job's state is older than its restart point, " + described(*point));
  }
  return refusal(report, "this job has neither saved nor read its restart point, " + described(*point),
                 " If the job has that state by other means, give --history trust.");
}

Status check_history_again(const Ledger& ledger, const Record& version, const Report& report) {
  const Record* point = restart_point(ledger, ledger.run(version.run));
  // Two copies of a script may give one token, and then both count as the owner.
  if (point == nullptr || point->order < version.order || saved_by(*point, report)) return {};
  return check_history(ledger, report);
}

void note_start(Ledger& ledger, const std::string& name, const Start& start, bool restores) {
  const Ledger::Run& run = ledger.run(name);
  const Record* point = restart_point(ledger, run);
  const auto its_own = [&](const Start& known) {
    return known.job == start.job && known.origin == start.origin;
  };
  const auto covers = [&](const Start& known) {
    return known.version >= start.version && known.restores >= restores && its_own(known);
  };
  const bool counts = restores || (point != nullptr && start.version >= point->version);
  if (!counts || std::ranges::any_of(run.starts, covers)) return;
  std::vector<Start> starts = run.starts;
  Start noted{start.job, start.origin, start.version, restores};
  if (const auto own = std::ranges::find_if(starts, its_own); own != starts.end()) {
    noted.version = std::max(noted.version, own->version);
    noted.restores |= own->restores;
    starts.erase(own);
  }
  starts.push_back(noted);
  // Of those that matter least, the oldest goes. So jobs that only look never push out one that has restored.
  const auto weight = [&](const Start& known) {
    return std::pair(point == nullptr || known.version >= point->version, known.restores);
  };
  const auto needed = [&](const Start& known) { return weight(known) == std::pair(true, true); };
  for (auto next = run.more_starts.begin(); next != run.more_starts.end();) {
    if (const Start& known = next++->second; !needed(known)) ledger.drop(name, Start(known));
  }
  if (starts.size() > remembered_starts) {
    const auto least = std::ranges::min_element(starts, {}, weight);
    // The list is written whole, so it stays short.
    if (needed(*least)) ledger.save(name, *least);
    starts.erase(least);
  }
  ledger.save(name, starts);
}

}  // namespace cairn::commit
