#include "node/staging/fetch_cache.hpp"

namespace cairn::node {

bool FetchCache::get(const format::FrameRef& range, Callback<Buffer> done) {
  std::unique_lock lock(mutex_);
  const auto loading = loading_.find(range);
  if (const auto bytes = loading == loading_.end() ? loaded_.find(range) : loading->second.published) {
    lock.unlock();
    done(*bytes);
    return false;
  }
  auto& waiters = loading_[range].waiters;
  waiters.push_back(std::move(done));
  return waiters.size() == 1;
}

void FetchCache::load(const format::FrameRef& range, const Load& load) {
  const Publish publish = [&](const Buffer& bytes) {
    std::unique_lock lock(mutex_);
    loaded_.insert(range, bytes, round_up(range.length, page_bytes));
    const Loading served = std::exchange(loading_.at(range), {{}, bytes});
    lock.unlock();
    for (const Callback<Buffer>& waiter : served.waiters) waiter(bytes);
  };
  const Result<Done> result = attempt([&] { load(publish); });
  std::unique_lock lock(mutex_);
  const Loading unserved = std::move(loading_.extract(range).mapped());
  lock.unlock();
  load_ended_.notify_all();
  for (const Callback<Buffer>& waiter : unserved.waiters) waiter(result.failure());
}

void FetchCache::await_load(const format::FrameRef& range, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  load_ended_.wait(lock, stop, [&] { return !loading_.contains(range); });
}

bool FetchCache::knows(const format::FrameRef& range) {
  const std::lock_guard lock(mutex_);
  return loading_.contains(range) || loaded_.find(range);
}

void FetchCache::forget(TxnId txn) {
  const std::lock_guard lock(mutex_);
  loaded_.erase_if([txn](const format::FrameRef& range) { return range.segment.id.pack.txn == txn; });
}

}  // namespace cairn::node
