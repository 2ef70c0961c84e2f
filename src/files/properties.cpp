#include "files/properties.hpp"

#include <fcntl.h>

#include <array>

namespace cairn::files {
namespace {

std::array<timespec, 2> times_of(const Properties& saved) {
  return {timespec{saved.accessed.seconds, saved.accessed.nanoseconds},
          timespec{saved.modified.seconds, saved.modified.nanoseconds}};
}

}  // namespace

unsigned first_mode(const Entry& entry) {
  const unsigned all = entry.kind == Kind::folder ? ACCESSPERMS : DEFFILEMODE;
  return entry.properties ? all & S_IRWXU : all;
}

void make_writable(Folder& folder, const Entry& entry) {
  const auto about = folder.status(entry.path);
  if (!entry.properties || !about || (about->st_mode & S_IRWXU) == S_IRWXU) return;
  const Place place = folder.locate(entry.path);
  // This fails for another's folder, which may well be writable as it is.
  fchmodat(place.folder, place.name.c_str(), (about->st_mode & ALLPERMS) | S_IRWXU, AT_SYMLINK_NOFOLLOW);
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
    if (about.st_gid != saved.group) mode &= ~S_ISGID;
  }
  folder.check(fchmod(file.get(), mode), "set the mode of", entry.path);
  folder.check(futimens(file.get(), times_of(saved).data()), "set the times of", entry.path);
}

void set_properties(Folder& folder, const Entry& entry) {
  if (!entry.properties) return;
  if (entry.kind != Kind::symbolic_link)
    return set_properties(folder, entry, folder.open(entry.path, O_RDONLY));
  const Place place = folder.locate(entry.path);
  folder.check(
      utimensat(place.folder, place.name.c_str(), times_of(*entry.properties).data(), AT_SYMLINK_NOFOLLOW),
      "set the times of", entry.path);
}

}  // namespace cairn::files
