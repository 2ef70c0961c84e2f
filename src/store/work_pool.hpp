#pragma once

#include <functional>
#include <mutex>

#include "base/pool_threads.hpp"
#include "store/priority_queue.hpp"

namespace cairn::store {

/// Runs blocking jobs by priority, and in order within one. Threads are borrowed as for a Pool.
class WorkPool {
 public:
  explicit WorkPool(std::size_t most_threads);
  ~WorkPool() { finish(); }

  /// Must not be called once finish has begun.
  void post(Priority priority, std::function<void()> job);
  /// The two halves of post, for a caller that holds a lock: it wakes a thread once it has let go.
  void enqueue(Priority priority, std::function<void()> job);
  void wake();
  /// Runs the jobs that remain.
  void finish();

 private:
  void work();

  std::mutex mutex_;
  PriorityQueue<std::function<void()>> jobs_;
  std::size_t unfinished_ = 0;
  bool finishing_ = false;
  PoolThreads staff_;
};

}  // namespace cairn::store
