#pragma once

#include <map>
#include <mutex>

#include "base/fair_queue.hpp"
#include "net/tuning.hpp"

namespace cairn::net {

/// How long a round trip to each client takes on an empty link. A connection that began or woke while the
/// link had a queue has never seen it empty: judged by its own least round trip it would report no queue, and
/// the window would grow without end. So a client's connections share theirs. Safe on many threads.
class Distances {
 public:
  /// Takes one connection's least round trip, and gives the client's. Nodes, which are many hosts under one
  /// name, share nothing.
  std::chrono::microseconds least(Owner client, std::chrono::microseconds own, Instant now = Clock::now()) {
    if (client == Owner::none) return own;
    const std::lock_guard lock(mutex_);
    if (now >= forget_at_) {
      least_.clear();
      forget_at_ = now + tuning::distance_memory;
    }
    auto& least = least_.try_emplace(client, own).first->second;
    return least = std::min(least, own);
  }

 private:
  std::mutex mutex_;
  std::map<Owner, std::chrono::microseconds> least_;
  Instant forget_at_;
};

}  // namespace cairn::net
