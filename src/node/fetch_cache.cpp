#include "node/fetch_cache.hpp"

namespace cairn::node {

void FetchCache::get(const format::FrameRef& range, Pool& pool, Owner client, std::function<Buffer()> load,
                     Callback<Buffer> done) {
  std::unique_lock lock(mutex_);
  if (const auto bytes = loaded_.find(range)) {
    lock.unlock();
    return done(*bytes);
  }
  auto& waiters = waiting_[range];
  waiters.push_back(std::move(done));
  if (waiters.size() > 1) return;
  pool.run(
      [this, range, load = std::move(load)] {
        Result<Buffer> bytes = attempt(load);
        std::unique_lock loaded(mutex_);
        if (bytes.ok()) loaded_.insert(range, bytes.value(), round_up(range.length, page_bytes));
        const auto served = std::move(waiting_.extract(range).mapped());
        loaded.unlock();
        for (const Callback<Buffer>& waiter : served) waiter(bytes);
      },
      client);
}

bool FetchCache::knows(const format::FrameRef& range) {
  const std::lock_guard lock(mutex_);
  return waiting_.contains(range) || loaded_.find(range);
}

void FetchCache::forget(TxnId txn) {
  const std::lock_guard lock(mutex_);
  loaded_.erase_if([txn](const format::FrameRef& range) { return range.segment.id.pack.txn == txn; });
}

}  // namespace cairn::node
