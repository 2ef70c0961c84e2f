#include "archive/call_thread.hpp"

#include "base/interrupt.hpp"
#include "base/threads.hpp"

namespace cairn::archive {
namespace {

/// A file system that works answers within this, so a cancelled upload still clears up.
constexpr Millis grace = 500ms;
constexpr Millis time_to_clear_up = 3s;
/// A sync shows no progress, and shares the way with all others.
constexpr std::uint64_t slowest_sync_bytes_per_ms = 128;
constexpr int most_left_behind = 512;

std::atomic<int> left_behind = 0;

}  // namespace

struct CallThread::Shared {
  void work() {
    own_ = this;
    std::unique_lock lock(mutex);
    while (changed.wait(lock, [this] { return step || dismissed; }), step) {
      lock.unlock();
      step();
      lock.lock();
      step = nullptr;
      changed.notify_all();
    }
    lock.unlock();
    objects.clear();
    lock.lock();
    ended = true;
    if (detached) --left_behind;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> step;
  std::vector<std::shared_ptr<void>> objects;
  std::atomic<Instant> last_answer;
  std::atomic<bool> dismissed = false;
  bool detached = false;
  bool ended = false;
};

thread_local CallThread::Shared* CallThread::own_ = nullptr;

CallThread::CallThread(std::string path, Retrier& effort)
    : path_(std::move(path)), effort_(effort), shared_(std::make_shared<Shared>()) {
  if (left_behind >= most_left_behind)
    fail(Errc::unavailable, "the file system of the archive {} does not answer", path_);
  // A process with no thread to spare makes the calls itself.
  (void)attempt(
      [&] { thread_ = start_thread([shared = shared_](const std::stop_token&) { shared->work(); }); });
}

CallThread::~CallThread() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(shared_->mutex);
  shared_->dismissed = true;
  shared_->changed.notify_all();
  if (!shared_->step && shared_->changed.wait_for(lock, time_to_clear_up, [this] { return shared_->ended; }))
    return;
  shared_->detached = true;
  ++left_behind;
  thread_.detach();  // As safe as start_detached, since the thread needs the lock to end.
}

void CallThread::keep(std::shared_ptr<void> object) { shared_->objects.push_back(std::move(object)); }

void CallThread::answered() {
  if (own_ == nullptr) return;
  if (own_->dismissed) fail(Errc::unavailable, "the call came too late");
  own_->last_answer = Clock::now();
}

void CallThread::perform(std::function<void()> step, std::optional<std::uint64_t> unsynced_bytes) {
  if (!thread_.joinable()) return step();
  Millis limit = std::max(effort_.patience(), grace);
  if (unsynced_bytes)
    limit = std::max({limit, usual_patience, Millis(*unsynced_bytes / slowest_sync_bytes_per_ms)});
  shared_->last_answer = Clock::now();
  {
    const std::lock_guard lock(shared_->mutex);
    shared_->step = std::move(step);
  }
  shared_->changed.notify_all();
  const auto done = [this](Instant end) {
    std::unique_lock lock(shared_->mutex);
    return shared_->changed.wait_until(lock, end, [this] { return !shared_->step; });
  };
  while (!wait_interruptibly(50ms, done)) {
    const auto silence = std::chrono::floor<Millis>(Clock::now() - shared_->last_answer.load());
    if (silence >= grace) effort_.check_stop();
    if (silence < limit) continue;
    if (unsynced_bytes) effort_.write_is_late();
    fail(Errc::unavailable, "the file system of the archive {} does not answer", path_);
  }
}

}  // namespace cairn::archive
