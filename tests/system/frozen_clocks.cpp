// Preloaded into a program, this takes the milliseconds in the file $FROZEN_FILE off the boot clock and the
// date, as if they had stood still in a pause of its virtual machine. A test may overwrite its 8 bytes.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile std::int64_t* frozen_ms = nullptr;

[[gnu::constructor]] void map_file() {
  const int file = open(std::getenv("FROZEN_FILE"), O_RDONLY | O_CLOEXEC);
  frozen_ms = static_cast<std::int64_t*>(mmap(nullptr, sizeof *frozen_ms, PROT_READ, MAP_SHARED, file, 0));
  close(file);
}

}  // namespace

// The kernel times waits by the true steady clock, so that one is left alone. No lease counts by it.
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const long result = syscall(SYS_clock_gettime, clock, now);
  if (result != 0 || frozen_ms == nullptr || (clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME))
    return static_cast<int>(result);
  const std::int64_t ns = now->tv_sec * 1'000'000'000 + now->tv_nsec - *frozen_ms * 1'000'000;
  *now = {ns / 1'000'000'000, ns % 1'000'000'000};
  return 0;
}
