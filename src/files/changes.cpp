#include "files/changes.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <numeric>
#include <thread>

namespace cairn::files {

Time time_of(const timespec& time) { return {time.tv_sec, static_cast<std::uint32_t>(time.tv_nsec)}; }

Stamp stamp_of(const struct stat& about) {
  // Hosts may differ on the size of a folder.
  const std::uint64_t size = S_ISDIR(about.st_mode) ? 0 : about.st_size;
  return {about.st_ino, about.st_mode, size, time_of(about.st_mtim), time_of(about.st_ctim)};
}

Stamp without_folder_times(Stamp stamp) {
  if (S_ISDIR(stamp.mode)) stamp.modified = stamp.changed = {};
  return stamp;
}

// No call tells a file system's resolution, but its times are all multiples of it.
void StampTick::add(const Stamp& stamp) {
  const std::chrono::nanoseconds step(std::gcd(stamp.changed.nanoseconds, std::nano::den));
  resolution_ = std::max(resolution_, std::chrono::floor<Millis>(step));
  odd_second_ |= stamp.changed.seconds % 2 != 0 || stamp.modified.seconds % 2 != 0;
  last_ = Clock::now();
}

// The stamps may come from another host's clock, so their age is not trusted, and a whole tick must pass.
void StampTick::wait_out(const std::function<void()>& pulse) const {
  constexpr Millis longest_kernel_tick = 10ms;
  const Millis tick = resolution_ == 1s && !odd_second_ ? 2s : resolution_;  // FAT has only even seconds.
  for (const Instant end = last_ + tick + longest_kernel_tick; Clock::now() < end; pulse())
    std::this_thread::sleep_until(std::min<Instant>(end, Clock::now() + 100ms));
}

// In memory, even a new mapping's first store need not be noticed. On a network file system, a lease may say
// nothing of other hosts.
bool may_vouch(const Descriptor& file) {
  constexpr std::int64_t zfs_magic = 0x2FC12FC1;
  constexpr std::array<std::int64_t, 6> local_disks{EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC,
                                                    BTRFS_SUPER_MAGIC,     F2FS_SUPER_MAGIC,
                                                    OVERLAYFS_SUPER_MAGIC, zfs_magic};
  struct statfs system{};
  return fstatfs(file.get(), &system) == 0 && std::ranges::count(local_disks, system.f_type) > 0;
}

// A read lease is granted only if no process has the file open or mapped for writing. Should one open it
// before the lease ends, the kernel sends a signal, and SIGURG is ignored.
bool stamp_shows_changes(const Descriptor& file) {
  if (!may_vouch(file) || fcntl(file.get(), F_SETSIG, SIGURG) != 0 ||
      fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0)
    return false;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return true;
}

}  // namespace cairn::files
