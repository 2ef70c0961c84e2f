#pragma once

#include <algorithm>
#include <mutex>

#include "base/clock.hpp"
#include "format/frame.hpp"

namespace cairn::client {

/// Decides how hard a Store's writers compress. More effort pays only while the links or disks are the limit.
/// So waiting for those earns time, and compressing spends it. It is time by the clock, so that a crowded
/// core makes compressing dearer. Safe on many threads. See journal/writer-cpu.md and modelled-codec.md.
class EffortBudget {
 public:
  /// For narrow frames. The best saves about 7% of the bytes for three times the CPU.
  format::Effort effort() const {
    const std::lock_guard lock(mutex_);
    return balance_ > 0ms ? format::Effort::best : format::Effort::fast;
  }
  /// Whether there is time for the modelled codec, which takes ten times the CPU.
  bool models() const {
    const std::lock_guard lock(mutex_);
    return model_balance_ > 0ms;
  }

  /// For memory, since all of it was on its way to the nodes.
  void held_up(Clock::duration time) { add(time / 2, time * 3); }
  /// For the last segments to be stored. A short wait is that of round trips, which fewer bytes do not
  /// shorten.
  void waited(Clock::duration time) { add(time / 2, std::max<Clock::duration>(time - 100ms, 0ms)); }
  void compressed(Clock::duration time) { add(-time, -time); }
  /// A thread that had to share its core was taking it from a rank or a node, and so was not using idle time.
  void modelled(Clock::duration time, Clock::duration cpu_time) {
    add(0ms, -time - 16 * std::max<Clock::duration>(time - cpu_time, 0ms));
  }

 private:
  /// What is left over serves the start of the next version, before which nothing has had to wait.
  static constexpr Clock::duration most = 500ms;
  /// About the segments that are filled before a Store's first wait.
  static constexpr Clock::duration initial = 25ms;

  void add(Clock::duration time, Clock::duration model_time) {
    const std::lock_guard lock(mutex_);
    balance_ = std::clamp(balance_ + time, -most, most);
    model_balance_ = std::clamp(model_balance_ + model_time, -most, most);
  }

  mutable std::mutex mutex_;
  Clock::duration balance_ = initial;
  Clock::duration model_balance_ = 0ms;
};

}  // namespace cairn::client
