// Every bound on the store's files, threads and waits. journal/disk-path.md and node-ingest.md have the
// measurements.
#pragma once

#include <algorithm>

#include "base/buffer.hpp"
#include "base/clock.hpp"
#include "base/limits.hpp"

namespace cairn::store {

struct Tuning {
  std::uint64_t file_bytes = 256 * MiB;       ///< Only a file of one record is longer. The unit of eviction.
  std::uint64_t seal_from_bytes = 256 * KiB;  ///< A shorter file gets no table: scanning it is as quick.
  bool recycle = true;                        ///< A large transaction overwrites the files that it evicts.

  /// Writes in flight. Each has a file to itself, because a file system runs one append to a file at a time.
  std::size_t lanes = 8;
  /// Only a write of one record is longer. The Throttle keeps all but fast disks well below these two.
  std::uint64_t batch_bytes = 2 * MiB;
  std::size_t unsynced_files = 32;  ///< Each holds a descriptor.

  std::size_t small_read_threads = 8;
  std::size_t bulk_threads = 8;  ///< For all writes, and all other reads.
  std::size_t sync_threads = 4;
  std::size_t start_threads = 8;

  std::uint64_t probe_bytes = 8 * MiB;  ///< A disk that ran out of space is back when it takes this much.
  Millis probe_period = 1s;
  std::uint64_t kept_free_bytes = 0;  ///< On the file system, as far as eviction can see to it.

  Millis watch_period = 250ms;
  Millis seal_after = 5s;           ///< Without a write.
  Millis staged_stale_after = 30s;  ///< Without a write or a read.
  Millis least_scrub_rest = 2s;     ///< The rest is as long as the cycle was, within these two.
  Millis most_scrub_rest = 10min;
  Millis most_rescan_rest = 15s;  ///< Between scans of the files that could not be read whole.

  static Tuning for_capacity(std::uint64_t capacity_bytes) {
    Tuning tuning;
    tuning.file_bytes = std::min(capacity_bytes / 64, tuning.file_bytes);
    tuning.probe_bytes =
        std::min<std::uint64_t>(round_up(capacity_bytes / 32, page_bytes), tuning.probe_bytes);
    tuning.kept_free_bytes = tuning.probe_bytes;
    if (capacity_bytes < GiB) {
      // A small buffer has no room to spare, and is soon scanned.
      tuning.seal_from_bytes = MiB;
      tuning.recycle = false;
    }
    return tuning;
  }
};

}  // namespace cairn::store
