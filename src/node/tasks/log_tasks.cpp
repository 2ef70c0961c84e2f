#include "node/tasks/log_tasks.hpp"

#include <spdlog/spdlog.h>

#include <future>
#include <ranges>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "archive/reserve.hpp"
#include "archive/verdicts.hpp"
#include "base/parallel_for.hpp"
#include "client/cluster/record_copies.hpp"
#include "commit/ledger/ancestry.hpp"
#include "node/identity/lineage.hpp"
#include "node/tasks/old_records.hpp"

namespace cairn::node {
namespace {

constexpr std::size_t most_met = 256;

bool is_ours(const archive::LogEntry& entry, const commit::PublishTask& task) {
  return commit::parse_log_payload(entry.payload).founding == task.payload.founding;
}

// Only an append rewrites a head that cannot be read, so the entry of which it is a copy stands in.
std::optional<archive::NumberedEntry> expected_head(archive::Archive& archive,
                                                    const commit::PublishTask& task,
                                                    const archive::Patience& patience) {
  auto head =
      attempt([&] { return archive::read_head(archive, {}, task.incarnation, task.position, patience); });
  if (head.code() != Errc::unavailable || task.position <= 1) return std::move(head.value());
  auto entry = attempt([&] { return archive::read_log(archive, task.position - 1, {2s, patience.stop}); });
  if (!entry.ok() || !entry.value()) raise(head.failure());
  return archive::NumberedEntry{task.position - 1, std::move(*entry.value())};
}

/// Throws Refused if the archive has no log. `expected` is the head of the position before the task's.
archive::NumberedEntry latest_entry(archive::Archive& archive, const archive::Incarnations& listed,
                                    std::optional<archive::NumberedEntry> expected,
                                    const commit::PublishTask& task, const archive::Patience& patience) {
  const auto own = listed.heads.find(task.incarnation);
  if (expected && (own == listed.heads.end() || own->second <= expected->position))
    return std::move(*expected);
  auto latest = archive::latest_entry(archive, listed, task.incarnation, task.position, patience);
  if (!latest) {
    fail(Errc::refused,
         "the archive has no log; if it is the right one and was purged, `cairn init` starts a new log");
  }
  return std::move(*latest);
}

Status no_entry() {
  return {Errc::refused,
          "the archive's log has no entry of this cluster; check that the configuration names the right one"};
}

/// For a log that ends with another cluster's entry. A wrong url is no reason to halt, so that throws
/// Refused. A wrong mount may go while its owner is looked up, so the sign of a successor must `still_show`.
commit::TaskResult superseded(archive::Archive& archive, const commit::PublishTask& task,
                              const archive::Patience& patience, const std::function<bool()>& still_show) {
  if (owner_of_log(archive, {task.incarnation, task.payload.founding}, patience) == LogOwner::other)
    raise(no_entry());
  if (!still_show()) fail(Errc::unavailable, "the archive changed while its log was read");
  return {.superseded = true};
}

// A purge takes the oldest entries first, so it never leaves this. A late write may have put the head back.
bool ends_before(archive::Archive& archive, const archive::NumberedEntry& latest, std::uint64_t end,
                 const archive::Patience& patience) {
  return latest.position + 1 < end && !archive.size_of(archive::log_name(end - 1), patience);
}

Status behind(std::uint64_t end) {
  return failure(Errc::refused, "the archive is behind the catalog: its log ends before entry {}", end - 1);
}

// For a log that names no ancestors, only the versions tell a backup from a stranger's archive. Those of its
// last incarnation to write any count: a cluster recovered from a copy has the earlier ones too. It reads
// past gaps, and past damage up to the position `last`.
bool is_ancestor(archive::Archive& archive, const std::vector<commit::Record>& known, std::uint64_t last,
                 const archive::Patience& patience) {
  const auto mark_of = [](const commit::Record& record) {
    return std::tuple(record.txn, record.run, record.version, record.times.decided);
  };
  const auto marks = known | std::views::transform(mark_of);
  const std::set wanted(marks.begin(), marks.end());
  std::map<Incarnation, bool> shares;
  const auto note = [&](const commit::Record& record) {
    // A recovery forgets a lost version whose ID has been written again.
    const bool shared = wanted.contains(mark_of(record));
    if (shared || record.state != State::lost) shares[incarnation_of(record.txn)] |= shared;
  };
  std::uint64_t position = 0;
  const auto look_at = [&](const archive::LogEntry& entry) {
    const auto payload =
        entry.incarnation == 0 ? commit::LogPayload{} : commit::parse_log_payload(entry.payload);
    std::ranges::for_each(payload.records, note);
    std::ranges::for_each(payload.copies, note);
    ++position;
  };
  while (position <= last) {
    try {
      archive::scan_log(archive, position, patience, look_at, [&](std::uint64_t next) { position = next; });
      break;
    } catch (const Corrupt&) {
      ++position;
    }
  }
  return !shares.empty() && shares.rbegin()->second;
}

void demand_backup(archive::Archive& archive, const commit::LogPayload& own,
                   const archive::Patience& patience) {
  const std::string why =
      why_no_backup(archive, own.ancestors.value_or(commit::Ancestors()), patience,
                    [&](std::uint64_t last) { return is_ancestor(archive, own.copies, last, patience); });
  if (!why.empty())
    fail(Errc::invalid, "{}; correct its url, or go on in an empty one after `cairn init`", why);
}

void write_for(archive::Archive& archive, const commit::PublishTask& task, const archive::Patience& patience,
               const std::function<void()>& write) {
  const bool prunes = std::ranges::count(task.payload.records, State::pruned, &commit::Record::state) > 0;
  // No prune is taken until the log is whole.
  const bool mends = task.takes_older || !task.payload.copies.empty() || task.payload.whole_from > 0;
  prunes || mends ? archive::write_with_reserve(archive, patience, write) : write();
}

struct Damage {
  std::uint64_t position = 0;
  bool is_sure = false;  ///< Its bytes are wrong. Otherwise each read fails, while the head answers.
};

// Reads the log as a recovery would, up to the first entry that it could not get past, or until `visit` has
// had enough.
std::optional<Damage> find_damage(archive::Archive& archive, const commit::AuditTask& task,
                                  const std::function<bool(const archive::NumberedEntry&)>& visit,
                                  const archive::Patience& patience) {
  std::uint64_t position = task.from;
  struct Enough {};
  const auto take = [&](const archive::LogEntry& entry) {
    if (!visit({position, entry})) throw Enough();
    ++position;
  };
  const auto scanned = attempt([&] {
    try {
      archive::scan_log(archive, position, patience, take, [&](std::uint64_t next) { position = next; });
    } catch (const Enough&) {
      return;
    }
  });
  if (scanned.ok()) return std::nullopt;
  if (scanned.code() == Errc::refused) raise(scanned.failure());
  const auto fails_again = [&] {
    return attempt([&] { return archive::read_log(archive, position, patience); }).code() == scanned.code();
  };
  // The bytes may have been damaged only on their way.
  if (scanned.code() == Errc::corrupt)
    return fails_again() ? std::optional(Damage{position, true}) : std::nullopt;
  const auto has_head = [&] { return archive::read_head(archive, {}, task.incarnation, task.end, patience); };
  if (!has_head() || !fails_again() || !has_head()) raise(scanned.failure());
  return Damage{position};
}

// For entries that no reader needs. Each would stop one, and a dead disk takes many.
void remove_unreadable(archive::Archive& archive, std::uint64_t first, std::uint64_t end,
                       const archive::Patience& patience) {
  ParallelFor(32).for_each(end - first, [&](std::size_t offset, unsigned) {
    const std::string name = archive::log_name(first + offset);
    if (attempt([&] { return archive.get(name, {2s, patience.stop}); }).ok()) return;
    spdlog::warn("the archive's {} cannot be read, and is deleted", name);
    archive.remove(name, patience);
  });
}

}  // namespace

void demand_log_end(archive::Archive& archive, std::uint64_t end, const archive::Patience& patience) {
  if (end <= 1 || archive.size_of(archive::log_name(end - 1), patience)) return;
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, listed.with_head(), 0, patience);
  if (!latest || ends_before(archive, *latest, end, patience)) raise(behind(end));
}

// A taken position stops this cluster as soon as another has entered the log. A purge frees that position
// again, so the heads are checked too: before the append, and after it in case of a long pause between.
commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::function<void(const archive::Patience&)>& confirm_new_log,
                           const std::stop_token& stop,
                           const std::function<std::vector<TxnId>()>& find_unwhole) {
  const archive::Patience patience = archive::task_patience(stop);
  // Each request may take a long round trip, so those that do not depend on each other go side by side, if
  // there are threads to be had.
  auto head = std::async([&] { return expected_head(archive, task, patience); });
  auto is_free =
      std::async([&] { return task.appends && !archive.get(archive::log_name(task.position), patience); });
  std::future<std::vector<TxnId>> unwhole;
  if (!task.drained.empty()) unwhole = std::async(find_unwhole);
  const auto list = [&] { return archive::list_incarnations(archive, patience); };
  const archive::Incarnations listed = list();
  if (listed.with_head() > task.incarnation)
    return superseded(archive, task, patience, [&] { return list().with_head() > task.incarnation; });
  // One that has won holds the archive before it has entered the log.
  const auto one_has_won = [&] {
    return archive::settle_recoveries(archive, task.incarnation, 0, false, patience) > task.incarnation;
  };
  if (!task.appends && listed.reserved > task.incarnation && one_has_won())
    return superseded(archive, task, patience, one_has_won);
  const archive::NumberedEntry latest = latest_entry(archive, listed, head.get(), task, patience);
  commit::TaskResult result{.position = task.position};
  if (latest.entry.incarnation == 0) {
    confirm_new_log(patience);
    // Whatever took the old log may have taken the packs too.
    if (task.position > 1) result.gap = 1;
  } else {
    const bool ours = is_ours(latest.entry, task);
    // A copy from before a recovery has the name of an earlier catalog.
    const bool older = (ours || latest.entry.incarnation < task.incarnation) &&
                       ends_before(archive, latest, task.position, patience);
    if (older && !task.takes_older) return {.status = behind(task.position), .behind = true};
    if (task.takes_older && !ours && latest.entry.incarnation < task.incarnation)
      demand_backup(archive, task.payload, patience);
    if (!older && !ours) {
      if (latest.entry.incarnation >= task.incarnation) {
        return superseded(archive, task, patience, [&] {
          const auto now =
              latest_entry(archive, list(), expected_head(archive, task, patience), task, patience);
          return now.entry.incarnation >= task.incarnation && !is_ours(now.entry, task);
        });
      }
      // The cluster may have gone back from such a copy's versions, and have logged fewer since.
      if (!task.takes_older) return {.status = no_entry(), .behind = true};
      // The gap keeps readers from those versions until the catalog's have replaced them.
      result.position = archive::last_entry(archive, patience).position + 2;
    }
  }

  // An entry of our own founding is an earlier try, by this coordinator or one before it.
  const auto meet = [&](const archive::LogEntry& entry) {
    commit::LogPayload payload = commit::parse_log_payload(entry.payload);
    result.superseded |= payload.founding != task.payload.founding;
    if (result.superseded) return;
    std::ranges::move(payload.records, std::back_inserter(result.met));
    std::ranges::move(payload.places, std::back_inserter(result.met));
    result.revoked.merge(payload.revoked);
    result.fences.merge(payload.fences);
    std::ranges::move(payload.lasting, std::back_inserter(result.lasting));
  };
  // The audit finds whatever this skips.
  const auto skip = [&](std::uint64_t next) { result.position = next; };
  // A catalog that is far behind has more entries to pass than one result could hold.
  struct Full {};
  const auto pass = [&](const archive::LogEntry& entry) {
    if (std::max({result.met.size(), result.fences.size(), result.lasting.size()}) >= most_met) throw Full();
    if (entry.incarnation >= task.incarnation) meet(entry);
    ++result.position;
  };
  try {
    if (!task.appends || latest.position >= task.position)
      result.position = archive::scan_log(archive, result.position, patience, pass, skip);
  } catch (const Full&) {
    result.unfinished = true;
  }
  if (result.unfinished) return result;
  if (!task.appends) {
    // The entries that it has passed may be of an append that failed, and the catalog will count on them.
    if (result.position > task.position) archive.sync(archive::log_prefix, patience);
    const auto news = archive::read_bulletin(archive, listed, task.incarnation, patience);
    if (news && is_ours(news->entry, task)) meet(news->entry);
    return result;
  }
  if (unwhole.valid()) result.unwhole = unwhole.get();
  if (!result.unwhole.empty()) return result;

  commit::LogPayload logged = task.payload;
  if (task.takes_older) logged.copies.clear();  // They were only for comparison.
  const archive::LogEntry own{task.incarnation, commit::encode_stored(logged)};
  std::future<Result<Done>> own_head;
  bool absent = latest.position < task.position && is_free.get();
  while (!own_head.valid() && !result.superseded) {
    archive::NumberedEntry there{result.position++};
    write_for(archive, task, patience, [&] {
      there.entry =
          archive::create_entry(archive, there.position, own, std::exchange(absent, false), patience);
    });
    const auto copy = [&, there] {
      write_for(archive, task, patience,
                [&] { archive::copy_entry(archive, there, there.entry == own, patience); });
    };
    if (there.entry == own) {
      own_head = std::async([copy] { return attempt(copy); });
    } else {
      meet(there.entry);
      copy();
    }
  }
  if (result.superseded) return result;
  auto listing = attempt(list);
  // The records' copies go beside the head, unless the archive may be so full that they would take its room.
  const bool beside = listing.ok() && listing.value().reserved <= task.incarnation &&
                      task.drained.size() == task.payload.records.size();
  if (!beside) own_head.get().value();
  const archive::Incarnations& known = listing.value();
  result.superseded = known.with_head() > task.incarnation;
  if (result.superseded) return result;
  if (known.reserved > task.incarnation)
    archive::renew_reservation(archive, known.reserved, result.position - 1, patience);
  write_for(archive, task, patience, [&] {
    client::write_record_copies(archive, task.incarnation, task.payload, patience, &result.stale_copies);
  });
  if (beside) own_head.get().value();
  return result;
}

commit::TaskResult audit(archive::Archive& archive, const commit::AuditTask& task,
                         const std::stop_token& stop) {
  const archive::Patience patience = archive::task_patience(stop);
  OldRecords old(archive, patience);
  commit::Ancestors ancestors;
  bool is_own = false;
  const std::uint64_t stretch_end = task.from + commit::AuditTask::stretch;
  const auto take = [&](const archive::NumberedEntry& met) {
    old.take(met.entry);
    // What an earlier release has left to do needs the log to its end.
    if (task.ancestors_of == 0) return met.position + 1 < stretch_end || old.is_needed();
    if (met.entry.incarnation == 0) return true;
    const commit::LogPayload payload = commit::parse_log_payload(met.entry.payload);
    is_own = payload.founding == task.ancestors_of;
    if (!is_own) commit::inherit(ancestors, met.position, payload);
    return true;
  };
  // The catalog has all that it said, and readers get past an entry that is absent.
  const auto damaged = find_damage(archive, task, take, patience);
  const std::uint64_t needed_from = std::max<std::uint64_t>(task.start, 1);
  const bool is_known = damaged && damaged->position < task.end;
  // It may yet answer, so it goes only after the mend.
  const bool unreadable = is_known && !damaged->is_sure && damaged->position >= needed_from;
  if (is_known && !unreadable) {
    demand_log_end(archive, task.end, patience);
    spdlog::warn("the archive's {} is damaged, and is deleted", archive::log_name(damaged->position));
    archive.remove(archive::log_name(damaged->position), patience);
    if (!damaged->is_sure) remove_unreadable(archive, damaged->position, needed_from, patience);
  }
  std::optional<std::uint64_t> gap = unreadable
                                         ? damaged->position
                                         : archive::find_gap(archive, std::max(task.start, task.from),
                                                             std::min(task.end, stretch_end), patience);
  // A purge takes the oldest first, so that does not wait for its turn.
  if (!gap && needed_from < task.end && (needed_from < task.from || needed_from >= stretch_end) &&
      !archive.size_of(archive::log_name(needed_from), patience))
    gap = needed_from;
  if (gap) spdlog::warn("the archive's log has a gap at {}", archive::log_name(*gap));
  if (!gap) archive::keep_reserve(archive, patience);
  // A full archive has no room for them.
  if (!gap && !damaged) (void)attempt([&] { old.write_copies(task.incarnation, task.end); });
  is_own &= !damaged;
  if (is_own) commit::inherit(ancestors, ancestors_in_heads(archive, task.incarnation, patience));
  const Incarnation listed = archive::list_incarnations(archive, patience).with_head();
  return {.gap = gap,
          .lacks_head = listed > task.incarnation ||
                        (listed < task.incarnation &&
                         !archive.size_of(archive::head_name(task.incarnation, task.end - 1), patience)),
          .unreadable = unreadable,
          .exposure = archive.exposure(patience),
          .ancestors = is_own ? std::optional(ancestors) : std::nullopt};
}

}  // namespace cairn::node
