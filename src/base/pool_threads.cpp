#include "base/pool_threads.hpp"

#include <sys/resource.h>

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
/// A few nodes' idle extras could fill a lower limit, and keep another of the user's processes from starting.
constexpr rlim_t ample_threads = 8192;

bool has_few_threads() {
  rlimit limit{};
  return getrlimit(RLIMIT_NPROC, &limit) == 0 && limit.rlim_cur < ample_threads;
}

// Of the whole process.
std::atomic<long> extras = 0;
std::atomic<long> ceiling = 0;
std::atomic<Instant> ceiling_ends{Instant::min()};
std::atomic<bool> limited = has_few_threads();

bool within_ceiling(long count) { return Clock::now() >= ceiling_ends.load() || count <= ceiling; }

}  // namespace

// Those that have started may have yet to map their heaps. Counting them again also leaves half for data.
bool room_for_extra_thread() {
  const bool room = within_ceiling(extras + 1) && address_space_has((extras + 2) * thread_bytes);
  if (!room) limited = true;
  return room;
}

void note_lack_of_threads() {
  ceiling = extras - passing_threads;
  ceiling_ends = after(ceiling_lasts);
  limited = true;
}

void PoolThreads::grow() {
  const bool first = threads_.empty();
  if (threads_.size() >= most_ || (!first && !room_for_extra_thread())) return;
  threads_.reserve(threads_.size() + 1);
  try {
    threads_.push_back(start_thread([this](const std::stop_token&) { work_(); }));
    if (!first) ++extras;
  } catch (const Error&) {
    if (first) throw;
  }
}

bool PoolThreads::leaves(bool rested) {
  if (!limited || threads_.size() == 1 || (!rested && within_ceiling(extras))) return false;
  const auto own = std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
  last_to_leave_ = std::move(*own);  // This joins the one before, which needs the lock no more.
  threads_.erase(own);
  --extras;
  return true;
}

void PoolThreads::join() {
  if (!threads_.empty()) extras -= std::ssize(threads_) - 1;
  threads_.clear();
  last_to_leave_ = {};
}

}  // namespace cairn
