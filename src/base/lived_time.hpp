// How much time may have passed, for a lease that others wait out.
#pragma once

#include <ctime>

#include "base/clock.hpp"

namespace cairn {

/// The steady clock stands still while a host is suspended, and the boot clock in some pauses of a virtual
/// machine, whose date is then set forward. So each stretch counts by the clock that shows the most.
class LivedTime {
 public:
  /// Since it was made.
  Millis read() {
    const Reading now;
    lived_ += std::max(now.boot - last_.boot, now.date - last_.date);
    last_ = now;
    return std::chrono::ceil<Millis>(lived_);
  }

 private:
  static std::chrono::nanoseconds time_of(clockid_t clock) {
    timespec time{};
    ::clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  struct Reading {
    std::chrono::nanoseconds boot = time_of(CLOCK_BOOTTIME);
    std::chrono::nanoseconds date = time_of(CLOCK_REALTIME);
  };

  Reading last_;
  std::chrono::nanoseconds lived_{0};
};

}  // namespace cairn
