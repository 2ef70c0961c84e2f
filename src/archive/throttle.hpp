// Spaces out the requests of one process while the server asks it to slow down.
#pragma once

#include <mutex>
#include <stop_token>

#include "base/threads.hpp"

namespace cairn::archive {

/// A refusal doubles the gap between requests, and each other answer takes a sixteenth off it. So any number
/// of processes settle together at the server's rate, with about one request in twelve refused. Safe on many
/// threads.
class Throttle {
 public:
  /// Waits for a request's turn, but not past `latest`. Returns when that came.
  Instant await_turn(Instant latest, const std::stop_token& stop);
  void answered(Instant turn, bool slow_down);
  Instant::duration gap() {
    const std::lock_guard lock(mutex_);
    return gap_;
  }

 private:
  std::mutex mutex_;
  Instant::duration gap_{0};
  Instant last_turn_;
  Instant slowed_;
};

}  // namespace cairn::archive
