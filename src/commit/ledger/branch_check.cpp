#include "commit/ledger/branch_check.hpp"

#include <ranges>

#include "base/text.hpp"
#include "commit/ledger/line.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t remembered_starts = 1024;

/// The origin decides where both have one: each launch in a batch job has a token of its own, and two copies
/// of a script may give the same.
bool same_job(const auto& a, const auto& b) {
  return a.origin.empty() || b.origin.empty() ? a.job == b.job : a.origin == b.origin;
}

/// The job's own open version that this one will follow, if that has a step.
const Record* open_before(const Ledger& ledger, const Ledger::Run& run, const Report& report) {
  if (!report.writing) return nullptr;
  const auto later = run.open.lower_bound(report.writing->version);
  if (later == run.open.begin()) return nullptr;
  const Record& record = ledger.at(std::prev(later)->second);
  return record.step && record.job == report.job && saved_by(record, report) ? &record : nullptr;
}

/// Whether the job has saved or read that version or a later one on the run's line. Without one, any will do.
bool has_reached(const Ledger& ledger, const Ledger::Run& run, const Report& report, const Record* point) {
  const RunLine line(ledger, run);
  const VersionId lowest = point == nullptr ? 0 : point->version;
  // Versions that are lost lie beyond the line's end.
  const auto counts = [&](VersionId version) {
    return point == nullptr ||
           (version >= lowest && (line.contains(version) || version > run.readable.rbegin()->first));
  };
  const auto took = [&](const std::optional<Source>& source) { return source && counts(source->version); };
  const auto saved = [&](TxnId txn) {
    const Record& record = ledger.at(txn);
    return record.revision > 0 && saved_by(record, report) && counts(record.version);
  };
  const auto read = [&](const Start& start) {
    return same_job(start, report) && (counts(start.version) || took(start.restored));
  };
  return (report.next_step->opened && counts(*report.next_step->opened)) || took(report.source) ||
         std::any_of(run.attempts.lower_bound(lowest), run.attempts.end(),
                     [&](const auto& tried) { return std::ranges::any_of(tried.second, saved); }) ||
         std::ranges::any_of(run.starts, read) ||
         std::ranges::any_of(run.more_starts, [&](const auto& entry) { return read(entry.second); });
}

VersionId highest_under_way(const Ledger::Run& run) {
  const auto& highest = run.open.empty() ? run.readable : run.open;
  return highest.empty() ? 0 : highest.rbegin()->first;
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

bool saved_by(const Record& record, const Report& report) {
  // One launch can span several batch jobs.
  return same_job(record, report) ||
         (record.job == report.job && (!report.next_step || record.version <= report.next_step->begun));
}

std::optional<Source> last_restored(const Ledger::Run& run, const std::string& job,
                                    const std::string& origin) {
  const Start asker{job, origin};
  std::optional<Source> last;
  const auto take = [&](const Start& start) {
    if (start.restored && same_job(start, asker) && (!last || start.restored->next >= last->next))
      last = start.restored;
  };
  std::ranges::for_each(run.more_starts | std::views::values, take);
  std::ranges::for_each(run.starts, take);
  return last;
}

Status check_history(const Ledger& ledger, const Report& report) {
  if (!report.next_step || report.next_step->history == History::branch) return {};
  const NextStep& next = *report.next_step;
  const Ledger::Run& run = ledger.run(report.run);
  const Record* pending = open_before(ledger, run, report);
  const Record* point = pending != nullptr ? pending : restart_point(ledger, run);
  if (point == nullptr) return {};
  const bool continues = pending != nullptr || has_reached(ledger, run, report, point);

  const Record* stepped =
      point->step ? point
                  : newest_fit(ledger, run, [](const Record& record) { return record.step.has_value(); });
  // Only a job that surely has the state of a step may save that step again.
  if (stepped != nullptr && (next.step < stepped->step || (next.step == stepped->step && !continues)))
    return refusal(report, "it already has " + described(*stepped));
  if (continues) return {};
  if (next.history == History::trust) {
    if (!has_reached(ledger, run, report, nullptr)) return {};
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
  const RunLine line(ledger, run);
  const Record* point = line.newest_fit();
  const auto its_own = [&](const Start& known) {
    return known.job == start.job && known.origin == start.origin;
  };
  // An abandoned version counts for less than any other, whatever its ID.
  const auto height = [&](VersionId version) { return std::pair(line.contains(version), version); };
  const auto reaches = [&](VersionId version) {
    return point != nullptr && height(version) >= height(point->version);
  };
  Start noted{start.job, start.origin, start.version, restores};
  if (restores) noted.restored = {start.version, highest_under_way(run) + 1};
  const auto covers = [&](const Start& known) {
    return its_own(known) && height(known.version) >= height(start.version) &&
           (!restores || last_restored(run, start.job, start.origin) == noted.restored);
  };
  if ((!restores && !reaches(start.version)) || std::ranges::any_of(run.starts, covers)) return;
  std::vector<Start> starts = run.starts;
  if (const auto own = std::ranges::find_if(starts, its_own); own != starts.end()) {
    noted.version = std::ranges::max(noted.version, own->version, {}, height);
    if (!restores) noted.restored = own->restored;
    noted.restores |= own->restores;
    starts.erase(own);
  }
  starts.push_back(noted);
  // Of those that matter least, the oldest goes. So jobs that only look never push out one that has restored.
  const auto weight = [&](const Start& known) {
    return std::pair(point == nullptr || reaches(known.version), known.restores);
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
