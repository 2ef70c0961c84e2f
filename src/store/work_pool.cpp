#include "store/work_pool.hpp"

#include "base/result.hpp"

namespace cairn::store {

void WorkPool::post(Priority priority, std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    require(!finishing_, "no job is posted to a finished pool");
    jobs_.line(priority).push_back(std::move(job));
    if (threads_.size() < std::min(++unfinished_, most_threads_)) threads_.emplace_back([this] { work(); });
  }
  posted_.notify_one();
}

void WorkPool::finish() {
  {
    const std::lock_guard lock(mutex_);
    finishing_ = true;
  }
  posted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void WorkPool::work() {
  std::unique_lock lock(mutex_);
  for (;;) {
    posted_.wait(lock, [&] { return finishing_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    auto& line = jobs_.next();
    std::function<void()> job = std::move(line.front());
    line.pop_front();
    jobs_.end_turn();
    lock.unlock();
    job();
    job = nullptr;  // What it captured may call back into the store as it dies.
    lock.lock();
    --unfinished_;
  }
}

}  // namespace cairn::store
