// The archive's numbered log, from which a cluster can be rebuilt. An entry never changes, but a purge may
// delete any. Each is checksummed and carries a format version; its payload is the caller's.
#pragma once

#include <functional>

#include "archive/archive.hpp"
#include "base/ids.hpp"

namespace cairn::archive {

struct LogEntry {
  Incarnation incarnation = 0;  ///< 0 only in the first entry, which `cairn init` writes.
  std::string payload;

  bool operator==(const LogEntry&) const = default;
};

struct NumberedEntry {
  std::uint64_t position = 0;
  LogEntry entry;
};

/// These throw as Archive does; Corrupt for a damaged entry, and Refused for a newer format.
std::optional<LogEntry> read_log(Archive& archive, std::uint64_t position, const Patience& patience);
/// Writes the entry unless the position is taken. Returns the entry that is there now. Positions start
/// at 0. One that is free may have been purged, so the caller first learns where the log ends.
LogEntry append_log(Archive& archive, std::uint64_t position, const LogEntry& entry,
                    const Patience& patience);
/// The two halves of append_log, for a caller who has other requests to make beside the second. `absent` says
/// that it has just found the position free.
LogEntry create_entry(Archive& archive, std::uint64_t position, const LogEntry& entry, bool absent,
                      const Patience& patience);
void copy_entry(Archive& archive, const NumberedEntry& there, bool own, const Patience& patience);
/// Visits the entries from `position` on, in order, fetching many at a time. Returns the position after the
/// last. Where some are gone and have no copy, it tells `skip` the position that it goes on from, or
/// without `skip` throws Corrupt.
std::uint64_t scan_log(Archive& archive, std::uint64_t position, const Patience& patience,
                       const std::function<void(const LogEntry&)>& visit,
                       const std::function<void(std::uint64_t next)>& skip = {});
/// The first position from `start` to before `end` that has no entry. It lists the names that begin as
/// theirs all do, and reads none.
std::optional<std::uint64_t> find_gap(Archive& archive, std::uint64_t start, std::uint64_t end,
                                      const Patience& patience);

/// Whether any of a log is left.
bool has_log(Archive& archive, const Patience& patience);
/// Writes the first entry, unless the log has one. Returns whether no cluster has yet served from this
/// archive.
bool initialise_log(Archive& archive, const Patience& patience);
/// Whether the archive holds the log's first entry, and nothing that a cluster has written. Only then may
/// empty nodes found a catalog unasked.
bool awaits_first_cluster(Archive& archive, const Patience& patience);

/// Returns an incarnation that is above `last` and the first cluster's, and that no other call on this
/// archive ever returns. The log is left alone, so a running cluster notices nothing.
Incarnation reserve_incarnation(Archive& archive, Incarnation last, const Patience& patience);
/// The first entry stands in if there is no log. It lists the log only if it has no head.
NumberedEntry last_entry(Archive& archive, const Patience& patience);
/// The highest incarnation that has appended an entry, or 0. It lists the log only if no cluster of
/// this release has written there yet.
Incarnation highest_incarnation(Archive& archive, const Patience& patience);

}  // namespace cairn::archive
