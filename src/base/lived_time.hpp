// How much time may have passed, for a lease that others wait out.
#pragma once

#include "base/clock.hpp"

namespace cairn {

/// Since 1970, by this host's clock.
inline Millis date_now() {
  return std::chrono::floor<Millis>(std::chrono::system_clock::now().time_since_epoch());
}

/// The steady clock stands still while a host is suspended, and all of a virtual machine's clocks may in a
/// pause. So this counts by whichever shows the most: the boot clock, the date, or the dates of other hosts.
/// A wrong one only ends a lease early.
class LivedTime {
 public:
  struct Clocks {
    Millis boot{0};
    Millis date{0};

    static Clocks now();
  };

  explicit LivedTime(Clocks start = Clocks::now()) : last_(start), latest_date_(start.date) {}

  /// Since it was made.
  Millis read(Clocks now = Clocks::now());
  /// Takes the date at which another host has sent something.
  void hear(Millis date, Clocks now = Clocks::now());

 private:
  Clocks last_;
  Millis lived_{0};
  Millis latest_date_;   ///< What the host whose date is furthest ahead would say now.
  Millis next_jump_{0};  ///< By the boot clock.
};

}  // namespace cairn
