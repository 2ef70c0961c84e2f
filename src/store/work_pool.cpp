#include "store/work_pool.hpp"

#include <pthread.h>

#include "base/result.hpp"

namespace cairn::store {

WorkPool::WorkPool(std::size_t most_threads) : staff_(most_threads, [this] { work(); }) {
  sem_init(&posted_, 0, 0);
  const std::lock_guard lock(mutex_);
  staff_.grow();
}

void WorkPool::post(Priority priority, std::function<void()> job) {
  enqueue(priority, std::move(job));
  wake();
}

void WorkPool::enqueue(Priority priority, std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  require(!finishing_, "no job is posted to a finished pool");
  jobs_.line(priority).push_back(std::move(job));
  if (++unfinished_ > staff_.size()) staff_.grow();
}

void WorkPool::finish() {
  {
    const std::lock_guard lock(mutex_);
    finishing_ = true;
  }
  for (std::size_t left = staff_.size(); left > 0; --left) wake();
  staff_.join();
}

void WorkPool::work() {
  pthread_setname_np(pthread_self(), "cairn-disk");
  for (;;) {
    const timespec end{.tv_sec = std::time(nullptr) +
                                 std::chrono::ceil<std::chrono::seconds>(PoolThreads::rest).count()};
    const bool posted = sem_timedwait(&posted_, &end) == 0;
    std::unique_lock lock(mutex_);
    if (!posted && !finishing_ && staff_.leaves(true)) return;
    if (!posted) continue;
    if (jobs_.empty()) return;  // Only finish wakes a thread with no job.
    auto& line = jobs_.next();
    std::function<void()> job = std::move(line.front());
    line.pop_front();
    jobs_.end_turn();
    lock.unlock();
    job();
    job = nullptr;  // What it captured may call back into the store as it dies.
    lock.lock();
    --unfinished_;
    if (!finishing_ && staff_.leaves(false)) return;
  }
}

}  // namespace cairn::store
