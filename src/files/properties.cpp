#include "files/properties.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/file_rights.hpp"

namespace cairn::files {
namespace {

/// With its old access time, a file could be purged from a scratch file system before the job reads it.
std::array<timespec, 2> times_of(const Properties& saved) {
  return {timespec{0, UTIME_NOW}, timespec{saved.modified.seconds, saved.modified.nanoseconds}};
}

/// The calls for access lists take no open folder, and a tree can be deeper than any path.
std::string name_for_lists(Folder& folder, std::string_view path) {
  if (std::string whole = join(folder.path(), path.empty() ? "." : path); whole.size() < PATH_MAX)
    return whole;
  const Place place = folder.locate(path);
  return fmt::format("/proc/self/fd/{}/{}", place.folder, place.name);
}

}  // namespace

unsigned first_mode(const Entry& entry) {
  const unsigned all = entry.kind == Kind::folder ? ACCESSPERMS : DEFFILEMODE;
  return entry.properties ? all & S_IRWXU : all;
}

unsigned mode_to_save(Folder& folder, const std::string& path, unsigned mode) {
  const auto plain = plain_mode(name_for_lists(folder, path), mode);
  folder.check(plain ? 0 : -1, "read the access list of", path);
  return *plain;
}

void take_rights(Folder& folder, Folder& replaced, const Entry& entry) {
  const std::string& path = entry.path;
  const std::string old = name_for_lists(replaced, path);
  const bool copied = entry.was_put() ? copy_rights(old, folder.open(path, O_RDONLY))
                                      : copy_list(old, name_for_lists(folder, path));
  replaced.check(copied ? 0 : -1, "keep the rights of", path);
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

void set_properties(const Folder& folder, const Entry& entry, const Descriptor& file) {
  if (!entry.properties) return;
  const Properties& saved = *entry.properties;
  const auto set = [&](unsigned mode) {
    folder.check(set_rights(file, mode, saved.group) ? 0 : -1, "set the mode of", entry.path);
  };
  const unsigned runs_as = entry.kind == Kind::file ? saved.mode & (S_ISUID | S_ISGID) : 0;
  set(saved.mode & ALLPERMS & ~runs_as);
  if (runs_as != 0) {
    // A program must not come to run as whoever restored it.
    struct stat about{};
    folder.check(fstat(file.get(), &about), "examine", entry.path);
    const unsigned lost =
        (about.st_uid != saved.owner ? S_ISUID : 0) | (about.st_gid != saved.group ? S_ISGID : 0);
    set(saved.mode & ALLPERMS & ~lost);
  }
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
