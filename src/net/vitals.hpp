#pragma once

#include <atomic>

#include "base/liveness.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// A connection's Signs, for other threads than its own. Safe on many.
class Vitals {
 public:
  void heard(Millis lag) {
    lag_ = lag;
    said_ = lag > 0ms ? Clock::now() : Instant();
    deaf_ = false;
  }
  void found_deaf(bool deaf) { deaf_ = deaf; }

  /// Whether to ask the kernel about a peer that has owed a word for that long.
  bool wants_probe(Millis silence) {
    if (silence < tuning::probed_silence || Clock::now() - probed_.load() < tuning::tick) return false;
    probed_ = Clock::now();
    return true;
  }

  Signs signs() const {
    const bool recent = Clock::now() - said_.load() < 2 * longest_patience;
    return {std::max(recent ? lag_.load() : 0ms, own_lag()), deaf_};
  }

 private:
  std::atomic<Millis> lag_{};
  std::atomic<Instant> said_{};
  std::atomic<Instant> probed_{};
  std::atomic<bool> deaf_ = false;
};

}  // namespace cairn::net
