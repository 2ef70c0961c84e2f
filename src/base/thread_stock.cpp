#include "base/thread_stock.hpp"

#include <algorithm>
#include <atomic>

#include "base/address_space.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"

namespace cairn {
namespace {

/// A stack, and the heap that glibc reserves for a thread.
constexpr std::size_t thread_bytes = 72 * MiB;
/// The limit on threads is shared with other processes, so it is tried again after this long.
constexpr Millis ceiling_lasts = 60s;

// Of the whole process.
std::atomic<long> extras = 0;
std::atomic<long> ceiling = 0;
std::atomic<Instant> ceiling_ends{Instant::min()};
std::atomic<ThreadStock*> shared_stock = nullptr;

bool within_ceiling(long count) { return Clock::now() >= ceiling_ends.load() || count <= ceiling; }

// A condition variable of glibc would make the caller wait until the threads that it woke before have got a
// core.
bool take_within(sem_t& semaphore, Millis time) {
  const std::chrono::nanoseconds end = std::chrono::system_clock::now().time_since_epoch() + time;
  const timespec limit{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
  return sem_timedwait(&semaphore, &limit) == 0;
}

}  // namespace

// Those that have started may have yet to map their heaps. Counting them again also leaves half for data.
bool room_for_extra_thread() {
  return within_ceiling(extras + 1) && address_space_has((extras + 2) * thread_bytes);
}

void note_lack_of_threads() {
  ceiling = extras - passing_threads;
  ceiling_ends = after(ceiling_lasts);
}

bool too_many_threads() { return extras > 0 && !within_ceiling(extras); }

ThreadStock::~ThreadStock() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
    for (Hand* hand : std::exchange(idle_, {})) sem_post(&hand->called);
  }
  hands_.clear();
}

void ThreadStock::recount(std::size_t count) {
  extras +=
      static_cast<long>(std::max(count, sizes_.kept)) - static_cast<long>(std::max(count_, sizes_.kept));
  count_ = count;
}

void ThreadStock::fill() {
  std::function<void()> none;
  for (std::unique_lock lock(mutex_); count_ < std::min(sizes_.kept, sizes_.most);) start(none, lock);
}

void ThreadStock::start(std::function<void()>& work, std::unique_lock<std::mutex>& lock) {
  idle_.reserve(count_ + 1);
  const auto hand = hands_.emplace(hands_.end());
  hand->work = std::exchange(work, nullptr);
  recount(count_ + 1);
  lock.unlock();
  std::jthread thread;
  const auto started =
      attempt([&] { thread = start_thread([this, hand](const std::stop_token&) { serve(*hand); }); });
  lock.lock();
  hand->thread = std::move(thread);
  if (started.ok()) return;
  work = std::move(hand->work);
  hands_.erase(hand);
  recount(count_ - 1);
  raise(started.failure());
}

bool ThreadStock::lend(std::function<void()> work, Need need, Wake& wake) {
  std::unique_lock lock(mutex_);
  if (idle_.size() <= (need == Need::none && sizes_.shared ? sizes_.kept / 2 : 0)) {
    const bool one_returns = count_ >= sizes_.most || (!sizes_.shared && need != Need::none && count_ > 0);
    if (!one_returns) {
      if (need == Need::none && !room_for_extra_thread()) return false;
      const auto started = attempt([&] { start(work, lock); });
      if (started.ok() || need == Need::none) return started.ok();
      if (need == Need::now && idle_.empty()) raise(started.failure());
    }
    if (idle_.empty()) return waiting_.push_back(std::move(work)), true;
  }
  idle_.back()->work = std::move(work);
  wake.semaphore = &idle_.back()->called;
  idle_.pop_back();
  return true;
}

void ThreadStock::retry() {
  std::function<void()> none;
  std::unique_lock lock(mutex_);
  if (!waiting_.empty() && count_ < sizes_.most) (void)attempt([&] { start(none, lock); });
}

bool ThreadStock::await_work(Hand& hand, std::unique_lock<std::mutex>& lock) {
  hand.idle_since = Clock::now();
  for (bool rested = false; !hand.work;) {
    if (!waiting_.empty()) {
      hand.work = std::move(waiting_.front());
      waiting_.pop_front();
      break;
    }
    const bool is_extra = count_ > sizes_.kept;
    // One that was kept sleeps on, so this one goes in its place.
    const bool spare = rested || (!idle_.empty() && Clock::now() - idle_.front()->idle_since > 2 * rest_);
    if (closing_ || (is_extra && (spare || too_many_threads()))) return false;
    idle_.insert(rested ? idle_.begin() : idle_.end(), &hand);
    lock.unlock();
    rested = !take_within(hand.called, is_extra ? rest_ : 1h);
    lock.lock();
    if (!rested || std::erase(idle_, &hand) > 0) continue;
    // It has been called just now.
    lock.unlock();
    while (!take_within(hand.called, 1h)) continue;
    lock.lock();
  }
  return true;
}

void ThreadStock::serve(Hand& hand) {
  std::list<Hand> gone;  // They are joined without the lock.
  std::unique_lock lock(mutex_);
  while (await_work(hand, lock)) {
    lock.unlock();
    std::exchange(hand.work, nullptr)();
    lock.lock();
  }
  recount(count_ - 1);
  if (closing_) return;
  for (auto next = hands_.begin(); next != hands_.end();) {
    const auto other = next++;
    if (other->ended && other->thread.joinable()) gone.splice(gone.end(), hands_, other);
  }
  hand.ended = true;
}

SharedThreads::SharedThreads() {
  stock_.fill();
  shared_stock = &stock_;
}

SharedThreads::~SharedThreads() { shared_stock = nullptr; }

ThreadStock* SharedThreads::stock() { return shared_stock; }

}  // namespace cairn
