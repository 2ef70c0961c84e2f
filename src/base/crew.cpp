#include "base/crew.hpp"

#include <memory>
#include <utility>

namespace cairn {
namespace {

/// A thread that comes late finds no item left, so it never touches the caller's work.
struct Job {
  const Crew::Work& work;
  const std::size_t count;
  std::mutex mutex;
  std::condition_variable all_ended;
  std::size_t taken = 0;
  std::size_t ended = 0;
  std::exception_ptr trouble;

  void join(unsigned member) {
    std::unique_lock lock(mutex);
    while (taken < count) {
      const std::size_t item = taken++;
      lock.unlock();
      try {
        work(item, member);
        lock.lock();
      } catch (...) {
        lock.lock();
        if (!trouble) trouble = std::current_exception();
      }
      if (++ended == count) all_ended.notify_one();
    }
  }
};

}  // namespace

void Crew::for_each(std::size_t count, const Work& work) {
  if (count == 1) return work(0, 0);
  const auto job = std::make_shared<Job>(work, count);
  for (unsigned member = 1; member < size_ && member < count; ++member) {
    try {
      pool_.run([job, member] { job->join(member); });
    } catch (const std::exception&) {
      break;  // No thread can be started, so those that there are do it all.
    }
  }
  job->join(0);
  std::unique_lock lock(job->mutex);
  job->all_ended.wait(lock, [&] { return job->ended == count; });
  if (const auto trouble = std::exchange(job->trouble, nullptr)) std::rethrow_exception(trouble);
}

}  // namespace cairn
