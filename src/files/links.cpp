#include "files/links.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"

namespace cairn::files {
namespace {

namespace fs = std::filesystem;

bool climbs_out(const fs::path& path) {
  return path.is_absolute() || *path.lexically_normal().begin() == "..";
}

/// Where a path leads, as seen from `top`.
fs::path resolved(const fs::path& top, const fs::path& path) {
  std::error_code unresolved;
  const fs::path real = fs::weakly_canonical(top / path, unresolved);
  return (unresolved ? (top / path).lexically_normal() : real).lexically_relative(top);
}

/// A ".." after a link to a folder may leave the tree, though the text seems not to.
bool passes_outside(const fs::path& top, fs::path path) {
  if (climbs_out(path)) return true;
  for (; !path.empty(); path = path.parent_path()) {
    if (path.filename() == ".." && climbs_out(resolved(top, path))) return true;
  }
  return false;
}

/// A link to nothing, or to a device such as /dev/null, has no data behind it.
bool may_lead_to_data(Folder& folder, const std::string& path) {
  const Place place = folder.locate(path);
  struct stat about{};
  if (fstatat(place.folder, place.name.c_str(), &about, 0) != 0)
    return errno != ENOENT && errno != ENOTDIR && errno != ELOOP;
  return S_ISREG(about.st_mode) || S_ISDIR(about.st_mode);
}

}  // namespace

LinkSurvey survey_links(Folder& folder, const std::vector<Entry>& entries, const Patterns& kept) {
  const fs::path top = fs::canonical(folder.path());
  LinkSurvey survey;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& link = entries[i];
    if (link.kind != Kind::symbolic_link || kept.match(folder, link.path)) continue;
    const fs::path parent = parent_of(link.path);
    const fs::path written = parent / link.target;
    const fs::path end = resolved(top, written);
    if (climbs_out(end)) {
      if (may_lead_to_data(folder, link.path))
        survey.outside.push_back(fmt::format("{} -> {}", folder.show(link.path), quote(link.target)));
    } else if (passes_outside(top, written)) {
      // The links within the folder that it passes through or leads to stay part of it.
      fs::path way_in = written.parent_path();
      fs::path rest = written.filename();
      for (; way_in.has_filename() && way_in.filename() != ".." &&
             !climbs_out(resolved(top, way_in.parent_path())) && std::ranges::count(rest, "..") == 0;
           way_in = way_in.parent_path())
        rest = way_in.filename() / rest;
      const fs::path next = (resolved(top, way_in) / rest).lexically_normal();
      survey.relative[i] = (climbs_out(next) ? end : next).lexically_relative(parent);
    }
  }
  return survey;
}

}  // namespace cairn::files
