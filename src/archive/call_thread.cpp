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
constexpr Millis rest_per_stuck_read = 15s;

/// Counts the threads that have been left behind, by the pack that they read, or else under "".
class LeftBehind {
 public:
  /// It is never destroyed, as they may outlive all else.
  static LeftBehind& all() {
    static auto* const threads = new LeftBehind;
    return *threads;
  }

  void add(const std::string& pack, int change) {
    const std::lock_guard lock(mutex_);
    (pack.empty() ? others_ : reads_) += change;
    Stuck& stuck = by_pack_[pack];
    if (change > 0) stuck.latest = Clock::now();
    stuck.count += change;
    if (stuck.count == 0) by_pack_.erase(pack);
  }

  /// A pack is tried again now and then, since a new mount need not free the threads of the old one.
  bool admits(const std::string& pack) {
    if (pack.empty()) return others_ < most_left_behind;
    if (reads_ == 0) return true;
    const std::lock_guard lock(mutex_);
    const Stuck stuck = by_pack_.contains(pack) ? by_pack_.at(pack) : Stuck();
    return reads_ < most_left_behind &&
           (stuck.count < 2 || Clock::now() >= stuck.latest + stuck.count * rest_per_stuck_read);
  }

 private:
  struct Stuck {
    int count = 0;
    Instant latest;
  };

  std::mutex mutex_;
  std::map<std::string, Stuck> by_pack_;
  std::atomic<int> reads_ = 0;
  std::atomic<int> others_ = 0;
};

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
    if (detached) LeftBehind::all().add(pack, -1);
    changed.notify_all();
  }

  std::string pack;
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

CallThread::CallThread(std::string root, Retrier& effort, const std::string& pack)
    : root_(std::move(root)), effort_(effort), shared_(std::make_shared<Shared>()) {
  if (!pack.empty()) shared_->pack = root_ + "/" + pack;
  if (!LeftBehind::all().admits(shared_->pack))
    fail(Errc::unavailable, "the file system of the archive {} does not answer", root_);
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
  LeftBehind::all().add(shared_->pack, 1);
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
    fail(Errc::unavailable, "the file system of the archive {} does not answer", root_);
  }
}

}  // namespace cairn::archive
