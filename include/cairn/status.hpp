// What Store::status returns: the nodes, what the cluster is doing with versions, and what holds it up.
#pragma once

#include <cairn/types.hpp>

namespace cairn {

enum class Cause : std::uint8_t {
  ranks,          ///< Some have not arrived, or are still writing.
  room,           ///< The buffer is full of unpersisted data.
  nodes,          ///< Ranks wait for nodes that are down or full.
  index,          ///< All ranks have finished, and their keys are being merged.
  repair,         ///< Too few of its shards are on live nodes for it to commit.
  lower_version,  ///< A lower ID of its run is still open.
};

constexpr const char* name_of(Cause cause) {
  constexpr const char* names[] = {"ranks", "room", "nodes", "index", "repair", "lower_version"};
  return cause <= Cause::lower_version ? names[static_cast<std::size_t>(cause)] : "unknown";
}

/// Consecutive ranks that have not finished, all on one host or all yet to arrive.
struct AwaitedRanks {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
  bool arrived = false;
  std::string host;
  Millis idle{0};  ///< The longest that one has gone without progress, as the deadline counts it.
};

struct OpenStatus {
  std::string run;
  VersionId version = 0;
  std::string job;
  Cause waiting_for = Cause::ranks;
  std::string why;  ///< The same for people, with the ranks and hosts.
  Millis age{0};
  Millis room_wait{0};
  std::uint64_t claimed_bytes = 0;  ///< Room, so with parity.
  std::uint32_t ranks = 0;
  std::uint32_t arrived = 0;
  std::uint32_t finished = 0;
  std::vector<AwaitedRanks> awaited;  ///< The 16 that have been idle longest.
  std::optional<std::int64_t> step;
};

/// What runs take. Quotas go by the same figures.
struct Usage {
  /// The room of open and unpersisted versions, so with parity. Persisted data can be evicted, and is free.
  std::uint64_t buffer_bytes = 0;
  std::uint64_t archive_bytes = 0;   ///< What readable versions store, from their commits on.
  std::uint64_t draining_bytes = 0;  ///< The part of that in versions that are not yet persisted.
};

struct PrefixUsage {
  std::string prefix;  ///< Empty for all runs.
  std::uint64_t runs = 0;
  Usage usage;
  std::optional<std::uint64_t> buffer_quota;
  std::optional<std::uint64_t> archive_quota;
};

struct RunStatus {
  std::string run;
  std::string job;             ///< Its owner.
  std::uint64_t versions = 0;  ///< Readable ones.
  std::uint64_t unpersisted_versions = 0;
  std::optional<VersionId> newest_committed;  ///< It may be persisted too.
  std::optional<VersionId> newest_persisted;
  VersionTimes times;                          ///< Of the newest committed version.
  Millis oldest_unpersisted{0};                ///< How long ago that one committed.
  std::optional<std::int64_t> committed_step;  ///< Of `newest_committed`.
  std::optional<std::int64_t> persisted_step;
  Usage usage;
};

/// An unpersisted version that is not known to have all its shards.
struct Exposure {
  std::string run;
  VersionId version = 0;
  std::optional<std::uint32_t> spare_nodes;  ///< How many more may fail. Empty while that is being checked.
  std::string trouble;                       ///< Why it cannot be repaired.
};

struct TimelineEntry {
  std::string run;
  VersionInfo info;
};

/// The writers' room, in disk bytes with parity. Persisted data does not count, since it can be evicted.
struct RoomStatus {
  std::uint64_t limit_bytes = 0;
  std::uint64_t unpersisted_bytes = 0;
  std::uint64_t open_bytes = 0;
  std::uint64_t free_bytes = 0;

  /// From 0 to 1.
  double fullness() const {
    return limit_bytes == 0 ? 1 : 1 - static_cast<double>(free_bytes) / static_cast<double>(limit_bytes);
  }
};

struct DrainStatus {
  std::uint64_t left_bytes = 0;   ///< The backlog, less what is already sent.
  std::uint64_t bytes_per_s = 0;  ///< While it had work lately. 0 if stalled or not yet measured.
  std::optional<Millis> time_left;
  bool stalled = false;
};

struct StatusOptions {
  std::string run;             ///< If given, the lists show only this run.
  std::uint32_t runs = 1000;   ///< How many to list, the most lately active first. At most 10,000.
  std::uint32_t timeline = 0;  ///< How many recent attempts to list. At most 1,000.
};

/// Its lists hold only runs that the caller may read.
struct Activity {
  static constexpr std::size_t most_exposed = 100;

  Millis now{0};  ///< The coordinator's clock, as in VersionTimes.
  RoomStatus room;
  DrainStatus drain;
  std::uint64_t run_count = 0;
  std::vector<RunStatus> runs;
  std::vector<OpenStatus> open;         ///< The oldest first.
  std::vector<Exposure> exposed;        ///< The worst, up to `most_exposed`.
  std::vector<TimelineEntry> timeline;  ///< In the order of opening.
  /// All runs, their top folders and the prefixes of quotas: the largest, as many as runs are asked for.
  std::vector<PrefixUsage> prefixes;
};

struct NodeStatus {
  std::uint32_t node = 0;
  std::string address;
  bool reachable = false;
  bool serving = false;
  std::string problem;          ///< Why it is not serving.
  bool needs_operator = false;  ///< The problem will not pass by itself.
  bool catalog_member = false;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t unpersisted_bytes = 0;
  std::uint64_t archive_bytes_read = 0;
  std::uint64_t archive_bytes_written = 0;
  std::uint64_t archive_reads = 0;
  std::string page;                     ///< The address of its status page. Empty if it has none.
  std::vector<std::string> lost_disks;  ///< Why each failed. It serves on with the others.
  std::string host;
  std::string rack;
  bool leaving = false;
  bool needs_recovery = false;  ///< It needs an operator, and the cure is `cairn recover`.
};

struct ClusterStatus {
  /// Every node serves, the catalog is at full strength, nothing awaits repair, and the archive works and has
  /// every restart point.
  bool healthy = false;
  std::optional<std::uint32_t> coordinator;
  std::vector<NodeStatus> nodes;
  std::vector<std::string> problems;  ///< Why it is not healthy, and other trouble.
  std::uint64_t open_versions = 0;
  std::uint64_t unpersisted_versions = 0;
  std::uint64_t drain_backlog_bytes = 0;
  std::uint64_t versions_awaiting_repair = 0;
  Activity activity;         ///< Empty without a coordinator.
  std::string survives;      ///< The loss of any one "node", "host" or "rack". Empty if that is not assured.
  std::uint32_t parity = 0;  ///< Of new versions. 0 with no coordinator.
  std::vector<std::string> changes;  ///< Nodes that are being retired or replaced, and what each waits for.
  /// It is healthy, but for an outage of the archive or a drain that has stopped.
  bool buffer_healthy = false;
};

}  // namespace cairn
