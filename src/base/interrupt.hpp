// Lets a host such as an interpreter cut short the call that one of its threads is making.
#pragma once

#include <future>

#include "base/clock.hpp"

namespace cairn {

/// While it exists, the waits of this thread ask `wanted` about every `period`, with no lock held. Once that
/// has said yes, they all throw Unavailable. Scopes nest, and the innermost counts.
///
/// Destroy no Transaction within one, unless its `wanted` is null: that destructor waits.
class InterruptScope {
 public:
  static constexpr Millis period = 50ms;

  explicit InterruptScope(std::function<bool()> wanted);
  /// Wants it from then on, and whenever the scope around it does.
  explicit InterruptScope(Instant end);
  ~InterruptScope();
  InterruptScope(const InterruptScope&) = delete;
  InterruptScope& operator=(const InterruptScope&) = delete;

 private:
  friend void check_interrupt();
  friend bool interruptible();

  const std::function<bool()> wanted_;
  InterruptScope* const outer_;
  std::optional<Instant> due_;  ///< Set by the first wait, so that a call with none never reads the clock.
  bool interrupted_ = false;
};

bool interruptible();
/// Throws Unavailable if this thread's scope wants that. Call it with no lock held.
void check_interrupt();

/// Calls `ready(until)`, which must hold no lock between calls, until it says yes or `limit` has passed.
/// With a limit of zero it is never interrupted, so that is safe under a lock.
template <class Ready>
bool wait_interruptibly(Millis limit, const Ready& ready) {
  if (limit > 0ms) check_interrupt();
  for (const Instant end = after(limit);; check_interrupt()) {
    const Instant pause = interruptible() ? std::min(end, after(InterruptScope::period)) : end;
    if (ready(pause)) return true;
    if (pause == end) return false;
  }
}

template <class Future>
bool ready_within(const Future& future, Millis limit) {
  return wait_interruptibly(limit,
                            [&](Instant end) { return future.wait_until(end) == std::future_status::ready; });
}

/// `future.get()`, unless interrupted.
template <class Future>
decltype(auto) await(Future&& future) {
  ready_within(future, Millis::max());
  return future.get();
}

}  // namespace cairn
