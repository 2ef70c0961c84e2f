// Threads that take no signals, and waits that a stop request cuts short.
#pragma once

#include <condition_variable>
#include <ctime>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/fair_queue.hpp"
#include "base/pool_threads.hpp"

namespace cairn {

/// How many cores this thread may run on.
unsigned usable_cores();
/// The same for threads that may run on the same cores.
std::size_t hash_of_usable_cores();

/// What a thread's or process's clock shows. Zero if that has ended.
Clock::duration cpu_time(clockid_t clock);

/// How many threads a process at its limit keeps free for short needs, such as looking up a name.
constexpr long passing_threads = 8;

/// Starts a thread with every signal blocked, so that signals go to the application's own threads.
std::jthread start_thread(std::function<void(std::stop_token)> work);

/// The same for one that nobody joins. Never call `detach` instead: see
/// journal/bugs/a-writer-crashed-once.md.
void start_detached(std::function<void()> work);

/// Returns false if a stop was requested.
bool sleep_for(Millis time, const std::stop_token& stop);

/// Throws Unavailable if a stop was requested.
void check_stop(const std::stop_token& stop);

/// Runs each owner's jobs in the order given and the owners' in turn, on up to a fixed number of threads,
/// which it borrows as they are needed and as the host allows.
class Pool {
 public:
  using Start = PoolThreads::Start;

  explicit Pool(unsigned threads, Start start = Start::at_once);
  ~Pool() { stop(); }

  /// The job must not throw. After stop, it is dropped.
  void run(std::function<void()> job, Owner owner = Owner::none);
  /// Drops the jobs that have not begun, and waits for the others.
  void stop();

 private:
  void work();

  std::mutex mutex_;
  FairQueue<std::function<void()>> jobs_;
  std::size_t busy_ = 0;
  bool stopped_ = false;
  PoolThreads staff_;
};

}  // namespace cairn
