// Preloaded into a program, this makes each sleep of its main thread seem an hour long to that thread, once
// the file $HASTE_FILE exists. So a deadline passes when a test says so, and not before.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <ctime>

namespace {

std::atomic<time_t> skipped = 0;

bool in_main_thread() { return syscall(SYS_gettid) == getpid(); }

}  // namespace

extern "C" int nanosleep(const timespec* time, timespec* left) {
  if (const char* file = std::getenv("HASTE_FILE");
      file != nullptr && in_main_thread() && access(file, F_OK) == 0)
    skipped += 3600;
  return static_cast<int>(syscall(SYS_nanosleep, time, left));
}

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const long result = syscall(SYS_clock_gettime, clock, now);
  if (result == 0 && clock == CLOCK_MONOTONIC && skipped != 0 && in_main_thread()) now->tv_sec += skipped;
  return static_cast<int>(result);
}
