#include "files/properties.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace cairn::files {
namespace {

/// With its old access time, a file could be purged from a scratch file system before the job reads it.
std::array<timespec, 2> times_of(const Properties& saved) {
  return {timespec{0, UTIME_NOW}, timespec{saved.modified.seconds, saved.modified.nanoseconds}};
}

constexpr const char* access_list = "system.posix_acl_access";

/// Whether the group may do something that everyone may not.
bool favours_group(unsigned mode) { return ((mode >> 3) & ~mode & S_IRWXO) != 0; }

bool singles_out_group(unsigned mode) { return (((mode >> 3) ^ mode) & S_IRWXO) != 0; }

}  // namespace

unsigned first_mode(const Entry& entry) {
  const unsigned all = entry.kind == Kind::folder ? ACCESSPERMS : DEFFILEMODE;
  return entry.properties ? all & S_IRWXU : all;
}

unsigned mode_to_save(Folder& folder, const std::string& path, unsigned mode) {
  if (!favours_group(mode)) return mode & ALLPERMS;
  const Place place = folder.locate(path);
  const std::string name = fmt::format("/proc/self/fd/{}/{}", place.folder, place.name);
  if (lgetxattr(name.c_str(), access_list, nullptr, 0) <= 0) return mode & ALLPERMS;
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t size = lgetxattr(name.c_str(), access_list, list.data(), list.size());
  folder.check(size, "read the access list of", path);
  posix_acl_xattr_entry entry{};
  for (std::size_t at = sizeof(posix_acl_xattr_header); std::cmp_less(at, size); at += sizeof entry) {
    std::memcpy(&entry, &list[at], sizeof entry);
    if (entry.e_tag == ACL_GROUP_OBJ) mode &= ~S_IRWXG | (entry.e_perm << 3);
  }
  return mode & ALLPERMS;
}

bool try_set_mode(Folder& folder, std::string_view path, unsigned mode) {
  const Place place = folder.locate(path);
  return fchmodat(place.folder, place.name.c_str(), mode & ALLPERMS, AT_SYMLINK_NOFOLLOW) == 0;
}

std::optional<unsigned> make_writable(Folder& folder, std::string_view path) {
  const auto about = folder.status(path);
  if (!about || (about->st_mode & S_IRWXU) == S_IRWXU) return std::nullopt;
  // Another's folder may well be writable as it is.
  return try_set_mode(folder, path, about->st_mode | S_IRWXU) ? std::optional(about->st_mode) : std::nullopt;
}

unsigned narrowed_mode(const struct stat& there, const Entry& entry) {
  if (!entry.properties) return there.st_mode;
  const unsigned saved = entry.properties->mode;
  unsigned closed = ~saved & (S_IRWXG | S_IRWXO);
  if (there.st_gid != entry.properties->group) closed |= ~(saved << 3) & (S_IRGRP | S_IXGRP);
  return there.st_mode & ~closed;
}

void set_mode(const Folder& folder, std::string_view path, const Descriptor& file, unsigned mode,
              unsigned group) {
  if (singles_out_group(mode) && fchown(file.get(), -1, group) != 0) {
    const unsigned both = mode & (mode >> 3) & S_IRWXO;
    mode = (mode & ~(S_IRWXG | S_IRWXO)) | (both << 3) | both;
  }
  folder.check(fchmod(file.get(), mode), "set the mode of", path);
}

void set_properties(const Folder& folder, const Entry& entry, const Descriptor& file) {
  if (!entry.properties) return;
  const Properties& saved = *entry.properties;
  mode_t mode = saved.mode & ALLPERMS;
  if (entry.kind == Kind::file && (mode & (S_ISUID | S_ISGID)) != 0) {
    // A program must not come to run as whoever restored it.
    struct stat about{};
    folder.check(fstat(file.get(), &about), "examine", entry.path);
    if (about.st_uid != saved.owner) mode &= ~S_ISUID;
    if (about.st_gid != saved.group && (!singles_out_group(mode) || fchown(file.get(), -1, saved.group) != 0))
      mode &= ~S_ISGID;
  }
  set_mode(folder, entry.path, file, mode, saved.group);
  folder.check(futimens(file.get(), times_of(saved).data()), "set the times of", entry.path);
}

void set_properties(Folder& folder, const Entry& entry) {
  if (!entry.properties) return;
  if (entry.kind == Kind::symbolic_link) return set_times(folder, entry);
  set_properties(folder, entry, folder.open(entry.path, O_RDONLY));
}

void set_times(Folder& folder, const Entry& entry) {
  if (!entry.properties) return;
  const Place place = folder.locate(entry.path);
  const int result =
      utimensat(place.folder, place.name.c_str(), times_of(*entry.properties).data(), AT_SYMLINK_NOFOLLOW);
  if (result < 0 && (errno != EPERM || entry.kind != Kind::folder))
    folder.check(result, "set the times of", entry.path);
}

}  // namespace cairn::files
