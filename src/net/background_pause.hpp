// How long drain and repair stay off a link that a checkpoint has just left, so that its commit finds no
// queue.
#pragma once

#include <algorithm>

#include "base/clock.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// A lull is earned by keeping the link busy, and idle time counts against it. Otherwise a trickle of
/// small writes would starve the background.
class BackgroundPause {
 public:
  explicit BackgroundPause(Millis longest) : most_earned_(longest * tuning::busy_per_lull) {}

  /// Says whether foreground work has had the link since the last call.
  void pass(bool busy, Instant now) {
    if (!busy && over(now)) earned_ = {};
    earned_ = std::clamp(earned_ + (busy ? now - passed_ : passed_ - now), {}, most_earned_);
    passed_ = now;
  }
  /// Foreground work got a turn, at the time of the last `pass`.
  void renew() { ends_ = passed_ + earned_ / tuning::busy_per_lull; }
  bool over(Instant now) const { return now >= ends_; }

 private:
  Clock::duration most_earned_;
  Clock::duration earned_{};
  Instant passed_;
  Instant ends_;
};

}  // namespace cairn::net
