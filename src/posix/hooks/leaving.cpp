#include "posix/hooks/leaving.hpp"

#include <semaphore.h>

#include "base/threads.hpp"
#include "posix/disk_copy.hpp"
#include "posix/hooks/process_state.hpp"
#include "posix/meeting.hpp"

namespace cairn::posix {
namespace {

constexpr const char* unsaved_at_exit =
    "the program ends with a checkpoint that is not saved; let all ranks pass a barrier after its end, give "
    "--writers one if only rank 0 writes, or correct --end";

constinit std::atomic<int> exit_status = -1;     // Once the program has begun to leave.
constinit std::atomic<bool> has_failed = false;  // A handler of exit cannot change the status.
sem_t errand_is_due;
sem_t errand_is_done;

/// Those from 64 to 127 ask for the job to be requeued, as 75, 85 and 99 do.
bool is_clean() { return exit_status == 0 || (exit_status >= 64 && exit_status <= 127); }

template <class Work>
void noting_failure(const char* call, const Work& work) try {
  work();
} catch (const std::exception& error) {
  say(fmt::format("{}: {}", call, error.what()));
  has_failed = true;
}

void meet_others(Job& job) {
  std::optional<Watchdog> watchdog(std::in_place, job.settings.timeout, [&] {
    say(unsaved_at_exit);
    give_back(job);
  });
  const std::lock_guard lock(job_mutex());
  if (has_unsaved_writes || has_sign(job)) meet_to_leave(job, [&] { watchdog.reset(); });
  if (const auto complaint = complaint_of_idleness(job);
      complaint && !has_unsaved_writes && !job.committed.start() && job.me.rank == 0)
    fail(Errc::refused, "{}", *complaint);
}

void vote(Job& job) {
  if (!is_clean() && job.last_commit.veto())
    return say("the program fails just after closing a checkpoint's file, so that is not saved");
  job.last_commit.wait();
  if (job_runs() || awaits_outcome) return;
  // A launcher ends the lone writer as soon as another rank exits with a status.
  while (is_clean() && exit_status != 0 && job.is_bystander() && job.stubs.has_tenancy())
    std::this_thread::sleep_for(100ms);
  if (job.me.rank == 0 && job.stubs.has_tenancy()) clear_up(job);
}

bool is_unsaved() { return job_runs() && has_unsaved_writes; }

void give_back_unsaved(const Job& job) {
  if (const std::unique_lock lock(job_mutex(), std::try_to_lock); lock && (is_unsaved() || awaits_outcome))
    give_back(job);
}

constinit std::atomic<const char*> errands_call = "";

void run_errands() {
  const Inside inside;
  while (::sem_wait(&errand_is_due) == 0) {
    noting_failure(errands_call, [] { vote(*state().job); });
    give_back_unsaved(*state().job);
    ::sem_post(&errand_is_done);
  }
}

/// A signal may have interrupted malloc, or this library, so another thread does the work. That may need what
/// this one holds, and so the wait ends.
void send_errand(const char* call, const Job& job) {
  if (job_runs() && !awaits_outcome && !has_unsaved_writes) return;
  errands_call = call;
  ::sem_post(&errand_is_due);
  timespec end{};
  ::clock_gettime(CLOCK_REALTIME, &end);  // glibc 2.28 waits by no other clock.
  end.tv_sec += (job.has_spool ? job.settings.deadline : job.settings.timeout) / 1s + 1;
  while (::sem_timedwait(&errand_is_done, &end) != 0) {
    if (errno == EINTR) continue;
    has_failed = true;
    return say_at_once({call, ": the last checkpoint's commit has not ended in time"});
  }
}

void leave_job(const char* call, Job& job, Exit exit, bool interrupts) {
  if (exit == Exit::ends) return give_back_unsaved(job);
  if (exit == Exit::at_once || interrupts) return send_errand(call, job);
  if (is_clean() && job_runs() && job.is_in_meetings() && !job.is_bystander())
    noting_failure(call, [&] { meet_others(job); });
  noting_failure(call, [&] { vote(job); });
  if (exit == Exit::aborts) give_back_unsaved(job);
}

}  // namespace

int before_leaving(const char* call, int status, Exit exit) {
  if (process == nullptr || state().is_stopping) return status;
  const bool interrupts = Inside::now();
  const Inside inside;
  if (awaits_mpi() && status == 0 && state().notes.lacks_start()) {
    say_at_once(
        {"the program has ended without a call of MPI_Init in a shared MPI library, or has left Cairn's "
         "out of LD_PRELOAD, so nothing is saved; add to LD_PRELOAD in place of setting it, or use cairn "
         "save"});
    return stopped_code;
  }
  if (awaits_mpi() || is_child()) return status;
  exit_status = status & 255;
  if (state().job) leave_job(call, *state().job, exit, interrupts);
  if (exit == Exit::begins) return status;
  if (is_unsaved()) say_at_once({call, ": ", unsaved_at_exit});
  if (is_unsaved() || awaits_outcome || has_failed) let_launcher_read();
  return has_failed || (is_unsaved() && status == 0) ? stopped_code : status;
}

void before_exec(const char* call, char* const* environment) {
  bool has_library = false;
  bool has_settings = false;
  for (; awaits_mpi() && environment != nullptr && *environment != nullptr; ++environment) {
    const std::string_view variable = *environment;
    has_library |= variable.starts_with("LD_PRELOAD=") && variable.find("libcairn-exec") != variable.npos;
    has_settings |= variable.substr(0, variable.find('=')) == settings_variable;
  }
  if (!(has_library && has_settings) && before_leaving(call, 0) != 0) end_process(stopped_code);
  if (process != nullptr && !is_child()) exit_status = -1;  // The call may fail.
}

void watch_end_of_exit() {
  const auto at_end = [](int status, void*) {
    if (before_leaving("exit", status, Exit::ends) == status) return;
    std::fflush(nullptr);
    end_process(stopped_code);
  };
  ::on_exit(at_end, nullptr);
}

// That handler runs before the destructors that a commit needs.
void watch_start_of_exit() {
  ::sem_init(&errand_is_due, 0, 0);
  ::sem_init(&errand_is_done, 0, 0);
  start_detached(run_errands);
  ::on_exit([](int status, void*) { before_leaving("exit", status, Exit::begins); }, nullptr);
}

void vote_if_exiting() {
  if (exit_status >= 0) vote(*state().job);
}

}  // namespace cairn::posix
