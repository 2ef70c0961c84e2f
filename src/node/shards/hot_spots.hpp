#pragma once

#include <mutex>

#include "base/clock.hpp"
#include "base/lru.hpp"

namespace cairn::node {

/// Notices bytes that many readers ask for at once. Safe on many threads.
class HotSpots {
 public:
  /// Says whether the place with that hash has lately been read so often. If not, this read counts.
  bool note(std::uint64_t place, std::uint32_t most_reads = 32) {
    const std::lock_guard lock(mutex_);
    const Instant now = Clock::now();
    Count count = counts_.find(place).value_or(Count{now});
    if (now - count.since > window) count = {now};
    const bool hot = count.reads >= most_reads;
    count.reads += hot ? 0 : 1;
    counts_.insert(place, count, 1);
    return hot;
  }

 private:
  static constexpr Millis window = 5s;

  struct Count {
    Instant since;
    std::uint32_t reads = 0;
  };

  std::mutex mutex_;
  Lru<std::uint64_t, Count> counts_{4096};
};

}  // namespace cairn::node
