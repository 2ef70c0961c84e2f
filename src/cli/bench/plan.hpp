// What the processes of a benchmark tell each other. All of it passes through base/serial.hpp.
#pragma once

#include <cairn/cairn.hpp>

#include <limits>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "base/limits.hpp"

namespace cairn::cli::bench {

/// Everything that the job depends on. From this alone, any process can work out any block's bytes.
struct Plan {
  std::string run;
  std::uint64_t seed = 0;
  std::uint32_t hosts = 1;

  std::uint32_t ranks = 8;
  std::uint32_t empty_ranks = 0;
  std::uint32_t uneven_percent = 10;  ///< How far a rank's share may be from the mean.
  std::uint32_t heavy_rank = 1;       ///< Multiplies rank 0's share.
  std::uint64_t bytes = 256 * MiB;    ///< Of one version.
  std::uint64_t block_size = 0;       ///< 0 for mixed sizes.
  std::string data = "random";        ///< "random", "field", or the absolute path of a folder.

  std::uint32_t versions = 5;
  Millis period{0};
  std::optional<Millis> compute;  ///< Between the writers' meeting, if they have one, and the first version.
  std::uint32_t faults = 0;       ///< How many attempts may lose a writer or be aborted.
  bool async = false;
  std::string spool;
  bool borrow = false;
  bool compress = true;
  StoreOptions::Effort effort = StoreOptions::Effort::automatic;
  std::uint64_t client_memory_bytes = 64 * MiB;
  Millis timeout = 60s;
  Millis deadline = 60s;
  Millis wait_limit = 1h;  ///< For room, and for the drain.

  std::uint32_t readers = 2;
  std::uint32_t reads_per_s = 200;  ///< For each reader, at most.
  Millis evicted_read_time = 2s;

  std::uint32_t restart_ranks = 0;
  std::uint64_t common_bytes = 0;  ///< Of the first blocks, which every rank of a restart reads too.
  bool restart = true;
  bool archive = true;
  bool check_all = true;
};

/// A loader is a rank of a restarted job. A reader is an analysis job.
enum class Role : std::uint8_t { writer, reader, loader };

constexpr const char* name_of(Role role) {
  constexpr const char* names[] = {"writer", "reader", "loader"};
  return names[static_cast<std::size_t>(role)];
}

constexpr std::uint32_t count_of(Role role, const Plan& plan) {
  return role == Role::writer ? plan.ranks : role == Role::reader ? plan.readers : plan.restart_ranks;
}

enum class Step : std::uint8_t {
  hire,      ///< Start those of the role's processes that are missing. `version` numbers their job.
  dismiss,   ///< End them.
  finish,    ///< The benchmark succeeded.
  generate,  ///< Writers and loaders: fill memory with the version's bytes.
  meet,      ///< Writers: claim the run, and read nothing.
  write,     ///< Writers: save that memory as the version.
  copy,      ///< Writers: memcpy it.
  restart,   ///< Loaders: claim the run, and read the version that the store picks.
  load,      ///< Loaders: read the version.
  check,     ///< Loaders: compare their memory with the version's bytes.
  follow,    ///< Readers: hand in their reads, and go on with cells of the version.
  rest,      ///< Readers: hand in their reads, and stop.
  weigh,     ///< Writers: tell their peak memory. Within `write`, that would delay the ranks beside them.
};

/// Nanoseconds on the leading host's system clock.
using Stamp = std::uint64_t;

/// `offset` is what to add to this host's clock, modulo 2^64.
inline Stamp stamp_of(std::chrono::system_clock::time_point time, std::uint64_t offset = 0) {
  return static_cast<Stamp>(std::chrono::nanoseconds(time.time_since_epoch()).count()) + offset;
}
inline Stamp stamp_now(std::uint64_t offset = 0) {
  return stamp_of(std::chrono::system_clock::now(), offset);
}

/// One step, for every process of one role.
struct Order {
  Role role = Role::writer;
  Step step = Step::finish;
  VersionId version = 0;
  std::uint32_t attempt = 0;
  Stamp start_at = 0;              ///< Lets all processes start together, however long the order travels.
  std::uint64_t clock_offset = 0;  ///< Filled in by each host for its own processes.
};

struct CellRead {
  Stamp began = 0;
  std::uint64_t took_ns = 0;
};

/// When one host's last process got through each phase of a step.
struct HostTimes {
  std::string name;
  Stamp begun = 0;
  Stamp finished = 0;
  Stamp ended = 0;
  std::uint64_t cpu_ns = 0;
};

/// What one process, or any number together, saw during one step.
struct Tally {
  Stamp first_start = std::numeric_limits<Stamp>::max();
  Stamp last_begun = 0;   ///< `begin` or `restart` returned.
  Stamp last_return = 0;  ///< From commit_async.
  Stamp last_finish = 0;  ///< WriteStats::finished.
  Stamp first_end = std::numeric_limits<Stamp>::max();
  Stamp last_end = 0;
  std::uint64_t most_room_wait_ns = 0;
  std::uint64_t most_memory_bytes = 0;
  std::uint64_t most_clock_error_ns = 0;
  std::uint64_t cpu_ns = 0;
  std::uint64_t background_cpu_ns = 0;  ///< The part of the library's own threads.
  std::uint64_t spooled_bytes = 0;
  std::string blocked_by;  ///< Why some rank's puts had to wait.
  std::uint64_t checked_bytes = 0;
  std::uint64_t wrong_bytes = 0;
  std::string first_wrong;  ///< Where.
  std::vector<CellRead> reads;
  std::optional<Stamp> first_death;  ///< Of a writer, if Plan::faults allows that.
  std::string abort_reason;          ///< Likewise.
  std::vector<HostTimes> hosts;      ///< Filled in by the leading process.

  void add(const Tally& other) {
    first_start = std::min(first_start, other.first_start);
    last_begun = std::max(last_begun, other.last_begun);
    last_return = std::max(last_return, other.last_return);
    last_finish = std::max(last_finish, other.last_finish);
    first_end = std::min(first_end, other.first_end);
    last_end = std::max(last_end, other.last_end);
    most_room_wait_ns = std::max(most_room_wait_ns, other.most_room_wait_ns);
    most_memory_bytes = std::max(most_memory_bytes, other.most_memory_bytes);
    most_clock_error_ns = std::max(most_clock_error_ns, other.most_clock_error_ns);
    cpu_ns += other.cpu_ns;
    background_cpu_ns += other.background_cpu_ns;
    spooled_bytes += other.spooled_bytes;
    if (blocked_by.empty()) blocked_by = other.blocked_by;
    checked_bytes += other.checked_bytes;
    wrong_bytes += other.wrong_bytes;
    if (first_wrong.empty()) first_wrong = other.first_wrong;
    if (!first_death || other.first_death.value_or(*first_death) < *first_death)
      first_death = other.first_death;
    if (abort_reason.empty()) abort_reason = other.abort_reason;
    reads.insert(reads.end(), other.reads.begin(), other.reads.end());
  }
};

}  // namespace cairn::cli::bench
