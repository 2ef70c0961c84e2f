#pragma once

#include <semaphore.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/priority_queue.hpp"

namespace cairn::store {

/// Runs blocking jobs by priority, and in order within one. Threads start as they are first needed.
class WorkPool {
 public:
  explicit WorkPool(std::size_t most_threads) : most_threads_(most_threads) { sem_init(&posted_, 0, 0); }
  ~WorkPool() { finish(); }

  /// Must not be called once finish has begun.
  void post(Priority priority, std::function<void()> job);
  /// The two halves of post, for a caller that holds a lock: it wakes a thread once it has let go.
  void enqueue(Priority priority, std::function<void()> job);
  void wake() { sem_post(&posted_); }
  /// Runs the jobs that remain, and ends the threads.
  void finish();

 private:
  void work();

  const std::size_t most_threads_;
  std::mutex mutex_;
  /// Counts the jobs. A condition variable of glibc would make a poster wait
  /// until the threads that it woke before have got a core.
  sem_t posted_{};
  PriorityQueue<std::function<void()>> jobs_;
  std::atomic<std::size_t> unfinished_ = 0;
  bool finishing_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace cairn::store
