#include "files/open_files.hpp"

#include <boost/algorithm/string/replace.hpp>

#include <algorithm>
#include <cctype>
#include <fstream>
#include <map>

#include "base/result.hpp"

namespace cairn::files {
namespace {

namespace fs = std::filesystem;

/// Empty if the folder is closed to us, or has gone.
std::vector<fs::path> paths_below(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator next(folder, error); !error && next != end(next); next.increment(error))
    paths.push_back(next->path());
  return paths;
}

struct Opening {
  std::string process;
  fs::path way;  ///< It may lead to the file.
};
using Openings = std::multimap<std::string, Opening, std::less<>>;

void add_descriptors(const fs::path& process, Openings& openings) {
  for (const fs::path& link : paths_below(process / "fd")) {
    std::error_code error;
    const fs::path file = fs::read_symlink(link, error);
    // A link has the mode in which its file was opened.
    if (struct stat about{};
        file.is_absolute() && lstat(link.c_str(), &about) == 0 && (about.st_mode & S_IWUSR) != 0)
      openings.emplace(file.filename(), Opening{process.filename(), link});
  }
}

void add_mappings(const fs::path& process, Openings& openings) {
  std::ifstream maps(process / "maps");
  for (std::string range, mode, rest; std::getline(maps >> range >> mode, rest);) {
    const std::size_t slash = rest.find('/');
    if (slash == rest.npos || mode.find('w') == mode.npos || !mode.ends_with('s')) continue;
    const fs::path file = boost::replace_all_copy(rest.substr(slash), "\\012", "\n");
    // The process may have mounts of its own.
    for (const fs::path& way : {file, process / "root" / file.relative_path()})
      openings.emplace(file.filename(), Opening{process.filename(), way});
  }
}

/// What is open or mapped for writing, by the last name of each file. The files themselves are not looked at,
/// as some may be on a file system that hangs.
Openings open_for_writing() {
  Openings openings;
  for (const fs::path& process : paths_below("/proc")) {
    if (std::isdigit(static_cast<unsigned char>(process.filename().native().front())) == 0) continue;
    add_descriptors(process, openings);
    add_mappings(process, openings);
  }
  return openings;
}

}  // namespace

void check_none_is_open(Folder& target, const std::vector<Entry>& entries) {
  if (std::ranges::none_of(target.names_in(""), [&](auto& name) { return find(entries, name) != nullptr; }))
    return;
  const auto links = open_for_writing();
  for (const Entry& entry : entries) {
    for (auto [link, last] = links.equal_range(name_in_parent(entry.path)); link != last; ++link) {
      auto looked = attempt([&] { return target.status(entry.path); });  // Its folder may be missing.
      const auto there = looked.ok() ? looked.value() : std::nullopt;
      struct stat open{};
      if (!there || !S_ISREG(there->st_mode) || stat(link->second.way.c_str(), &open) != 0 ||
          open.st_dev != there->st_dev || open.st_ino != there->st_ino)
        continue;
      fail(Errc::refused,
           "process {} has {} open for writing, and would lose all further output if the version's file "
           "replaced it; nothing was changed. Close it, or move it out of the folder. If it is a job's "
           "output, leave it out of saves with --exclude",
           link->second.process, target.show(entry.path));
    }
  }
}

}  // namespace cairn::files
