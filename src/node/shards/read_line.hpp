#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <set>

#include "base/budget.hpp"
#include "base/clock.hpp"

namespace cairn::node {

/// The bulk reads that clients are waiting for. Safe on many threads.
class ReadLine : public std::enable_shared_from_this<ReadLine> {
 public:
  /// A read is in line for as long as the result is kept.
  std::shared_ptr<void> join(Owner client, Instant now) {
    std::unique_lock lock(mutex_);
    const auto place = reads_.emplace(reads_.end(), now, client);
    lock.unlock();
    return {this, [self = shared_from_this(), place](void*) {
              const std::lock_guard leaving(self->mutex_);
              self->reads_.erase(place);
            }};
  }
  /// Whether reads have been in line for over `time`: the client's own, or several others'. One or two
  /// clients may be paused, or have slow links themselves.
  bool behind(Owner client, Millis time, Instant now) const {
    const std::lock_guard lock(mutex_);
    std::set<Owner> waiting;
    for (const auto& [came, whose] : reads_) {
      if (std::chrono::floor<Millis>(now - came) <= time) break;
      waiting.insert(whose);
      if (whose == client || waiting.size() > excused_clients) return true;
    }
    return false;
  }

 private:
  static constexpr std::size_t excused_clients = 2;

  mutable std::mutex mutex_;
  std::list<std::pair<Instant, Owner>> reads_;
};

}  // namespace cairn::node
