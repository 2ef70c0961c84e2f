#pragma once

#include <algorithm>
#include <mutex>

#include "base/clock.hpp"
#include "format/frame.hpp"

namespace cairn::client {

/// Decides how hard a Store's writers compress. More effort pays only while the links or disks are the limit.
/// So waiting for those earns time, and compressing spends it. Safe on many threads. See
/// journal/writer-cpu.md and modelled-codec.md.
class EffortBudget {
 public:
  /// For narrow frames. The best saves about 7% of the bytes for three times the CPU.
  format::Effort effort() const {
    const std::lock_guard lock(mutex_);
    return balance_ > 0ms && crowding_ <= 0ms ? format::Effort::best : format::Effort::fast;
  }
  /// Whether there is time for the modelled codec, which takes ten times the CPU. The links must have work
  /// meanwhile: `backlog` is the share of the segments' memory that is on its way to the nodes.
  bool models(double backlog) const {
    const std::lock_guard lock(mutex_);
    return model_balance_ > 0ms && crowding_ <= 0ms && backlog >= least_backlog_;
  }

  /// For memory, since all of it was on its way to the nodes.
  void held_up(Clock::duration time) {
    const std::lock_guard lock(mutex_);
    add(time / 2, time * 3);
    if (time > 10ms) least_backlog_ = backlog_of_slow_links;
  }
  /// For the last segments to be stored. A short wait is that of round trips, which fewer bytes do not
  /// shorten.
  void waited(Clock::duration time) {
    const std::lock_guard lock(mutex_);
    add(time / 2, std::max<Clock::duration>(time - 100ms, 0ms));
  }
  void compressed(Clock::duration time) {
    const std::lock_guard lock(mutex_);
    add(-time, -time);
  }
  /// If the links have caught up, they are faster than this codec, and what was earned is void.
  void modelled(Clock::duration time, double backlog) {
    const std::lock_guard lock(mutex_);
    if (backlog < least_backlog_) model_balance_ = std::min<Clock::duration>(model_balance_, 0ms);
    add(0ms, -time);
  }
  /// A thread that gets less than two thirds of a core takes its time from a rank or a node. Then the waits
  /// are for the CPU, and more effort would lengthen them.
  void ran(Clock::duration time, Clock::duration cpu_time) {
    const std::lock_guard lock(mutex_);
    crowding_ = std::clamp<Clock::duration>(crowding_ + time - cpu_time * 3 / 2, -50ms, 10ms);
  }

 private:
  /// What is left over serves the start of the next version, before which nothing has had to wait.
  static constexpr Clock::duration most = 500ms;
  static constexpr double backlog_of_slow_links = 0.17;  ///< One segment of the widest stripe.

  void add(Clock::duration time, Clock::duration model_time) {
    balance_ = std::clamp(balance_ + time, -most, most);
    model_balance_ = std::clamp(model_balance_ + model_time, -most, most);
  }

  mutable std::mutex mutex_;
  // Both start with about enough for the segments that are filled before a Store's first wait.
  Clock::duration balance_ = 25ms;
  Clock::duration model_balance_ = 250ms;
  double least_backlog_ = 2 * backlog_of_slow_links;
  Clock::duration crowding_ = -2ms;
};

}  // namespace cairn::client
