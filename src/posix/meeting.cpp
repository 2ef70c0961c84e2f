#include "posix/meeting.hpp"

#include <algorithm>
#include <array>

#include "base/text.hpp"
#include "posix/census.hpp"
#include "posix/commit.hpp"
#include "posix/leftovers.hpp"
#include "posix/open_file.hpp"

namespace cairn::posix {
namespace {

const OpenFile* file_being_written(const Job& job) {
  const auto found = std::ranges::find_if(job.open_files, &OpenFile::is_being_written);
  return found == job.open_files.end() ? nullptr : *found;
}

void check_has_restarted(const Job& job, bool has_read) {
  if (has_read || !job.committed.start() || job.settings.history != History::check) return;
  fail(Errc::refused,
       "the program writes a checkpoint, but has not read the restart point, version {}; make it restart, as "
       "with --restart, or give --history branch to start afresh",
       *job.committed.start());
}

/// The ranks that are to blame throw, and the others wait for that.
void fail_late_opening(const Job& job, std::int64_t ended) {
  if (job.signs.opened_after_end || std::cmp_greater(job.signs.opened, ended))
    fail_after_end(job.signs.opened_name);
  job.mpi.barrier();
}

/// A file that is never closed must not keep the job from saving, unnoticed.
void wait_for_close(Job& job, std::int64_t opened) {
  if (job.signs.held == 0) job.signs.held = job.epoch;
  if (std::cmp_less(opened, job.signs.held)) return;
  if (const OpenFile* file = file_being_written(job)) {
    fail(Errc::refused,
         "{} is open for writing, so the checkpoint that has ended is not saved, and more files are being "
         "written; keep a file that stays open out of --match, or give an --end that comes last",
         quote(file->name()));
  }
  job.mpi.barrier();
}

}  // namespace

void meet(Job& job) {
  job.last_commit.check();
  job.publish_sizes();
  ++job.epoch;
  std::array<std::int64_t, 9> facts{static_cast<std::int64_t>(job.signs.ended),
                                    static_cast<std::int64_t>(job.signs.opened),
                                    job.signs.opened_after_end,
                                    job.draft->has_changes(),
                                    file_being_written(job) != nullptr,
                                    job.draft->has_news(),
                                    job.committed.has_read_start(),
                                    job.me.rank == 0 && Clock::now() >= job.next_look,
                                    job.waits_for_commit()};
  job.mpi.keep_largest(facts);
  const auto [ended, opened, opened_after_end, has_changes, is_writing, has_news, has_read, looks, waits] =
      facts;

  if (looks != 0) look_for_bypass(job);
  if (has_news != 0) job.draft->share(job.mpi);
  job.unshared.start_afresh();
  // A rank that writes nothing must begin too, or the version would wait for it.
  if (has_changes != 0) job.draft->transaction();
  if (ended == 0) return;
  if (is_writing != 0) return wait_for_close(job, opened);
  if (opened_after_end != 0 || opened > ended) fail_late_opening(job, ended);
  if (has_changes != 0) check_has_restarted(job, has_read != 0);
  commit_checkpoint(job, waits != 0);
  job.signs = {};
}

void part(Job& job) {
  job.mpi.barrier();
  meet(job);
  job.last_commit.wait();
  if (const OpenFile* file = file_being_written(job))
    fail(Errc::refused, "{} is still open for writing, so its checkpoint is not saved", quote(file->name()));
  const Census census = take_census(job);
  if (job.me.rank == 0) {
    move_out(job.names, job.stubs);
    if (!census.plan.files.empty()) {
      fail(Errc::refused,
           "{} was written, but the sign that --end names did not follow, so its checkpoint is not saved",
           quote(census.plan.files.front().name));
    }
    if (!job.committed.start() && !job.committed.last()) {
      fail(Errc::refused, "the program has written no file that --match {} names, so nothing is saved",
           quote(job.settings.match.front()));
    }
  }
  job.mpi.barrier();
}

}  // namespace cairn::posix
