// A trial: while a commit is in the background, the library's threads work only in common slices of the clock.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

namespace cairn {

struct __attribute__((visibility("default"))) Slices {
  static inline std::atomic<long> period_us = 0, awake_us = 0;

  /// Returns what is left of the slice.
  static std::chrono::microseconds await() {
    using std::chrono::microseconds;
    const long period = period_us;
    if (period == 0) return microseconds(0);
    const long at = std::chrono::system_clock::now().time_since_epoch() / microseconds(1) % period;
    if (at < awake_us) return microseconds(awake_us - at);
    std::this_thread::sleep_for(microseconds(period - at));
    return microseconds(awake_us);
  }
};

}  // namespace cairn
