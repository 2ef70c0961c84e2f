#include "store/work_pool.hpp"

#include "base/result.hpp"

namespace cairn::store {

WorkPool::WorkPool(std::size_t most_threads)
    : staff_(most_threads, PoolThreads::Start::at_once, [this] { work(); }) {}

void WorkPool::post(Priority priority, std::function<void()> job) {
  enqueue(priority, std::move(job));
  wake();
}

void WorkPool::enqueue(Priority priority, std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  require(!finishing_, "no job is posted to a finished pool");
  jobs_.line(priority).push_back(std::move(job));
  ++unfinished_;
}

void WorkPool::wake() {
  Wake wake;
  const std::lock_guard lock(mutex_);
  staff_.grow(unfinished_, wake);
}

void WorkPool::finish() {
  std::unique_lock lock(mutex_);
  finishing_ = true;
  lock.unlock();
  wake();
  lock.lock();
  staff_.join(lock);
}

void WorkPool::work() {
  for (std::unique_lock lock(mutex_); !staff_.leaves(!jobs_.empty()); --unfinished_) {
    auto& line = jobs_.next();
    std::function<void()> job = std::move(line.front());
    line.pop_front();
    jobs_.end_turn();
    lock.unlock();
    job();
    job = nullptr;  // What it captured may call back into the store as it dies.
    lock.lock();
  }
}

}  // namespace cairn::store
