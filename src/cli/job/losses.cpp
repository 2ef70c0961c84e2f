#include "cli/job/losses.hpp"

#include "archive/counter.hpp"
#include "archive/handovers.hpp"
#include "archive/incarnations.hpp"
#include "base/text.hpp"
#include "commit/ledger/bootstrap.hpp"

namespace cairn::cli::job {

std::optional<Versions> find_losses(archive::Archive& archive, const archive::Patience& patience) {
  const Incarnation last = archive::highest_incarnation(archive, patience);
  if (last == 0 || archive::read_handover(archive, last, patience)) return std::nullopt;
  commit::Remains remains;
  archive::scan_log(
      archive, 0, patience,
      [&](const archive::LogEntry& entry) { remains.take(entry.incarnation, entry.payload); },
      [&](std::uint64_t next) { remains.skip(next); });

  std::vector<commit::Record> heard_of;
  heard_of.reserve(remains.places.size());
  for (const auto& [txn, place] : remains.places) heard_of.push_back(place.record);
  if (const auto news =
          archive::read_bulletin(archive, archive::list_incarnations(archive, patience), last, patience))
    std::ranges::move(commit::parse_log_payload(news->entry.payload).places, std::back_inserter(heard_of));
  std::set<TxnId> logged;
  Versions persisted;
  std::map<std::string, VersionId> newest_persisted;
  for (const commit::Record& record : remains.archived) {
    logged.insert(record.txn);
    if (incarnation_of(record.txn) != last) continue;
    persisted[std::string(commit::given_name(record.run))].insert(record.version);
    if (record.state == State::persisted && !remains.gap)
      newest_persisted[record.run] = std::max(newest_persisted[record.run], record.version);
    if (commit::is_grave(record.run)) newest_persisted.erase(std::string(commit::given_name(record.run)));
  }
  // The log keeps a place for each that a later one has passed, unless the run's rule has set it aside.
  Versions lost;
  for (const commit::Record& record : heard_of) {
    if (!logged.contains(record.txn) &&
        (remains.places.contains(record.txn) || record.version >= newest_persisted[record.run]))
      lost[record.run].insert(record.version);
  }
  // It is seconds older than the bulletin, but lists more.
  const archive::Counter counter =
      archive::read_counter(archive, last, patience).value_or(archive::Counter());
  for (const auto& [run, version] : counter.unpersisted) {
    if (!persisted[run].contains(version) && version >= newest_persisted[run]) lost[run].insert(version);
  }
  return lost;
}

std::string list_versions(const Versions& versions) {
  std::string lines;
  for (const auto& [run, ids] : versions)
    lines += fmt::format("\n  version{} {} of run {}", ids.size() == 1 ? "" : "s", fmt::join(ids, ", "),
                         quote(run));
  return lines;
}

}  // namespace cairn::cli::job
