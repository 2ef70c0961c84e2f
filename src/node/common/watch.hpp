// What a node looks after from time to time. All watches share one timer, and have a thread only while they
// work, so one that hangs holds up no other.
#pragma once

#include <atomic>

#include "base/threads.hpp"

namespace cairn::node {

class Watch;

/// Only the thread that makes the watches and stops them may use it.
class Watches {
 public:
  static constexpr Millis period = 250ms;

  /// Starts those that are due. Call it every period.
  void tick();

 private:
  friend class Watch;
  std::vector<Watch*> all_;
};

class Watch {
 public:
  /// It must not throw.
  using Work = std::function<void(const std::stop_token&)>;

  /// Works at the first tick at which it is `wanted`, and again at such a tick once it has had its `rest`.
  /// `wanted` must not block.
  Watch(Watches& watches, Millis rest, Work work, std::function<bool()> wanted = [] { return true; });
  ~Watch();

  void request_stop() { stopping_.request_stop(); }
  /// Waits for the work to end.
  void stop();

 private:
  friend class Watches;
  void tick();

  Watches& watches_;
  const Millis rest_;
  const Work work_;
  const std::function<bool()> wanted_;
  std::atomic<Instant> due_{Instant::min()};  ///< Never, while it works.
  std::stop_source stopping_;
  Pool worker_{1};
};

}  // namespace cairn::node
