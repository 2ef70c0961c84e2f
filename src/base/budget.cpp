#include "base/budget.hpp"

#include <algorithm>
#include <deque>
#include <mutex>

namespace cairn {

struct Budget::Pool : std::enable_shared_from_this<Pool> {
  struct Waiter {
    std::size_t bytes;
    std::function<void(Share)> granted;
  };

  explicit Pool(std::size_t bytes) : total(bytes), free(bytes) {}

  Share share_of(std::size_t bytes) {
    return {this, [self = shared_from_this(), bytes](void*) { self->release(bytes); }};
  }

  // One thread grants at a time, so a waiter that drops its share at once does not recurse.
  void release(std::size_t bytes) {
    std::unique_lock lock(mutex);
    free += bytes;
    if (granting) return;
    granting = true;
    while (!waiters.empty() && waiters.front().bytes <= free) {
      {
        const Waiter next = std::move(waiters.front());
        waiters.pop_front();
        free -= next.bytes;
        lock.unlock();
        next.granted(share_of(next.bytes));
      }
      lock.lock();
    }
    granting = false;
  }

  const std::size_t total;
  std::mutex mutex;
  std::size_t free;
  std::deque<Waiter> waiters;
  bool granting = false;
};

Budget::Budget(std::size_t bytes) : pool_(std::make_shared<Pool>(bytes)) {}

Budget::~Budget() {
  std::deque<Pool::Waiter> dropped;
  const std::lock_guard lock(pool_->mutex);
  dropped.swap(pool_->waiters);
}

void Budget::acquire(std::size_t bytes, std::function<void(Share)> granted) {
  bytes = std::min(bytes, pool_->total);
  {
    const std::lock_guard lock(pool_->mutex);
    if (!pool_->waiters.empty() || bytes > pool_->free) {
      pool_->waiters.push_back({bytes, std::move(granted)});
      return;
    }
    pool_->free -= bytes;
  }
  granted(pool_->share_of(bytes));
}

}  // namespace cairn
