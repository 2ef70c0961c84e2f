#include "posix/job.hpp"

#include <fcntl.h>

#include "base/text.hpp"
#include "client/api/run_handle.hpp"
#include "posix/leftovers.hpp"
#include "posix/open_file.hpp"
#include "posix/restart.hpp"

namespace cairn::posix {
namespace {

void check_folder_is_shared(const Job& job) {
  refresh_folder(AT_FDCWD, job.names.home());
  if (std::filesystem::exists(job.stubs.private_folder())) return;
  fail(Errc::refused,
       "this rank's working folder, {}, is not the one that rank 0 has; start all ranks in one folder of a "
       "shared file system",
       quote(job.settings.home));
}

}  // namespace

Fingerprint fingerprint_of(const struct stat& about) {
  return {about.st_ino, about.st_size, about.st_mtim.tv_sec, about.st_mtim.tv_nsec};
}

void fail_many_files(const std::string& one, const std::string& another) {
  fail(Errc::refused,
       "{} and {} are both new, but --end close is for a checkpoint of one file that all ranks close with "
       "MPI_File_close; give --end the name of the file that is closed last",
       quote(one), quote(another));
}

void fail_after_end(const std::string& name) {
  fail(Errc::refused,
       "{} is opened for writing after the sign of a checkpoint's end, and before its commit. If it belongs "
       "to "
       "that checkpoint, give an --end that comes last. If it begins the next, put a barrier of all ranks "
       "between "
       "the two",
       quote(name));
}

Job::Job(const Settings& settings, const Names& names, const Mpi& mpi)
    : settings(settings),
      names(names),
      mpi(mpi),
      me{mpi.rank(), mpi.ranks(), mpi.broadcast("exec-" + random_token(8)), 0, settings.take_over},
      run(Store::connect({.config = settings.config, .timeout = settings.timeout}).run(settings.run)),
      has_spool(!client::RunHandle::of(run).context->spool.folder.empty()),
      stubs(names, settings.run, me.job),
      unshared(stubs, me.rank, me.ranks),
      committed(run, last_commit) {
  const std::optional<Version> version = claim_run(*this);
  if (me.rank == 0) {
    for (const Found& file : move_in(names, stubs).real) old_real_files.insert(fingerprint_of(file.about));
  }
  mpi.barrier();
  check_folder_is_shared(*this);
  mpi.barrier();
  if (version) {
    committed.start_from(*version, mpi.broadcast(me.rank == 0 ? lay_out(*this, *version) : CommittedFiles{}));
    step = version->info().step.value_or(0);
  }
  start_draft();
}

void Job::note_end() {
  if (std::exchange(signs.ended, epoch) != epoch && settings.end != End::close) stubs.set(Mark::ended, epoch);
  signs.opened_after_end = false;
  signs.ended_own_files = signs.opened > 0;
}

void Job::note_opening(const std::string& name) {
  last_commit.wait();
  if (signs.ended_own_files) fail_after_end(name);
  // Within an epoch, only the mark tells of another rank's sign. A rank's first file may just be slower than
  // that.
  signs.opened_after_end = signs.ended > 0 || (signs.opened > 0 && stubs.has(Mark::ended, epoch));
  signs.opened = epoch;
  signs.opened_name = name;
}

// Once it goes on, the program may delete a checkpoint of real files, which no version holds.
bool Job::waits_for_commit() const {
  return !has_spool || signs.synced || (!committed.last() && !old_real_files.empty());
}

void Job::publish_sizes() const {
  for (OpenFile* file : open_files) file->publish_size();
  has_unpublished_sizes = false;
}

void Job::start_draft() {
  draft.emplace(me.rank, unshared, [this] {
    last_commit.wait();
    return run.begin_next(me, {.deadline = settings.deadline, .step = step + 1, .history = settings.history});
  });
}

}  // namespace cairn::posix
