#include "posix/hooks/watcher.hpp"

#include <unistd.h>

#include "base/threads.hpp"
#include "posix/census.hpp"
#include "posix/hooks/process.hpp"
#include "posix/meeting.hpp"

namespace cairn::posix {
namespace {

/// How long the watchers may need to begin the commit of a checkpoint that has ended.
Millis time_to_settle() { return 2 * idle_quiet + 4 * LookGaps(running_mpi()->ranks()).idle; }

/// Empty if a meeting or a long call has it, or the job has ended.
std::unique_lock<JobMutex> lock_within(Millis patience) {
  std::unique_lock lock(job_mutex(), patience);
  if (lock && !job_runs()) lock.unlock();
  return lock;
}

bool has_ended_checkpoint(const Job& job) {
  return job.signs.want_commit() || job.signs.held > 0 || has_fresh_sign(job);
}

/// A program that deletes a checkpoint to make room begins the next well within this time.
void look_at_deletions() try {
  if (const auto lock = lock_within(0ms)) look_for_withdrawal(current_job(), idle_quiet);
} catch (const std::exception& error) {
  announce_stop("deleting a checkpoint", error.what());
  end_process(stopped_code);
}

/// In glibc this is a bare futex.
void wait_briefly(sem_t& semaphore) {
  const timespec end{.tv_sec = ::time(nullptr) + 2};
  ::sem_timedwait(&semaphore, &end);
}

constexpr const char* unsaved_at_exit =
    "the program ends with a checkpoint that is not saved; let all ranks call MPI_Finalize, or correct --end";

}  // namespace

Watcher::Watcher(const Job& job)
    : roll_(job.stubs.private_folder(), job.me.rank, job.me.ranks, job.settings.deadline),
      rank_(job.me.rank),
      deadline_(job.settings.deadline),
      patience_(time_to_settle()) {
  ::sem_init(&answer_, 0, 0);
  start_detached([this] { run(); });
}

void Watcher::run() {
  const Inside inside;
  for (Instant next_look{}; job_runs(); std::this_thread::sleep_for(100ms)) {
    if (answered_ != asked_) answer_exit();
    if (!has_left_) look_at_deletions();
    if (!has_left_ && is_due()) {
      roll_.call();
      attend();
    } else if (Clock::now() >= next_look) {
      next_look = after(roll_.gaps.idle);
      while (answered_ == asked_ && roll_.is_called()) attend();
    }
  }
}

// The calls grow rarer for as long as nothing happens. One that follows no end looks for a missed one.
bool Watcher::is_due() const {
  const auto lock = lock_within(0ms);
  if (!lock) return false;
  Job& job = current_job();
  job.note_side_files();
  const bool wants_commit = job.signs.want_commit();
  const Clock::duration quiet = Clock::now() - job.last_use;
  return quiet >= std::max<Millis>(wants_commit ? least_quiet : 10s, roll_.gaps.idle) &&
         Clock::now() - last_call_ >= 2 * roll_.gaps.idle + quiet / (wants_commit ? 10 : 2) &&
         (wants_commit || job.draft->has_bytes());
}

bool Watcher::attend() {
  const bool all_are_here = roll_.assemble(!has_left_);
  const auto lock = all_are_here ? lock_within(500ms) : std::unique_lock<JobMutex>();
  bool all_leave = false;
  if (all_are_here && roll_.agree(lock.owns_lock())) {
    Job& job = current_job();
    is_saving_ = true;
    job.all = &roll_;
    try {
      check_children();
      all_leave = settle(job);
    } catch (const RollCall::CalledOff&) {
      end_process(stopped_code);
    } catch (const std::exception& error) {
      // This thread may not call MPI_Abort.
      announce_stop("saving a checkpoint", error.what());
      roll_.give_up();
      end_process(stopped_code);
    }
    job.all = &job.mpi;
    is_saving_ = false;
    last_meeting_ = Clock::now();
  }
  last_call_ = Clock::now();
  return all_leave;
}

std::optional<std::string> Watcher::save_before_exit(int status, Millis patience) {
  // A rank that leaves ends the whole job. If it reports success, it first asks what the others are doing.
  const Instant asked = after(least_quiet);
  bool all_leave = false;
  for (const Instant end = after(patience);; std::this_thread::sleep_for(100ms)) {
    const bool is_over = Clock::now() >= end;
    if (const auto lock = lock_within(100ms)) {
      Job& job = current_job();
      job.note_side_files();
      if (patience > 0ms) look_for_withdrawal(job, 0ms);
      const bool is_unsaved =
          has_ended_checkpoint(job) || (status == 0 && (job.draft->has_bytes() || job.some_unsaved));
      const bool is_settled = !is_unsaved && (status != 0 || last_meeting_ > asked);
      const bool fails = is_errors_status(status);
      if (fails && may_be_cut_short(job, asked - least_quiet)) {
        job.last.is_short = false;
        is_saving_ = true;
        job.last_commit.wait();
        mark_cut_short(job.settings, *job.committed.last());
      }
      job.failure = !fails                                          ? Failure::none
                    : call_.load() == std::string_view("MPI_Abort") ? Failure::aborts
                                                                    : Failure::exits;
      job.is_leaving = !is_settled && !is_over && !all_leave && !job.stubs.has(Mark::left, 0);
      if (!job.is_leaving) {
        if (has_left_ = exit_ != Exit::begins && exit_ != Exit::if_possible; has_left_)
          (void)attempt([&] { job.stubs.set(Mark::left, 0); });
        if (is_unsaved) return unsaved_at_exit;
        return status == 0 ? complaint_of_idleness(job) : std::nullopt;
      }
    } else if (is_over || !job_runs()) {
      return has_unsaved_writes ? std::optional(unsaved_at_exit) : std::nullopt;
    }
    roll_.call();
    all_leave = attend();
  }
}

void Watcher::answer_exit() {
  const unsigned ticket = asked_;
  const int status = status_;
  const Exit exit = exit_;
  std::optional<std::string> loss;
  try {
    loss = save_before_exit(status, exit == Exit::ends || exit == Exit::interrupts ? 0ms : patience_);
    fails_exit_ = loss && status == 0;
    is_saving_ = true;
    if (exit != Exit::begins && exit != Exit::ends) current_job().last_commit.wait();
  } catch (const std::exception& error) {
    loss = error.what();
    fails_exit_ = true;
  }
  if (loss && exit != Exit::begins) {
    say(fmt::format("rank {}: {}: {}", rank_, call_.load(), *loss));
    let_launcher_read();
  }
  is_saving_ = false;
  answered_ = ticket;
  ::sem_post(&answer_);
}

int Watcher::before_exit(const char* call, int status, Exit exit) {
  if (!has_left_) {
    call_ = call;
    status_ = status % 256;
    exit_ = exit;
    ++asked_;
  }
  // The watcher may be stuck on a lock of the allocator's, which this thread held when a signal came.
  const Instant last = after(deadline_ + 3 * patience_);
  for (Instant end = after(3 * patience_); answered_ != asked_ && job_runs(); wait_briefly(answer_)) {
    if (is_saving_) end = std::min(last, after(3 * patience_));
    if (Clock::now() < end) continue;
    say_at_once({call, ": the last checkpoint could not be saved in time"});
    return status == 0 ? stopped_code : status;
  }
  return fails_exit_ ? stopped_code : status;
}

void await_watchers(const std::string& name, bool truncates) {
  const Inside inside;
  for (const Instant end = after(time_to_settle()); Clock::now() < end; std::this_thread::sleep_for(20ms)) {
    const std::lock_guard lock(job_mutex());
    if (!job_runs()) return;
    const Job& job = current_job();
    if (!job.signs.ended_own_files || job.has_been_late) return;
    if (!(job.last.part && job.seldom_meets()) && !begins_again(job, name, truncates)) return;
  }
}

}  // namespace cairn::posix
