#pragma once

#include <algorithm>
#include <mutex>

#include "base/clock.hpp"
#include "format/frame.hpp"

namespace cairn::client {

/// Decides how hard a Store's writers compress. The best effort saves about 7% of the bytes for three times
/// the CPU, which pays only while the links or disks are the limit. So waiting for those earns time, and
/// compressing spends it. It is time by the clock, so that a crowded core makes compressing dearer.
/// Safe on many threads. See journal/writer-cpu.md.
class EffortBudget {
 public:
  format::Effort effort() const {
    const std::lock_guard lock(mutex_);
    return balance_ > 0ms ? format::Effort::best : format::Effort::fast;
  }
  void waited(Clock::duration time) { add(time / 2); }
  void compressed(Clock::duration time) { add(-time); }

 private:
  /// What is left over serves the start of the next version, before which nothing has had to wait.
  static constexpr Clock::duration most = 500ms;
  /// About the segments that are filled before a Store's first wait.
  static constexpr Clock::duration initial = 25ms;

  void add(Clock::duration time) {
    const std::lock_guard lock(mutex_);
    balance_ = std::clamp(balance_ + time, -most, most);
  }

  mutable std::mutex mutex_;
  Clock::duration balance_ = initial;
};

}  // namespace cairn::client
