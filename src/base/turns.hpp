#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/interrupt.hpp"
#include "base/result.hpp"

namespace cairn {

/// A lock that may be held across a wait. A host's signal handlers run inside waits, so the holder's own
/// thread may ask for it again. That throws Invalid, with `reentered` as the message.
class Turns {
 public:
  explicit Turns(const char* reentered) : reentered_(reentered) {}

  void lock() {
    if (holder_ == std::this_thread::get_id()) fail(Errc::invalid, "{}", reentered_);
    if (!mutex_.try_lock())
      wait_interruptibly(Millis::max(), [this](Instant end) { return mutex_.try_lock_until(end); });
    holder_ = std::this_thread::get_id();
  }

  void unlock() {
    holder_ = std::thread::id();
    mutex_.unlock();
  }

 private:
  const char* const reentered_;
  std::timed_mutex mutex_;
  std::atomic<std::thread::id> holder_;
};

}  // namespace cairn
