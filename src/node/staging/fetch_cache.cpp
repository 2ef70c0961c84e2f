#include "node/staging/fetch_cache.hpp"

#include <algorithm>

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

std::vector<format::FrameRef> FetchCache::overlapping(const format::FrameRef& range) {
  const format::FrameRef first{range.segment}, end{range.segment, range.offset + range.length};
  const std::lock_guard lock(mutex_);
  std::vector<format::FrameRef> known = loaded_.keys_between(first, end);
  for (auto load = loading_.lower_bound(first); load != loading_.end() && load->first < end; ++load)
    known.push_back(load->first);
  std::ranges::sort(known);
  std::vector<format::FrameRef> parts;
  for (std::uint32_t covered = range.offset; const format::FrameRef& part : known) {
    if (part == range || covered >= end.offset || part.offset + part.length <= covered) continue;
    parts.push_back(part);
    covered = part.offset + part.length;
  }
  return parts;
}

void FetchCache::forget(TxnId txn) {
  const std::lock_guard lock(mutex_);
  loaded_.erase_if([txn](const format::FrameRef& range) { return range.segment.id.pack.txn == txn; });
}

}  // namespace cairn::node
