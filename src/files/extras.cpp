#include "files/extras.hpp"

#include <algorithm>
#include <cstdio>

#include "base/result.hpp"
#include "files/place.hpp"
#include "files/properties.hpp"
#include "files/scan.hpp"

namespace cairn::files {
namespace {

bool is_no_data(std::string_view path) {
  return path.starts_with(staging_prefix) || path.starts_with(record_prefix) ||
         path.starts_with(extra_prefix) || path == "lost+found";
}

std::string listed(const Folder& target, const std::vector<std::string>& paths) {
  std::vector<std::string> lines;
  lines.reserve(paths.size());
  for (const std::string& path : paths) lines.push_back(target.show(path));
  return some_of(lines);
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

void move_extras(Folder& target, const std::vector<std::string>& paths, const Warn& warn) {
  if (paths.empty()) return;
  for (const std::string& path : paths) check_can_move(target, path);
  std::string name;
  for (unsigned number = 1; name.empty() || !target.make_folder(name); ++number)
    name = fmt::format("{}{}", extra_prefix, number);
  Folder aside = target.below(name);
  for (const std::string& path : paths) {
    for (std::size_t slash = 0; (slash = path.find('/', slash + 1)) != std::string::npos;)
      aside.make_folder(path.substr(0, slash));
    // Moving a folder changes its entry for "..".
    const auto there = target.status(path);
    const auto mode = there && S_ISDIR(there->st_mode) ? make_writable(target, path) : std::nullopt;
    const auto parent_mode = make_writable(target, parent_of(path));
    const Place from = target.locate(path);
    const Place to = aside.locate(path);
    target.check(renameat(from.folder, from.name.c_str(), to.folder, to.name.c_str()), "move", path);
    if (mode) try_set_mode(aside, path, *mode);
    if (parent_mode) try_set_mode(target, parent_of(path), *parent_mode);
  }
  warn(fmt::format("moved what the version lacks into {}:{}", target.show(name), listed(target, paths)));
}

}  // namespace cairn::files
