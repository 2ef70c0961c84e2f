#pragma once

#include <mutex>

#include "net/tuning.hpp"

namespace cairn::net {

/// Measures how long a thread has been listening. It stands still when the thread misses its ticks, so
/// time for which this process was paused or starved is never blamed on a peer. Safe for many threads.
class AwakeClock {
 public:
  Millis read(Instant now = Clock::now()) const {
    const std::lock_guard lock(mutex_);
    return std::chrono::floor<Millis>(total_at(now));
  }

  void tick(Instant now = Clock::now()) {
    const std::lock_guard lock(mutex_);
    total_ = total_at(now);
    last_tick_ = now;
  }

 private:
  Clock::duration total_at(Instant now) const {
    return total_ + std::clamp<Clock::duration>(now - last_tick_, 0ms, tuning::tick * 3 / 2);
  }

  mutable std::mutex mutex_;
  Clock::duration total_{};
  Instant last_tick_;
};

}  // namespace cairn::net
