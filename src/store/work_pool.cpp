#include "store/work_pool.hpp"

#include <pthread.h>

#include "base/result.hpp"

namespace cairn::store {

void WorkPool::post(Priority priority, std::function<void()> job) {
  enqueue(priority, std::move(job));
  wake();
}

void WorkPool::enqueue(Priority priority, std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  require(!finishing_, "no job is posted to a finished pool");
  jobs_.line(priority).push_back(std::move(job));
  try {
    if (threads_.size() < std::min(++unfinished_, most_threads_)) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    if (threads_.empty()) throw;  // Otherwise the threads that there are do the job.
  }
}

void WorkPool::finish() {
  {
    const std::lock_guard lock(mutex_);
    finishing_ = true;
  }
  for (std::size_t left = threads_.size(); left > 0; --left) wake();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void WorkPool::work() {
  pthread_setname_np(pthread_self(), "cairn-disk");
  for (;;) {
    if (sem_wait(&posted_) != 0) continue;  // A signal came.
    std::unique_lock lock(mutex_);
    if (jobs_.empty()) return;  // Only finish wakes a thread with no job.
    auto& line = jobs_.next();
    std::function<void()> job = std::move(line.front());
    line.pop_front();
    jobs_.end_turn();
    lock.unlock();
    job();
    job = nullptr;  // What it captured may call back into the store as it dies.
    --unfinished_;
  }
}

}  // namespace cairn::store
