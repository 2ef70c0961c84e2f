#include "commit/ledger/sources.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

constexpr std::size_t remembered_jobs = 1024;
/// The same while the others may all be about to save.
constexpr std::size_t most_remembered_jobs = 65'536;
constexpr std::size_t searched_for_a_message = 256;

const Record* last_saved(const Ledger& ledger, const Report& report, VersionId lowest) {
  const Ledger::Run& run = ledger.run(report.run);
  const auto end = report.writing ? run.attempts.lower_bound(report.writing->version) : run.attempts.end();
  const Record* last = nullptr;
  std::size_t below = 0;
  for (auto entry = std::reverse_iterator(end); entry != run.attempts.rend(); ++entry) {
    if (entry->first < lowest && ++below > searched_for_a_message) break;
    const auto open = run.open.find(entry->first);
    const Record* record =
        open != run.open.end() ? &ledger.at(open->second) : committed_as(ledger, run, entry->first);
    if (record == nullptr || !saved_by(*record, report)) continue;
    // An earlier launch's is aborted as this one takes the run.
    if (open != run.open.end() && record->job != report.job) continue;
    if (last == nullptr || record->order > last->order) last = record;
    // IDs rise with time, but a lower one may have been written since a loss.
    if (record->state != State::lost) break;
  }
  return last;
}

std::vector<Reads> reads_of(const Ledger::Run& run, const auto& job) {
  std::vector<Reads> own;
  std::ranges::copy_if(run.reads | std::views::values, std::back_inserter(own),
                       [&](const Reads& reads) { return same_job(reads, job); });
  return own;
}

/// Those of the jobs below the process that has this origin.
std::vector<Reads> reads_below(const Ledger::Run& run, const std::string& origin) {
  std::vector<Reads> below;
  std::ranges::copy_if(run.reads | std::views::values, std::back_inserter(below),
                       [&](const Reads& reads) { return reads.above.contains(origin); });
  return below;
}

Reads of_folder(std::uint64_t folder) {
  const std::string origin = fmt::format("{}{:016x}", folder_mark, folder);
  return {.job = origin, .origin = origin};
}

/// Empty if there is none.
std::string group_among(const std::set<std::string>& ancestors) {
  const auto found = ancestors.lower_bound(std::string(group_mark));
  return found != ancestors.end() && found->starts_with(group_mark) ? *found : "";
}

void forget_folders_before(Ledger& ledger, const std::string& name, std::uint64_t order) {
  std::vector<Reads> old;
  std::ranges::copy_if(
      ledger.run(name).reads | std::views::values, std::back_inserter(old),
      [&](const Reads& reads) { return reads.origin.starts_with(folder_mark) && reads.order < order; });
  for (const Reads& reads : old) ledger.drop(name, reads);
}

const Record* record_in(const Ledger& ledger, const std::string& run, TxnId txn) {
  const Record* record = ledger.find(txn);
  return record != nullptr && record->run == run ? record : nullptr;
}

/// Jobs that only look never push out one that may be about to save. Those that may only read have no token
/// here, and are counted apart.
void make_room_for(Ledger& ledger, const std::string& name, const Reads& added) {
  const Ledger::Run& run = ledger.run(name);
  if (run.reads.size() < remembered_jobs) return;
  const Record* point = restart_point(ledger, run);
  const TxnId original = point == nullptr ? TxnId::none : original_of(ledger, *point).txn;
  const auto has_point = [&](const Reads::List& list) {
    return point != nullptr && (list.contains(point->txn) || list.contains(original));
  };
  // Without the reads of the job that saved last, its next save would pass whatever it has restored.
  const auto weight = [&](const Reads* reads) {
    return std::tuple(point != nullptr && !reads->taken.empty() && same_job(*reads, *point),
                      has_point(reads->taken), has_point(reads->seen), !reads->taken.empty(), reads->order);
  };
  std::vector<const Reads*> alike;
  for (const Reads& reads : run.reads | std::views::values) {
    if (reads.job.empty() == added.job.empty()) alike.push_back(&reads);
  }
  if (alike.size() < remembered_jobs) return;
  const auto spare = std::ranges::partition(
      alike, [&](const Reads* reads) { return std::get<0>(weight(reads)) || has_point(reads->taken); });
  const std::size_t room = spare.empty() ? most_remembered_jobs : remembered_jobs;
  const std::size_t excess = alike.size() + 1 - std::min(room, alike.size() + 1);
  const std::span going = spare.empty() ? std::span(alike) : std::span(spare);
  const auto end = going.begin() + std::ptrdiff_t(std::min(excess, going.size()));
  std::ranges::partial_sort(going, end, {}, weight);
  for (const Reads* reads : std::span(going.begin(), end)) ledger.drop(name, Reads(*reads));
}

/// The new entry is saved first, so that a failover in between forgets no read.
void replace(Ledger& ledger, const std::string& name, const std::vector<Reads>& old, Reads reads) {
  if (old.size() == 1 && old.front() == reads) return;
  if (old.empty()) make_room_for(ledger, name, reads);
  reads.order = ledger.last_order();
  ledger.save(name, reads);
  for (const Reads& other : old) {
    if (other.key() != reads.key()) ledger.drop(name, other);
  }
}

/// Returns whether all ranks of the restore have finished, or nothing if its meeting is no longer known.
std::optional<bool> count_rank(Ledger& ledger, const query::DidRead& read) {
  const auto meetings = ledger.run(read.run).meetings | std::views::values;
  const auto found = std::ranges::find(meetings, read.meeting, &MeetingRecord::id);
  if (found == meetings.end() || read.rank >= (*found).key.ranks) return std::nullopt;
  MeetingRecord meeting = *found;
  if (meeting.restored.insert(read.rank)) ledger.save(meeting);
  if (meeting.restored.size() < meeting.key.ranks) return false;
  // One launch can span several batch jobs.
  for (const Reads& reads : ledger.run(read.run).reads | std::views::values) {
    if (!reads.torn || reads.job != read.job) continue;
    Reads whole = reads;
    whole.torn = false;
    ledger.save(read.run, whole);
  }
  return true;
}

/// Many ranks may deliver one note, and any number of saves if it cannot be deleted. It is remembered as a
/// process that may only read, and has read nothing.
void note_read_once(Ledger& ledger, query::DidRead read, const std::string& user) {
  const Reads heard{.origin = fmt::format("process of note {:016x}", std::exchange(read.note, 0))};
  if (ledger.run(read.run).reads.contains(heard.key())) return;
  note_read(ledger, read, user);
  replace(ledger, read.run, {}, heard);
}

void set_voided(Ledger& ledger, std::optional<std::uint64_t> order) {
  ClusterRecord cluster = ledger.cluster();
  if (std::exchange(cluster.sources_voided, order) != order) ledger.save(cluster);
}

}  // namespace

bool saved_by(const Record& record, const Report& report) {
  // One launch can span several batch jobs.
  return !record.copy &&
         (same_job(record, report) || (record.job == report.job && record.version <= report.begun));
}

Sources sources_of(const Ledger& ledger, const Report& report, VersionId lowest) {
  const Ledger::Run& run = ledger.run(report.run);
  const std::vector<Reads> own = reads_of(run, report);
  // Each of a shell's commands has a new token, which no job can have fenced.
  const bool unfenced = report.brief && !report.origin.empty() && !is_batch_job(report.origin);
  const std::uint64_t voided = unfenced ? 0 : ledger.cluster().sources_voided.value_or(0);
  const bool anew = std::ranges::any_of(own, &Reads::anew);
  const std::vector<Reads> below = reads_below(run, report.origin);
  const bool has_read = !own.empty() || !below.empty() || !report.opened.empty();

  Sources sources;
  const Record* saved = last_saved(ledger, report, has_read && !anew ? 0 : lowest);
  const bool is_open = saved != nullptr && saved->state == State::open;
  if (saved != nullptr && saved->order >= voided && (is_open || !anew)) sources.saved = saved;
  const auto add = [&](std::set<const Record*>& records, TxnId txn) {
    records.insert(record_in(ledger, report.run, txn));
  };
  // A save outdates what its job had read before it opened.
  const std::uint64_t since = std::max(voided, is_open ? saved->order : 0);
  for (const Reads& reads : own) {
    for (const auto& [txn, order] : reads.taken) order >= since ? add(sources.taken, txn) : void();
    for (const auto& [txn, order] : reads.seen) order >= since ? add(sources.seen, txn) : void();
    sources.torn |= reads.torn;
  }
  for (const Reads& reads : below) {
    for (const auto& [txn, order] : reads.taken) {
      if (order >= std::max(since, reads.above.at(report.origin))) add(sources.taken, txn);
    }
  }
  sources.voided = voided > 0 && sources.saved == nullptr && sources.taken.empty() && sources.seen.empty();
  for (const Source& opened : report.opened) {
    // Its Store may have saved under another token since.
    const Record* begun = committed_as(ledger, run, opened.next);
    const bool outdated = (begun != nullptr && begun->state != State::lost) ||
                          (saved != nullptr && saved->version >= opened.next);
    if (!outdated) add(sources.seen, opened.txn);
  }
  return sources;
}

std::set<const Record*> taken_by_relatives(const Ledger& ledger, const Report& report, std::uint64_t since) {
  std::set<const Record*> taken;
  if (report.ancestors.empty()) return taken;
  for (const Reads& reads : ledger.run(report.run).reads | std::views::values) {
    const auto is_under = [&](const std::string& one) {
      return reads.origin == one || reads.above.contains(one);
    };
    if (std::ranges::none_of(report.ancestors, is_under)) continue;
    for (const auto& [txn, order] : reads.taken) {
      if (order >= since) taken.insert(record_in(ledger, report.run, txn));
    }
  }
  return taken;
}

std::set<const Record*> taken_into_folder(const Ledger& ledger, const Report& report) {
  std::set<const Record*> taken;
  if (report.folder.empty() && report.ancestors.empty()) return taken;
  std::set<std::string> around;
  for (const std::uint64_t folder : report.folder) around.insert(of_folder(folder).origin);
  const std::string saved = report.folder.empty() ? "" : of_folder(report.folder.front()).origin;
  const std::string group = group_among(report.ancestors);
  for (const Reads& reads : ledger.run(report.run).reads | std::views::values) {
    const bool is_of_group = reads.origin.starts_with(folder_mark) && reads.above.contains(group);
    if (!around.contains(reads.origin) && !reads.above.contains(saved) && !is_of_group) continue;
    for (const TxnId txn : reads.taken | std::views::keys) taken.insert(record_in(ledger, report.run, txn));
  }
  return taken;
}

bool knows_job(const Ledger& ledger, const std::string& name, const std::string& origin) {
  const Report job{.run = name, .origin = origin};
  return !reads_of(ledger.run(name), job).empty() || !reads_below(ledger.run(name), origin).empty() ||
         last_saved(ledger, job, 0) != nullptr;
}

void note_use(Ledger& ledger, const std::string& name, const std::string& origin, bool may_write) {
  const auto known = ledger.run(name).reads | std::views::values;
  if (is_batch_job(origin) && std::ranges::find(known, origin, &Reads::origin) == known.end())
    replace(ledger, name, {}, {.job = may_write ? origin : "", .origin = origin});
}

void note_read(Ledger& ledger, const query::DidRead& read, const std::string& user) {
  using enum query::ReadAs;
  if (read.note != 0) return note_read_once(ledger, read, user);
  if (read.as == look) return note_use(ledger, read.run, read.origin, true);
  const std::optional<bool> whole = read.meeting == 0 ? std::nullopt : count_rank(ledger, read);
  if (read.meeting != 0 && !whole) return;

  const Ledger::Run& run = ledger.run(read.run);
  if (!read.folder.empty()) {
    Reads filled = of_folder(read.folder.front());
    for (const std::uint64_t outer : read.folder | std::views::drop(1))
      filled.above[of_folder(outer).origin] = 0;
    if (const std::string group = group_among(read.ancestors); !group.empty()) filled.above[group] = 0;
    filled.taken[read.txn] = ledger.last_order();
    replace(ledger, read.run, reads_of(run, filled), filled);
  }
  if (read.job.empty()) return;  // An orphan belongs to no job.
  std::vector<Reads> old = reads_of(run, read);
  Reads reads{.job = read.job, .origin = read.origin, .user = user, .anew = read.as == restart};
  if (read.as != get) {
    for (const std::string& ancestor : read.ancestors) reads.above[ancestor] = 0;
  }
  for (const Reads& before : old) {
    reads.order = before.order;
    for (const auto& [ancestor, since] : before.above) {
      if (read.as == get || reads.above.contains(ancestor)) reads.above[ancestor] = since;
    }
    // Ranks that do not know their batch job find its restore by the token.
    if (read.as == get && !before.taken.empty()) reads.job = before.job;
    if (read.as == restart) continue;
    for (const auto& [txn, order] : before.taken) Reads::add(reads.taken, txn, order);
    for (const auto& [txn, order] : before.seen) Reads::add(reads.seen, txn, order);
    reads.anew |= before.anew;
    reads.torn |= before.torn;
  }
  if (whole) reads.torn = !*whole;

  // The first rank to finish dates a read. The others may report it when that rank has begun the next save.
  const Record* newest = newest_of(ledger, run);
  const std::uint64_t recent =
      std::max(newest == nullptr ? 0 : newest->order, ledger.cluster().sources_voided.value_or(0));
  std::uint64_t order = ledger.last_order();
  const auto list = read.as == get ? &Reads::seen : &Reads::taken;
  for (const Reads& before : old) {
    if (const auto known = (before.*list).find(read.txn);
        known != (before.*list).end() && known->second >= recent)
      order = known->second;
  }
  Reads::add(reads.*list, read.txn, order);
  replace(ledger, read.run, old, reads);
  if (read.as != restart) return;
  for (Reads& below : reads_below(run, read.origin)) {
    below.above.erase(read.origin);
    ledger.save(read.run, below);
  }
}

void forget_reads_before(Ledger& ledger, const Record& version) {
  if (version.copy) return;
  forget_folders_before(ledger, version.run, version.order);
  for (Reads& below : reads_below(ledger.run(version.run), version.origin)) {
    // Those of a job that has ended would otherwise be written again at each save.
    if (std::ranges::all_of(below.taken,
                            [&](const auto& read) { return read.second < below.above[version.origin]; }))
      continue;
    below.above[version.origin] = version.order;
    ledger.save(version.run, below);
  }
  for (Reads& reads : reads_of(ledger.run(version.run), version)) {
    for (Reads::List* list : {&reads.taken, &reads.seen})
      std::erase_if(*list, [&](const auto& read) { return read.second < version.order; });
    reads.anew = false;
    reads.torn &= !reads.taken.empty();
    reads.taken.empty() && reads.seen.empty() ? ledger.drop(version.run, reads)
                                              : ledger.save(version.run, reads);
  }
}

void void_sources(Ledger& ledger) { set_voided(ledger, ledger.next_order()); }

void trust_jobs(Ledger& ledger) { set_voided(ledger, std::nullopt); }

}  // namespace cairn::commit
