#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/priority_queue.hpp"

namespace cairn::store {

/// Runs blocking jobs by priority, and in order within one. Threads start as they are first needed.
class WorkPool {
 public:
  explicit WorkPool(std::size_t most_threads) : most_threads_(most_threads) {}
  ~WorkPool() { finish(); }

  /// Must not be called once finish has begun.
  void post(Priority priority, std::function<void()> job);
  /// Runs the jobs that remain, and ends the threads.
  void finish();

 private:
  void work();

  const std::size_t most_threads_;
  std::mutex mutex_;
  std::condition_variable posted_;
  PriorityQueue<std::function<void()>> jobs_;
  std::size_t unfinished_ = 0;
  bool finishing_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace cairn::store
