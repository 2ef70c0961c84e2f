#include "node/common/file_chores.hpp"

#include <spdlog/spdlog.h>

#include "base/result.hpp"

namespace cairn::node {
namespace {

constexpr Millis retry_period = 500ms;

}  // namespace

void FileChores::run(const std::filesystem::path& file, std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  Chore& chore = chores_[file];
  chore.work = std::move(work);
  chore.serial = ++serial_;
  due_[{Clock::now(), serial_}] = file;
  added_.notify_one();
  if (!std::exchange(working_, true)) worker_.run([this] { this->work(stopping_.get_token()); });
}

void FileChores::stop() {
  stopping_.request_stop();
  worker_.stop();
}

std::string FileChores::trouble() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [file, chore] : chores_) {
    if (!chore.trouble.empty()) return chore.trouble;
  }
  return {};
}

void FileChores::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() && !due_.empty()) {
    if (const Instant wake = due_.begin()->first.first; Clock::now() < wake) {
      added_.wait_until(lock, stop, wake, [this, known = serial_] { return serial_ != known; });
      continue;
    }
    const auto next = due_.extract(due_.begin());
    const std::uint64_t serial = next.key().second;
    const auto chore = chores_.find(next.mapped());
    if (chore == chores_.end() || chore->second.serial != serial) continue;
    const std::function<void()> job = chore->second.work;
    lock.unlock();
    const Result<Done> done = attempt(job);
    lock.lock();
    if (chore->second.serial != serial) continue;
    if (done.ok()) {
      chores_.erase(chore);
      continue;
    }
    if (std::exchange(chore->second.trouble, done.failure().message).empty())
      spdlog::warn("{}; it will be tried again", done.failure().message);
    due_[{after(retry_period), serial}] = next.mapped();
  }
  working_ = false;
}

}  // namespace cairn::node
