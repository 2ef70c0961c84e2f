// A thread in each rank. With the other ranks' watchers, it commits a checkpoint that has ended if the
// program makes no meeting, or leaves without one.
#pragma once

#include <semaphore.h>

#include "posix/job.hpp"
#include "posix/roll_call.hpp"

namespace cairn::posix {

/// A way out of a rank that has not called MPI_Finalize.
enum class Exit : std::uint8_t {
  begins,       ///< exit has yet to run handlers, and one may call MPI_Finalize.
  ends,         ///< It has run them all, and the client's has waited for the last commit.
  at_once,      ///< _exit, MPI_Abort and the like.
  interrupts,   ///< The same from a signal handler, in a thread that may hold the job's lock.
  if_possible,  ///< execve and the like.
};

/// It is never destroyed.
class Watcher {
 public:
  explicit Watcher(const Job& job);

  /// Lets the watchers save what has ended, and returns the status to exit with, which is not 0 if something
  /// stays unsaved. The watcher does all the work, so this is safe in a signal handler.
  int before_exit(const char* call, int status, Exit exit);

 private:
  void run();
  bool is_due() const;
  /// Returns whether they met, and found all ranks at their end.
  bool attend();
  /// What the rank would lose by leaving, once the watchers have had their time.
  std::optional<std::string> save_before_exit(int status, Millis patience);
  void answer_exit();

  RollCall roll_;
  const std::uint32_t rank_;
  const Millis deadline_;
  const Millis patience_;
  Instant last_call_{};
  Instant last_meeting_{};

  sem_t answer_{};
  std::atomic<const char*> call_ = nullptr;
  std::atomic<int> status_ = 0;
  std::atomic<Exit> exit_ = Exit::begins;
  std::atomic<unsigned> asked_ = 0;
  std::atomic<unsigned> answered_ = 0;
  std::atomic<bool> is_saving_ = false;
  std::atomic<bool> fails_exit_ = false;
  std::atomic<bool> has_left_ = false;
};

/// A program that makes no meetings lets the watchers commit its last checkpoint before it opens the next.
void await_watchers(const std::string& name, bool truncates);

}  // namespace cairn::posix
