#include "client/segments/memory_pool.hpp"

#include "base/interrupt.hpp"
#include "base/threads.hpp"

namespace cairn::client {

MemoryPool::Piece MemoryPool::take(std::size_t bytes, const Account& account, const std::stop_token& stop) {
  wait_interruptibly(Millis::max(), [&](Instant end) {
    std::unique_lock lock(shared_->mutex);
    const bool fits = shared_->freed.wait_until(
        lock, stop, end, [&] { return *account == 0 || shared_->used + bytes <= shared_->total; });
    check_stop(stop);
    if (!fits) return false;
    shared_->used += bytes;
    ++*account;
    ++shared_->pieces;
    return true;
  });
  return {shared_.get(), [shared = shared_, bytes, account](void*) {
            const std::lock_guard lock(shared->mutex);
            shared->used -= bytes;
            --*account;
            --shared->pieces;
            shared->freed.notify_all();
          }};
}

std::size_t MemoryPool::unused() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->total - std::min(shared_->used, shared_->total);
}

}  // namespace cairn::client
