// The threads that one pool has borrowed for as long as it has jobs.
#pragma once

#include <semaphore.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/clock.hpp"

namespace cairn {

class ThreadStock;

/// Wakes a thread as it ends. Declare it before the lock, so that the thread does not run into that.
struct Wake {
  Wake() = default;
  Wake(const Wake&) = delete;
  ~Wake() {
    if (semaphore != nullptr) sem_post(semaphore);
  }

  sem_t* semaphore = nullptr;
};

/// They come from the process's SharedThreads, or else from a stock of its own, which keeps one. Its pool's
/// lock guards it.
class PoolThreads {
 public:
  /// Whether a thread is set aside at once, so that the constructor may throw IoError for lack of it, and
  /// `grow` never does.
  enum class Start : std::uint8_t { at_once, when_needed };

  /// `work` runs the pool's jobs until `leaves` says so.
  PoolThreads(std::size_t most, Start start, std::function<void()> work);
  ~PoolThreads();

  /// Borrows another thread if that many jobs, waiting or begun, need one, and if it may.
  void grow(std::size_t jobs, Wake& wake);
  /// For a thread between jobs. It must leave if none waits, or if others need its place.
  bool leaves(bool jobs_wait);
  /// Waits until all have left, and ends those of its own stock. The pool must not call `grow` again.
  void join(std::unique_lock<std::mutex>& lock);

 private:
  const std::size_t most_;
  const Start start_;
  const std::function<void()> work_;
  std::size_t borrowed_ = 0;
  std::condition_variable all_left_;
  ThreadStock* const shared_;
  std::unique_ptr<ThreadStock> own_;
};

/// Whether the host's limits leave room for a thread that the process could do without.
bool room_for_extra_thread();
/// A thread could not start, so some extras are to end.
void note_lack_of_threads();

}  // namespace cairn
