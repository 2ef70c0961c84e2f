#include "base/budget.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

namespace cairn {

struct Budget::Pool : std::enable_shared_from_this<Pool> {
  struct Waiter {
    std::size_t bytes;
    std::function<void(Share)> granted;
  };

  explicit Pool(std::size_t bytes) : total(bytes), free(bytes) {}

  Share share_of(std::size_t bytes, Owner owner) {
    return {this, [self = shared_from_this(), bytes, owner](void*) { self->release(bytes, owner); }};
  }

  bool within_part(std::size_t bytes, Owner owner) const {
    const auto found = held.find(owner);
    return found == held.end() || found->second + bytes <= total - total / 4;
  }

  void take(std::size_t bytes, Owner owner) {
    free -= bytes;
    if (owner != Owner::none && bytes > 0) held[owner] += bytes;
  }

  /// Passes over the owners that have their part.
  bool next_fits() {
    for (std::size_t left = waiters.owners(); left > 0; --left, waiters.pass_turn()) {
      if (within_part(waiters.next().bytes, waiters.next_owner())) return waiters.next().bytes <= free;
    }
    return false;
  }

  // One thread grants at a time, so a waiter that drops its share at once does not recurse.
  void release(std::size_t bytes, Owner owner) {
    std::unique_lock lock(mutex);
    free += bytes;
    if (const auto found = held.find(owner); found != held.end()) {
      found->second -= bytes;
      if (found->second == 0) held.erase(found);
    }
    if (granting) return;
    granting = true;
    while (next_fits()) {
      {
        const Owner taker = waiters.next_owner();
        const Waiter next = waiters.pop();
        take(next.bytes, taker);
        lock.unlock();
        next.granted(share_of(next.bytes, taker));
      }
      lock.lock();
    }
    granting = false;
  }

  const std::size_t total;
  std::mutex mutex;
  std::size_t free;
  std::map<Owner, std::size_t> held;
  FairQueue<Waiter> waiters;
  bool granting = false;
};

Budget::Budget(std::size_t bytes) : pool_(std::make_shared<Pool>(bytes)) {}

Budget::~Budget() {
  FairQueue<Pool::Waiter> dropped;
  const std::lock_guard lock(pool_->mutex);
  std::swap(dropped, pool_->waiters);
}

void Budget::acquire(std::size_t bytes, std::function<void(Share)> granted, Owner owner) {
  bytes = std::min(bytes, pool_->total);
  std::unique_lock lock(pool_->mutex);
  if (!pool_->waiters.empty() || bytes > pool_->free || !pool_->within_part(bytes, owner)) {
    // Those who wait may all be over their parts.
    const bool may_pass = !pool_->waiters.has(owner);
    pool_->waiters.push(owner, {bytes, std::move(granted)});
    lock.unlock();
    if (may_pass) pool_->release(0, Owner::none);
    return;
  }
  pool_->take(bytes, owner);
  lock.unlock();
  granted(pool_->share_of(bytes, owner));
}

bool Budget::contended() const {
  const std::lock_guard lock(pool_->mutex);
  return !pool_->waiters.empty();
}

}  // namespace cairn
