#include "files/extras.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "base/result.hpp"
#include "files/own_names.hpp"
#include "files/place.hpp"
#include "files/properties.hpp"
#include "files/scan.hpp"

namespace cairn::files {
namespace {

bool is_no_data(std::string_view path) {
  return path.starts_with(staging_prefix) || is_record_name(path) || is_extra_name(path) ||
         path == "lost+found" || name_in_parent(path) == probe_name;
}

std::string listed(const Folder& target, const std::vector<std::string>& paths) {
  std::vector<std::string> lines;
  lines.reserve(paths.size());
  for (const std::string& path : paths) lines.push_back(target.show(path));
  return some_of(lines);
}

/// Moves a name, also a read-only one, to the place `to`, which is `new_path` in `into`. Returns 0 or an
/// errno.
int move(Folder& folder, const std::string& path, const Place& to, Folder& into,
         const std::string& new_path) {
  // Moving a folder changes its entry for "..".
  const auto there = folder.status(path);
  const auto mode = there && S_ISDIR(there->st_mode) ? make_writable(folder, path) : std::nullopt;
  const auto parent_mode = make_writable(folder, parent_of(path));
  const Place from = folder.locate(path);
  const int error = renameat(from.folder, from.name.c_str(), to.folder, to.name.c_str()) == 0 ? 0 : errno;
  if (mode) try_set_mode(error == 0 ? into : folder, error == 0 ? new_path : path, *mode);
  if (parent_mode) try_set_mode(folder, parent_of(path), *parent_mode);
  return error;
}

}  // namespace

std::vector<std::string> find_extras(Folder& target, const std::vector<Entry>& entries,
                                     const Patterns& kept) {
  std::set<std::string> lacking;
  std::set<std::string, std::less<>> staying{
      ""};  // The folders that have a name of the version's, or lie above anything that is kept.
  for (std::vector<std::string> folders{""}; !folders.empty();) {
    const std::string folder = std::move(folders.back());
    folders.pop_back();
    const std::vector<std::string> subfolders = target.folders_in(folder);
    const std::set<std::string_view> is_folder(subfolders.begin(), subfolders.end());
    for (const std::string& name : target.names_in(folder)) {
      std::string path = join(folder, name);
      const Entry* entry = find(entries, path);
      if (entry == nullptr && (is_no_data(path) || kept.match(target, path))) {
        for (std::string_view above = folder; staying.emplace(above).second;) above = parent_of(above);
        continue;
      }
      if (entry == nullptr) lacking.insert(path);
      if (!is_folder.contains(name) || (entry == nullptr && kept.all().empty())) continue;
      if (entry != nullptr) staying.insert(path);
      folders.push_back(std::move(path));
    }
  }
  std::vector<std::string> extras;
  std::ranges::copy_if(lacking, std::back_inserter(extras), [&](const std::string& path) {
    return !staying.contains(path) && staying.contains(parent_of(path));
  });
  return extras;
}

void refuse_extras(const Folder& target, const std::vector<std::string>& paths, VersionId version) {
  fail(Errc::refused,
       "{} has files that version {} lacks, and a program could resume from them:{}\n"
       "give --extra move to set them aside, or --keep PATTERN or --extra keep to leave them",
       target.show(""), version, listed(target, paths));
}

void move_extras(Folder& target, const Place& way, const std::vector<std::string>& paths, const Warn& warn) {
  if (paths.empty()) return;
  for (const std::string& path : paths) check_can_move(target, path);
  std::string name;
  for (unsigned number = 1; name.empty() || !target.make_folder(name); ++number)
    name = fmt::format("{}{}", extra_prefix, number);
  Folder aside = target.below(name);
  for (auto path = paths.begin(); path != paths.end(); ++path) {
    for (std::size_t slash = 0; (slash = path->find('/', slash + 1)) != std::string::npos;)
      aside.make_folder(path->substr(0, slash));
    // A path that is too long for one call takes two.
    const std::string first = path->size() < PATH_MAX / 2 ? *path : std::string(staging_prefix);
    const int error = move(target, *path, {way.folder, join(join(way.name, name), first)}, aside, first);
    if (error == EXDEV) {
      for (const std::string& moved : std::span(paths.begin(), path)) {
        const auto parent_mode = make_writable(target, parent_of(moved));
        Folder back = target;
        errno = move(aside, moved, back.locate(moved), target, moved);
        target.check(-errno, "move back", moved);
        if (parent_mode) try_set_mode(target, parent_of(moved), *parent_mode);
      }
    }
    if (error != 0) unlinkat(target.locate("").folder, name.c_str(), AT_REMOVEDIR);
    if (error == EXDEV) fail_out_of_reach(target, *path);
    errno =
        error != 0 || first == *path ? error : move(aside, first, Folder(aside).locate(*path), aside, *path);
    target.check(-errno, "move", *path);
  }
  warn(fmt::format("moved what the version lacks into {}:{}", target.show(name), listed(target, paths)));
}

}  // namespace cairn::files
