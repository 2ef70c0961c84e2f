// The archive's numbered log, from which a cluster can be rebuilt. It has no gaps, and an entry never
// changes. Each entry is checksummed and carries a format version; its payload is the caller's.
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

/// These throw as Archive does; Corrupt for a damaged entry, and Refused for a newer format.
std::optional<LogEntry> read_log(Archive& archive, std::uint64_t position, const Patience& patience);
/// Writes the entry unless the position is taken. Returns the entry that is there now. Positions start
/// at 0. Throws Corrupt rather than leave a gap.
LogEntry append_log(Archive& archive, std::uint64_t position, const LogEntry& entry,
                    const Patience& patience);
/// Visits the entries from `position` on, in order, fetching many at a time. Returns the first free
/// position. Throws Corrupt if an entry is missing although a later one exists.
std::uint64_t scan_log(Archive& archive, std::uint64_t position, const Patience& patience,
                       const std::function<void(const LogEntry&)>& visit);

/// Writes the first entry, unless the log has one. Returns whether no cluster has yet served from this
/// archive.
bool initialise_log(Archive& archive, const Patience& patience);
/// Whether the log holds the first entry and no other. Only then may empty nodes found a catalog unasked.
bool awaits_first_cluster(Archive& archive, const Patience& patience);

/// Returns an incarnation that is above `last` and the first cluster's, and that no other call on this
/// archive ever returns. The log is left alone, so a running cluster notices nothing.
Incarnation reserve_incarnation(Archive& archive, Incarnation last, const Patience& patience);
/// The highest incarnation that reserve_incarnation has taken, or 1. Its cost does not grow with the log.
Incarnation highest_incarnation(Archive& archive, const Patience& patience);

}  // namespace cairn::archive
