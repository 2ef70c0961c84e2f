// Threads that are lent out for a while. They start when they are needed, and end when they have rested.
// journal/idle-nodes.md has the reasons.
#pragma once

#include <semaphore.h>

#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "base/pool_threads.hpp"

namespace cairn {

/// Safe on many threads.
class ThreadStock {
 public:
  struct Sizes {
    std::size_t kept = 1;  ///< They never end. The others are extras, which depend on the host's limits.
    std::size_t most = SIZE_MAX;
    bool shared = false;  ///< Among pools. Half of those kept are then lent only for work that is needed.
  };
  /// What is to become of work for which there is no thread.
  enum class Need : std::uint8_t { none, now, patient };

  explicit ThreadStock(Sizes sizes, Millis rest = 5s) : sizes_(sizes), rest_(rest) {}
  /// Waits for the work that has been taken.
  ~ThreadStock();

  /// Starts those that are kept. Throws IoError.
  void fill();
  /// Returns whether the work was taken. It begins when `wake` ends, or later. With no thread, work that is
  /// needed now throws IoError, and patient work waits for the next that is free.
  bool lend(std::function<void()> work, Need need, Wake& wake);
  /// Tries again to start a thread for work that waits, since all that it has may hang.
  void retry();

 private:
  struct Hand {
    Hand() { sem_init(&called, 0, 0); }
    ~Hand() { thread = {}, sem_destroy(&called); }

    sem_t called{};
    std::function<void()> work;
    Instant idle_since;
    bool ended = false;
    std::jthread thread;
  };

  /// These need the lock, and let go of it meanwhile. If the first throws, `work` is as it was.
  void start(std::function<void()>& work, std::unique_lock<std::mutex>& lock);
  bool await_work(Hand& hand, std::unique_lock<std::mutex>& lock);
  void serve(Hand& hand);
  void recount(std::size_t count);

  const Sizes sizes_;
  const Millis rest_;
  std::mutex mutex_;
  std::list<Hand> hands_;
  std::size_t count_ = 0;    ///< Of those that have not ended.
  std::vector<Hand*> idle_;  ///< The last is called first, so that those who are not needed can rest.
  std::deque<std::function<void()>> waiting_;
  bool closing_ = false;
};

/// While it lives, all pools that are made borrow from one stock, and so cost no thread when they are idle.
/// Those pools must end before it.
class SharedThreads {
 public:
  /// Enough for the deepest chain of pools that wait for each other, should others use up the host's threads.
  static constexpr std::size_t kept = 8;

  /// Throws IoError.
  SharedThreads();
  ~SharedThreads();

  /// Null if there is none.
  static ThreadStock* stock();

 private:
  ThreadStock stock_{{.kept = kept, .shared = true}};
};

/// Whether a thread could not start lately, so that some extras are to end.
bool too_many_threads();

}  // namespace cairn
