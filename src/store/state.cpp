#include "store/state.hpp"

#include <spdlog/spdlog.h>

namespace cairn::store {
namespace {

/// A store would take the value out of its readers' caches even if it has not changed.
template <class T>
void publish(std::atomic<T>& shared, T value) {
  if (shared != value) shared = value;
}

}  // namespace

void State::fail_disk(const std::string& cause) {
  if (!disk_failure.empty()) return;
  disk_failure = cause;
  deferred.emplace_back([cause] { spdlog::error("the buffer's disk has failed: {}", cause); });
  wake_writer();
}

void State::post(WorkPool& pool, Priority priority, std::function<void()> job) {
  pool.enqueue(priority, std::move(job));
  to_wake.push_back(&pool);
}

bool State::sleep_until(Instant wake) {
  std::unique_lock lock(mutex);
  return !stopped.wait_until(lock, wake, [&] { return stopping; });
}

Guard::~Guard() {
  const std::uint64_t capacity = state_.capacity_bytes();
  publish(state_.working, state_.disk_failure.empty());
  publish(state_.room_free_bytes, capacity - std::min(capacity, state_.holdings.pinned_bytes()));
  publish(state_.room_capacity_bytes, capacity);
  const auto deferred = std::exchange(state_.deferred, {});
  const auto to_wake = std::exchange(state_.to_wake, {});
  state_.mutex.unlock();
  for (WorkPool* pool : to_wake) pool->wake();
  for (const auto& call : deferred) call();
}

}  // namespace cairn::store
