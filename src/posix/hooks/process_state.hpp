// What process.cpp and leaving.cpp share.
#pragma once

#include <atomic>

#include "base/fork.hpp"
#include "posix/hooks/launch_notes.hpp"
#include "posix/hooks/process.hpp"

namespace cairn::posix {

enum class Phase : std::uint8_t { before_mpi, running, finished };

struct Process {
  explicit Process(Settings given) : settings(std::move(given)), names(settings), notes(settings) {}

  const Settings settings;
  const Names names;
  const LaunchNotes notes;
  std::atomic<Phase> phase = Phase::before_mpi;
  JobMutex mutex;
  std::optional<Mpi> mpi;
  std::optional<Job> job;
  std::string owner;
  OwningProcess rank_process;
  pid_t rank_id = 0;
  std::atomic<bool> is_stopping = false;
  std::atomic<bool>* child_was_refused = nullptr;  ///< In memory that children share.
};

/// Null unless `cairn exec` has started the program. It is never destroyed, as hooks run to the very end.
inline std::atomic<Process*> process = nullptr;

inline Process& state() { return *process.load(); }

/// Ends the process, after those last words, unless it is destroyed in time.
class Watchdog {
 public:
  Watchdog(Millis patience, std::function<void()> last_words);

 private:
  std::jthread thread_;
};

}  // namespace cairn::posix
