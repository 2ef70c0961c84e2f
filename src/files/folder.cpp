#include "files/folder.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {
namespace {

constexpr int passing = O_PATH | O_DIRECTORY | O_CLOEXEC;

}  // namespace

Folder::Folder(const std::string& path) : shown_(path) {
  Descriptor top(::open(path.c_str(), passing));
  if (!top) fail(Errc::invalid, "cannot open the folder {}: {}", quote(path), std::strerror(errno));
  top_ = std::make_shared<const Descriptor>(std::move(top));
  while (shown_.size() > 1 && shown_.ends_with('/')) shown_.pop_back();
}

int Folder::enter(std::string_view path) {
  if (path.empty()) return top_->get();
  const std::size_t known = entered_path_.size();
  if (!path.starts_with(entered_path_) || (path.size() > known && path[known] != '/')) entered_path_.clear();
  while (entered_path_.size() < path.size()) {
    const bool from_top = entered_path_.empty();
    const std::size_t start = from_top ? 0 : entered_path_.size() + 1;
    const std::string_view next = path.substr(0, path.find('/', start));
    const std::string name(next.substr(start));
    Descriptor opened(openat((from_top ? *top_ : entered_).get(), name.c_str(), passing | O_NOFOLLOW));
    check(opened.get(), "enter", next);
    entered_ = std::move(opened);
    entered_path_.append(next.substr(entered_path_.size()));
  }
  return entered_.get();
}

Folder Folder::below(std::string_view path) {
  return {std::make_shared<const Descriptor>(open(path, passing)), join(shown_, path)};
}

Place Folder::locate(std::string_view path) { return {enter(parent_of(path)), name_in_parent(path)}; }

Descriptor Folder::open(std::string_view path, int flags, unsigned mode) {
  const Place place = locate(path);
  Descriptor opened(
      openat(place.folder, place.name.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, mode));
  check(opened.get(), (flags & O_CREAT) != 0 ? "create" : "open", path);
  return opened;
}

std::optional<struct stat> Folder::status(std::string_view path) {
  const Place place = locate(path);
  struct stat about{};
  const int result = fstatat(place.folder, place.name.c_str(), &about, AT_SYMLINK_NOFOLLOW);
  if (result < 0 && errno == ENOENT) return std::nullopt;
  check(result, "examine", path);
  return about;
}

void Folder::refresh(std::string_view path) {
  const Place place = locate(path);
  struct statx about{};
  statx(place.folder, place.name.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
        &about);
}

std::vector<std::string> Folder::names_in(std::string_view path) { return list(path, false); }

std::vector<std::string> Folder::folders_in(std::string_view path) {
  std::vector<std::string> names = list(path, true);
  std::erase_if(names, [&](const std::string& name) {
    const auto about = status(join(path, name));
    return !about || !S_ISDIR(about->st_mode);
  });
  return names;
}

std::vector<std::string> Folder::list(std::string_view path, bool folders_only) {
  const Descriptor folder = open(path, O_RDONLY | O_DIRECTORY);
  std::vector<std::string> names;
  alignas(dirent64) char records[32768];
  while (const ssize_t filled = syscall(SYS_getdents64, folder.get(), records, sizeof records)) {
    check(filled, "list", path);
    for (ssize_t at = 0; at < filled;) {
      const auto* record = reinterpret_cast<const dirent64*>(records + at);
      const std::string_view name = record->d_name;
      if (name != "." && name != ".." &&
          (!folders_only || record->d_type == DT_DIR || record->d_type == DT_UNKNOWN))
        names.emplace_back(name);
      at += record->d_reclen;
    }
  }
  return names;
}

std::string Folder::read_link(std::string_view path) {
  const Place place = locate(path);
  char text[PATH_MAX];
  const ssize_t size = readlinkat(place.folder, place.name.c_str(), text, sizeof text);
  check(size, "read the link", path);
  return {text, static_cast<std::size_t>(size)};
}

// A bind mount has its parent's device, and a subvolume of Btrfs is no mount, but no rename crosses either.
bool Folder::is_mount_point(std::string_view path) {
  const Place place = locate(path);
  struct statx about{};
  if (statx(place.folder, place.name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &about) != 0) return false;
  constexpr std::uint64_t mount_root = 0x2000;  // STATX_ATTR_MOUNT_ROOT, which old headers lack.
  if ((about.stx_attributes & mount_root) != 0) return true;
  return S_ISDIR(about.stx_mode) &&
         makedev(about.stx_dev_major, about.stx_dev_minor) != status("").value().st_dev;
}

bool Folder::make_folder(std::string_view path, unsigned mode) {
  const Place place = locate(path);
  const int result = mkdirat(place.folder, place.name.c_str(), mode);
  if (result < 0 && errno == EEXIST) return false;
  check(result, "create", path);
  return true;
}

void Folder::remove(std::string_view top) {
  // A folder is met twice: to be emptied, and to be removed.
  for (std::vector<std::pair<std::string, bool>> rest{{std::string(top), false}}; !rest.empty();) {
    const auto [path, emptied] = std::move(rest.back());
    rest.pop_back();
    try {
      const Place place = locate(path);
      if (unlinkat(place.folder, place.name.c_str(), emptied ? AT_REMOVEDIR : 0) == 0 || emptied) continue;
      rest.emplace_back(path, true);
      fchmodat(place.folder, place.name.c_str(), S_IRWXU, AT_SYMLINK_NOFOLLOW);
      for (const std::string& name : names_in(path)) rest.emplace_back(join(path, name), false);
    } catch (const IoError&) {
      continue;
    }
  }
  entered_path_.clear();
}

std::string Folder::show(std::string_view path) const { return quote(join(shown_, path)); }

void Folder::check(long result, std::string_view action, std::string_view path) const {
  if (result >= 0) return;
  const int error = errno;
  fail(Errc::io, "cannot {} {}: {}", action, show(path), std::strerror(error));
}

}  // namespace cairn::files
