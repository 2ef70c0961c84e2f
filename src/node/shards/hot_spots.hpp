#pragma once

#include <mutex>

#include "base/clock.hpp"
#include "base/lru.hpp"

namespace cairn::node {

/// Notices bytes that many readers ask for at once. Safe on many threads.
class HotSpots {
 public:
  /// Counts a read of the place with that hash, and says whether it should go through a home node instead.
  bool note(std::uint64_t place) {
    const std::lock_guard lock(mutex_);
    const Instant now = Clock::now();
    Count count = counts_.find(place).value_or(Count{now});
    if (now - count.since > window) count = {now};
    ++count.reads;
    counts_.insert(place, count, 1);
    return count.reads > most_reads;
  }

 private:
  static constexpr Millis window = 5s;
  static constexpr std::uint32_t most_reads = 32;

  struct Count {
    Instant since;
    std::uint32_t reads = 0;
  };

  std::mutex mutex_;
  Lru<std::uint64_t, Count> counts_{4096};
};

}  // namespace cairn::node
