// How long a process's bulk replies take. On a full link all are late, and none of the nodes is to blame.
#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <vector>

#include "base/clock.hpp"

namespace cairn::client {

/// Safe on many threads.
class ReplyTimes {
 public:
  void note(Instant asked) {
    const std::lock_guard lock(mutex_);
    last_ = Clock::now();
    times_.push_back(std::chrono::floor<Millis>(last_ - asked));
    if (times_.size() > remembered) times_.pop_front();
  }
  /// The median of the latest, so one slow node does not change it.
  Millis usual() const {
    const std::lock_guard lock(mutex_);
    if (times_.empty()) return 0ms;
    std::vector<Millis> sorted(times_.begin(), times_.end());
    std::ranges::sort(sorted);
    return sorted[(sorted.size() - 1) / 2];
  }
  /// When the latest came.
  Instant last() const {
    const std::lock_guard lock(mutex_);
    return last_;
  }

 private:
  static constexpr std::size_t remembered = 15;

  mutable std::mutex mutex_;
  std::deque<Millis> times_;
  Instant last_;
};

}  // namespace cairn::client
