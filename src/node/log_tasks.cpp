#include "node/log_tasks.hpp"

#include <spdlog/spdlog.h>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "client/read/archived_frames.hpp"

namespace cairn::node {
namespace {

constexpr Millis archive_patience = 10s;
constexpr std::size_t most_met = 256;

bool is_ours(const archive::LogEntry& entry, const commit::PublishTask& task) {
  return commit::parse_log_payload(entry.payload).founding == task.payload.founding;
}

/// Throws Refused unless the cluster has written this log, or `cairn init` has just started it.
archive::NumberedEntry latest_entry(archive::Archive& archive, const commit::PublishTask& task,
                                    const archive::Patience& patience) {
  auto latest = archive::latest_entry(archive, task.incarnation, task.position, patience);
  if (!latest) {
    fail(Errc::refused,
         "the archive has no log; if it is the right one and was purged, `cairn init` starts a new log");
  }
  if (latest->entry.incarnation > 0 && latest->entry.incarnation < task.incarnation) {
    fail(Errc::refused,
         "the archive's log has no entry of this cluster; check that the configuration names the right one");
  }
  return std::move(*latest);
}

}  // namespace

// A taken position stops this cluster as soon as another has entered the log. A purge frees that position
// again, so the heads are checked too: before the append, and after it in case of a long pause between.
commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::stop_token& stop) {
  const archive::Patience patience{archive_patience, stop};
  if (archive::list_incarnations(archive, patience).with_head > task.incarnation) return {.superseded = true};
  const archive::NumberedEntry latest = latest_entry(archive, task, patience);
  if (latest.entry.incarnation > 0 && !is_ours(latest.entry, task)) return {.superseded = true};

  commit::TaskResult result{.position = task.position};
  // An entry of our own founding is an earlier try, by this coordinator or one before it.
  const auto meet = [&](const archive::LogEntry& entry) {
    commit::LogPayload payload = commit::parse_log_payload(entry.payload);
    result.superseded |= payload.founding != task.payload.founding;
    if (result.superseded) return;
    std::ranges::move(payload.records, std::back_inserter(result.met));
  };
  // The audit finds whatever this skips.
  const auto skip = [&](std::uint64_t next) { result.position = next; };
  // A catalog that is far behind has more entries to pass than one result could hold.
  struct Full {};
  const auto pass = [&](const archive::LogEntry& entry) {
    if (result.met.size() >= most_met) throw Full();
    meet(entry);
    ++result.position;
  };
  try {
    if (!task.appends || latest.position >= task.position)
      result.position = archive::scan_log(archive, task.position, patience, pass, skip);
  } catch (const Full&) {
    result.unfinished = true;
  }
  if (!task.appends || result.unfinished) return result;

  const archive::LogEntry own{task.incarnation, commit::encode_stored(task.payload)};
  while (!result.superseded) {
    const archive::LogEntry there = archive::append_log(archive, result.position++, own, patience);
    if (there == own) break;
    meet(there);
  }
  const archive::Incarnations known = archive::list_incarnations(archive, patience);
  result.superseded |= known.with_head > task.incarnation;
  if (!result.superseded && known.reserved > task.incarnation)
    archive::renew_reservation(archive, known.reserved, patience);
  return result;
}

commit::TaskResult audit(archive::Archive& archive, const commit::AuditTask& task,
                         const std::stop_token& stop) {
  const archive::Patience patience{archive_patience, stop};
  const auto gap = archive::find_gap(archive, task.start, task.end, patience);
  if (gap) spdlog::warn("the archive's log has a gap at {}", archive::log_name(*gap));
  const Incarnation listed = archive::list_incarnations(archive, patience).with_head;
  std::vector<TxnId> purged;
  for (const format::PackId& pack : task.packs) {
    if (!archive.size_of(client::object_name(pack), patience)) purged.push_back(pack.txn);
  }
  return {.found = std::move(purged),
          .gap = gap,
          .lacks_head = listed > task.incarnation ||
                        (listed < task.incarnation &&
                         !archive.size_of(archive::head_name(task.incarnation), patience))};
}

}  // namespace cairn::node
