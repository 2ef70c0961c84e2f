#include "archive/throttle.hpp"

#include <algorithm>

namespace cairn::archive {
namespace {

constexpr Instant::duration least_gap = 500us;
// An outage may look the same, and the gaps after its end add up to sixteen times this.
constexpr Instant::duration longest_gap = 50ms;

}  // namespace

Instant Throttle::await_turn(Instant latest, const std::stop_token& stop) {
  for (;;) {
    std::unique_lock lock(mutex_);
    const Instant now = Clock::now();
    const Instant due = std::min(last_turn_ + gap_, latest);
    if (now >= due || stop.stop_requested()) return last_turn_ = now;
    lock.unlock();
    sleep_for(std::chrono::ceil<Millis>(due - now), stop);
  }
}

void Throttle::answered(Instant turn, bool slow_down) {
  const std::lock_guard lock(mutex_);
  if (!slow_down) {
    gap_ = gap_ < least_gap ? Instant::duration::zero() : gap_ - gap_ / 16;
  } else if (turn >= slowed_) {  // Earlier requests tell of a pace that has been given up.
    gap_ = std::clamp(2 * gap_, least_gap, longest_gap);
    slowed_ = Clock::now();
  }
}

}  // namespace cairn::archive
