#include "base/parallel_for.hpp"

#include <memory>
#include <utility>

#include "base/interrupt.hpp"

namespace cairn {
namespace {

/// A thread that comes late finds no item left, so it never touches the caller's work.
struct Job {
  const ParallelFor::Work& work;
  const std::size_t count;
  std::mutex mutex;
  std::condition_variable all_ended;
  std::size_t taken = 0;
  std::size_t running = 0;
  std::exception_ptr trouble;
  bool failed = false;

  bool has_failed() {
    const std::lock_guard lock(mutex);
    return failed;
  }

  /// Keeps the exception being handled, if it is the first.
  void note_failure() {
    const std::lock_guard lock(mutex);
    if (!std::exchange(failed, true)) trouble = std::current_exception();
  }

  void join(unsigned member) {
    std::unique_lock lock(mutex);
    while (taken < count && !failed) {
      const std::size_t item = taken++;
      ++running;
      lock.unlock();
      try {
        work(item, member);
      } catch (...) {
        note_failure();
      }
      lock.lock();
      if (--running == 0) all_ended.notify_one();
    }
  }

  bool ended_by(Instant end) {
    std::unique_lock lock(mutex);
    return all_ended.wait_until(lock, end, [this] { return running == 0; });
  }
};

}  // namespace

void ParallelFor::for_each(std::size_t count, const Work& work) {
  if (count == 1) return work(0, 0);
  const auto job = std::make_shared<Job>(work, count);
  for (unsigned member = 1; member < size_ && member < count; ++member) {
    try {
      pool_.run([job, member, cut_short = interruptible()] {
        const InterruptScope scope(cut_short ? std::function([&] { return job->has_failed(); }) : nullptr);
        job->join(member);
      });
    } catch (const std::exception&) {
      break;  // No thread can be started, so those that there are do it all.
    }
  }
  job->join(0);
  const auto ended = [&](Instant end) { return job->ended_by(end); };
  try {
    wait_interruptibly(Millis::max(), ended);
  } catch (const std::exception&) {
    job->note_failure();
    const InterruptScope never(nullptr);
    wait_interruptibly(Millis::max(), ended);
  }
  if (const auto trouble = std::exchange(job->trouble, nullptr)) std::rethrow_exception(trouble);
}

}  // namespace cairn
