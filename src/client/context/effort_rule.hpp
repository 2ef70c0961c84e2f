// Decides whether a Store's writers compress hard. They do from when one has waited for the links while its
// cores had time to spare, until the links catch up, or a wait finds the cores full. See
// journal/weak-hosts.md.
#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.hpp"

namespace cairn::client {

/// Safe on many threads.
class EffortRule {
 public:
  using Seconds = std::chrono::duration<double>;

  /// Shorter waits are judged together, as the kernel counts idle time in hundredths of a second.
  static constexpr Seconds least_wait = 40ms;

  /// It starts so, since slow links show only once all that fits in memory has been compressed.
  bool hard() const { return hard_; }

  /// A writer has waited for bytes of its host to be stored. See CoreTimes::spare_since.
  void waited(Seconds time, Seconds spare) {
    const std::lock_guard lock(mutex_);
    waited_ += time;
    spare_ += spare;
    if (waited_ < least_wait) return;
    hard_ = spare_ > waited_ * least_spare_share;
    waited_ = spare_ = {};
  }
  /// The same for a version's last segments.
  void ended(Seconds time, Seconds spare) {
    if (time > round_trips) return waited(time, spare);
    hard_ = false;
  }
  /// A version has `sealed` so many segments, and memory holds `most`. The links have caught up once fewer
  /// than half are on their way.
  void on_their_way(std::size_t segments, std::size_t sealed, std::size_t most) {
    if (2 * segments < std::min(sealed, most)) hard_ = false;
  }

 private:
  /// Even full cores are idle now and then, as threads wait for each other.
  static constexpr double least_spare_share = 0.04;
  /// With syncs. Fewer bytes would not shorten those.
  static constexpr Seconds round_trips = 100ms;

  std::atomic<bool> hard_ = true;
  std::mutex mutex_;
  Seconds waited_{0};
  Seconds spare_{0};
};

}  // namespace cairn::client
