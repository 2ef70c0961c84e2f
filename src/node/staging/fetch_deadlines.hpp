// Holds each caller of a node to its own patience with the archive, though it may be waiting behind the
// fetches of others who have more.
#pragma once

#include <atomic>

#include "net/network.hpp"

namespace cairn::node {

/// Safe on many threads. The network must stop before this is destroyed.
class FetchDeadlines {
 public:
  explicit FetchDeadlines(net::Network& network) : network_(network) {}

  /// The archive has sent something. A queue for a slow archive is worth waiting in.
  void heard() { heard_ = Clock::now(); }

  /// A stand-in for `done`, which is instead called with Unavailable if the archive is silent for `patience`.
  template <class T>
  Callback<T> bound(Millis patience, Callback<T> done) {
    struct Waiter {
      Callback<T> done;
      std::atomic_flag answered;
      void answer(Result<T> result) {
        if (!answered.test_and_set()) done(std::move(result));
      }
    };
    const auto waiter = std::make_shared<Waiter>(std::move(done));
    watch(patience, patience, [weak = std::weak_ptr(waiter)](bool give_up) {
      const auto waiting = weak.lock();
      if (waiting && give_up) waiting->answer(Status{Errc::unavailable, "the archive does not answer"});
      return waiting != nullptr;
    });
    return [waiter](Result<T> result) { waiter->answer(std::move(result)); };
  }

 private:
  /// `look` is told whether to give up, and returns whether anyone still waits.
  void watch(Millis delay, Millis patience, std::function<bool(bool)> look) {
    network_.schedule(delay, [this, patience, look = std::move(look)] {
      const Millis left = until(heard_.load() + patience);
      if (look(left == 0ms) && left > 0ms) watch(left, patience, look);
    });
  }

  net::Network& network_;
  std::atomic<Instant> heard_{};
};

}  // namespace cairn::node
