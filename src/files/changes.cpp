#include "files/changes.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "base/result.hpp"

namespace cairn::files {

Time time_of(const timespec& time) { return {time.tv_sec, static_cast<std::uint32_t>(time.tv_nsec)}; }

Stamp stamp_of(const struct stat& about) {
  // Hosts may differ on the size of a folder.
  const std::uint64_t size = S_ISDIR(about.st_mode) ? 0 : about.st_size;
  return {about.st_ino, size, time_of(about.st_mtim), time_of(about.st_ctim)};
}

bool stamp_shows_changes(const Descriptor& file) {
  // A read lease is granted only if no process has the file open or mapped for writing. Should one open it
  // before the lease ends, the kernel sends a signal, and SIGURG is ignored.
  if (fcntl(file.get(), F_SETSIG, SIGURG) != 0 || fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) return false;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  // In memory, even a new mapping's first store need not be noticed.
  struct statfs system{};
  return fstatfs(file.get(), &system) == 0 && system.f_type != TMPFS_MAGIC &&
         system.f_type != HUGETLBFS_MAGIC && system.f_type != RAMFS_MAGIC;
}

MappedFiles::MappedFiles() {
  std::error_code absent;
  for (const auto& process : std::filesystem::directory_iterator("/proc", absent)) {
    if (std::isdigit(process.path().filename().native().front()) == 0) continue;
    auto maps = attempt([&] { return read_file(process.path() / "maps"); });
    if (!maps.ok()) continue;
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
bool MappedFiles::contains(const struct stat& about, std::string_view path) const {
  const auto [first, last] = by_inode_.equal_range(about.st_ino);
  return std::any_of(first, last, [&](const auto& one) {
    return one.second.device == about.st_dev || one.second.name == name_in_parent(path);
  });
}

}  // namespace cairn::files
