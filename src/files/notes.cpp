#include "files/notes.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/ids.hpp"
#include "client/tree/tree.hpp"
#include "files/properties.hpp"

namespace cairn::files {
namespace {

constexpr Millis longest_pause = 250ms;
constexpr int removal_tries = 8;

}  // namespace

// A note is a symbolic link, which is created at once, whole, and only if its name is free.
void leave_note(Folder& folder, std::string_view path, const std::string& text) {
  const Place place = folder.locate(path);
  const int result = symlinkat(text.substr(0, 1000).c_str(), place.folder, place.name.c_str());
  if (result < 0 && errno != EEXIST) folder.check(result, "create the symbolic link", path);
}

std::optional<std::string> read_note(const Folder& folder, std::string_view path) {
  auto text = attempt([&] {
    Folder anew = folder;
    refresh_folder(anew.locate(path).folder);
    return anew.read_link(path);
  });
  return text.ok() ? std::optional(text.value()) : std::nullopt;
}

std::optional<struct stat> fresh_status(Folder& folder, std::string_view path) {
  refresh_folder(folder.locate(path).folder);
  return folder.status(path);
}

std::vector<std::string> fresh_names(Folder& folder, std::string_view path) {
  refresh_folder(folder.locate(path).folder, std::string(name_in_parent(path)));
  return folder.names_in(path);
}

void leave_failure(Folder& folder, const Status& why) {
  (void)attempt([&] {
    leave_note(folder, "failed", static_cast<char>('a' + static_cast<int>(why.code)) + why.message);
  });
}

Status read_failure(const Folder& folder, std::string_view below) {
  const auto note = read_note(folder, join(below, "failed"));
  if (!note) return {};
  const auto code = static_cast<Errc>(note->front() - 'a');
  return {code > Errc::ok && code <= Errc::io ? code : Errc::io, note->substr(1)};
}

// No file is held open: NFS would keep a hidden name for it, and its folder could not be removed.
void touch(const Folder& folder, const char* name) {
  utimensat(Folder(folder).locate(name).folder, name, nullptr, AT_SYMLINK_NOFOLLOW);
}

void rename_in(Folder& folder, const std::string& from, const std::string& to) {
  const int top = folder.locate("").folder;
  folder.check(renameat(top, from.c_str(), top, to.c_str()), "rename", from);
}

// If the target is read-only, another rank may make it so again at any moment. One may also add a name.
void remove_record(Folder& target, const std::string& name) {
  const struct stat before = target.status("").value();
  for (int tries = 0; tries < removal_tries && target.status(name); ++tries) {
    const auto mode = make_writable(target, "");
    target.remove(name);
    if (mode) try_set_mode(target, "", *mode);
  }
  const std::array times{timespec{0, UTIME_OMIT}, before.st_mtim};
  utimensat(target.locate("").folder, ".", times.data(), 0);
}

void discard(Folder& target, const std::string& name) {
  const std::string aside = std::string(record_prefix) + random_token(8);
  rename_in(target, name, aside);
  remove_record(target, aside);
}

bool poll_for(Millis time, const std::function<bool()>& done) {
  const Instant end = after(time);
  for (Millis pause = 1ms; !done(); pause = std::min(pause + pause / 4 + 1ms, longest_pause)) {
    if (Clock::now() >= end) return false;
    std::this_thread::sleep_for(pause);
  }
  return true;
}

}  // namespace cairn::files
