// The threads of one pool. The first stays for good, so that the pool always gets on. The others are extras,
// which the process has only while the host's limits leave room for them.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "base/clock.hpp"

namespace cairn {

/// Its pool's lock guards it.
class PoolThreads {
 public:
  /// A thread that has had no job for this long calls `leaves`.
  static constexpr Millis rest = 5s;

  PoolThreads(std::size_t most, std::function<void()> work) : most_(most), work_(std::move(work)) {}

  std::size_t size() const { return threads_.size(); }
  /// Starts another thread if it may. Throws IoError only if that would be the first.
  void grow();
  /// For a thread between jobs: whether it must now end, as others need its place.
  bool leaves(bool rested);
  /// Waits for all to end. It takes no lock, so the pool must by then have stopped calling the other two.
  void join();

 private:
  const std::size_t most_;
  const std::function<void()> work_;
  std::vector<std::jthread> threads_;
  std::jthread last_to_leave_;
};

/// Whether the host's limits leave room for a thread that the process could do without.
bool room_for_extra_thread();
/// A thread could not start, so some extras are to end.
void note_lack_of_threads();

}  // namespace cairn
