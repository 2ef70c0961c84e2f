// One rank's state, from MPI_Init to MPI_Finalize. One lock guards all of it.
#pragma once

#include <atomic>

#include "base/clock.hpp"
#include "posix/committed.hpp"
#include "posix/draft.hpp"
#include "posix/survey.hpp"

namespace cairn::posix {

class OpenFile;

constexpr Millis least_look_gap = 1s;

/// What this rank has seen of the end of the checkpoint that is being written. Epochs start at 1.
struct Signs {
  std::uint64_t ended = 0;        ///< The epoch of the last sign of an end.
  bool ended_own_files = false;   ///< This rank had written files before it.
  std::uint64_t opened = 0;       ///< The last in which it began to write to a file,
  std::string opened_name;        ///< which was this one.
  bool opened_after_end = false;  ///< That came after a sign.
  std::uint64_t held = 0;  ///< The epoch of the first meeting at which an open file held up the commit.
  bool synced = false;     ///< The program has asked for some of it to be durable.
};

/// A real file's inode, size and time of change.
using Fingerprint = std::tuple<std::uint64_t, std::int64_t, std::int64_t, std::int64_t>;
Fingerprint fingerprint_of(const struct stat& about);

/// Throws Refused for two files of a checkpoint that --end close is to end.
[[noreturn]] void fail_many_files(const std::string& one, const std::string& another);

/// Throws Refused for a file that is opened between an end and its commit.
[[noreturn]] void fail_after_end(const std::string& name);

/// Whether Job::publish_sizes may have work. It needs no lock.
inline std::atomic<bool> has_unpublished_sizes = false;

struct Job {
  /// All ranks make it together. It claims the run, and makes the restart point's files appear.
  Job(const Settings& settings, const Names& names, const Mpi& mpi);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;

  void note_end();
  void note_opening(const std::string& name);
  /// If any rank does, the checkpoint is not committed in the background.
  bool waits_for_commit() const;
  /// Gives the stubs the sizes that this rank's writes have reached.
  void publish_sizes() const;
  void start_draft();

  const Settings& settings;
  const Names& names;
  const Mpi& mpi;
  const Participant me;
  const Run run;
  const bool has_spool;
  Stubs stubs;
  Unshared unshared;
  LastCommit last_commit;
  Committed committed;
  std::optional<Draft> draft;  ///< Never empty.
  std::int64_t step = 0;       ///< Of the last version.
  std::uint64_t epoch = 1;     ///< Ranks count the calls that all of them make, which orders their writes.
  Signs signs;
  std::set<OpenFile*> open_files;
  std::set<Fingerprint> old_real_files;       ///< In rank 0: those that matched before the job began.
  Instant next_look = after(least_look_gap);  ///< When rank 0 next looks for new ones.
};

}  // namespace cairn::posix
