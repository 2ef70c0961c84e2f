#include "node/fetch_window.hpp"

namespace cairn::node {

void FetchWindow::run(std::uint64_t bytes, Owner owner, std::function<void()> fetch) {
  const std::lock_guard lock(mutex_);
  backlog_ += bytes;
  queue_.push(owner, {bytes, std::move(fetch)});
  start_those_that_fit();
}

void FetchWindow::arrived(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  recent_.add(bytes, Clock::now());
}

bool FetchWindow::fits(std::uint64_t bytes) {
  if (running_ == 0) return true;
  if (running_ == most_streams || running_bytes_ + bytes > memory_bytes_) return false;
  return running_ < least_streams || running_bytes_ + bytes <= recent_.sum(Clock::now());
}

void FetchWindow::start_those_that_fit() {
  while (!queue_.empty() && fits(queue_.next().bytes)) {
    ++running_;
    running_bytes_ += queue_.next().bytes;
    streams_.run([this, fetch = queue_.pop()] {
      fetch.work();
      const std::lock_guard lock(mutex_);
      --running_;
      backlog_ -= fetch.bytes;
      running_bytes_ -= fetch.bytes;
      start_those_that_fit();
    });
  }
}

}  // namespace cairn::node
