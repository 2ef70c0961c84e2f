#include "files/changes.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <numeric>
#include <sstream>
#include <thread>

#include "base/result.hpp"

namespace cairn::files {
namespace {

/// Returns 0 or an errno. A read lease is granted only if no process has the file open or mapped for writing.
int try_lease(const Descriptor& file) {
  // Should one open it before the lease ends, the kernel sends a signal, and SIGURG is ignored.
  if (fcntl(file.get(), F_SETSIG, SIGURG) != 0 || fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) return errno;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return 0;
}

bool has_own_process_ids() {
  constexpr ino_t initial_namespace = 0xEFFFFFFC;
  struct stat about{};
  return stat("/proc/self/ns/pid", &about) == 0 && about.st_ino != initial_namespace;
}

std::set<std::string> names_open_for_writing(const std::filesystem::path& process) {
  namespace fs = std::filesystem;
  std::set<std::string> names;
  std::error_code gone;
  for (fs::directory_iterator file(process / "fd", gone), end; file != end; file.increment(gone)) {
    if ((fs::symlink_status(file->path(), gone).permissions() & fs::perms::owner_write) != fs::perms::none)
      names.insert(fs::read_symlink(file->path(), gone).filename());
  }
  return names;
}

/// A network file system refuses leases for reasons of its own.
bool is_local(const Descriptor& folder) {
  constexpr std::array<std::int64_t, 6> kinds{TMPFS_MAGIC,     HUGETLBFS_MAGIC,   EXT4_SUPER_MAGIC,
                                              XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC};
  struct statfs system{};
  return fstatfs(folder.get(), &system) == 0 && std::ranges::count(kinds, system.f_type) > 0;
}

}  // namespace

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

bool stamp_shows_changes(const Descriptor& file) {
  if (try_lease(file) != 0) return false;
  // In memory, even a new mapping's first store need not be noticed.
  struct statfs system{};
  return fstatfs(file.get(), &system) == 0 && system.f_type != TMPFS_MAGIC &&
         system.f_type != HUGETLBFS_MAGIC && system.f_type != RAMFS_MAGIC;
}

MappedFiles::MappedFiles(const Descriptor& folder)
    : local_(is_local(folder)), hidden_(local_ && has_own_process_ids()) {
  std::error_code absent;
  for (const auto& process : std::filesystem::directory_iterator("/proc", absent)) {
    if (std::isdigit(process.path().filename().native().front()) == 0) continue;
    auto maps = attempt([&] { return read_file(process.path() / "maps"); });
    if (!maps.ok()) continue;
    if (local_ && !hidden_) open_names_.merge(names_open_for_writing(process.path()));
    // A line is "ADDRESSES PERMISSIONS OFFSET DEVICE INODE PATH".
    constexpr std::string_view shared_for_writing = " rw-s ";
    const std::string& text = maps.value();
    for (std::size_t at = 0; (at = text.find(shared_for_writing, at)) != std::string::npos; ++at) {
      std::istringstream line(text.substr(at, text.find('\n', at) - at));
      std::string skipped;
      std::string path;
      unsigned major = 0;
      unsigned minor = 0;
      char colon = 0;
      std::uint64_t inode = 0;
      line >> skipped >> skipped >> std::hex >> major >> colon >> minor >> std::dec >> inode;
      if (std::getline(line, path)) by_inode_.insert({inode, {makedev(major, minor), name_in_parent(path)}});
    }
  }
}

// Btrfs and overlayfs give another device there than in a file's status.
bool MappedFiles::contains(const Descriptor& file, const struct stat& about, std::string_view path) const {
  const int refusal = local_ ? try_lease(file) : 0;
  if (refusal == EACCES || (refusal == EAGAIN && !open_names_.contains(name_in_parent(path)))) return true;
  const auto [first, last] = by_inode_.equal_range(about.st_ino);
  return std::any_of(first, last, [&](const auto& one) {
    return one.second.device == about.st_dev || one.second.name == name_in_parent(path);
  });
}

}  // namespace cairn::files
