// The one bandwidth cap that all clients and both directions share.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/clock.hpp"

namespace cairn::object_service {

/// When `bytes` have moved at `rate`, if those before them had moved at `due`.
Instant next_due(Instant due, std::uint64_t bytes, std::uint64_t rate);

/// Transfers take turns of about 2 ms. Small and bulk ones queue in separate lanes, which alternate, so a
/// small one waits for a single bulk turn however many bulk transfers there are. Safe on many threads.
class Link {
 public:
  /// In bytes a second; 0 for no cap.
  void set_rate(std::uint64_t rate) { rate_ = rate; }
  std::uint64_t rate() const { return rate_; }

  /// Waits for a turn of a transfer of `total` bytes. Returns how many of the `left` ones may now move.
  std::size_t take_turn(std::uint64_t total, std::uint64_t left);

 private:
  /// Its waiters, in order of arrival. Only the first may book time on the link.
  using Lane = std::deque<std::condition_variable*>;

  std::atomic<std::uint64_t> rate_ = 0;
  std::mutex mutex_;
  Lane small_lane_;
  Lane bulk_lane_;
  Instant free_at_;
};

}  // namespace cairn::object_service
