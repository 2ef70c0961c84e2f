#include "files/patterns.hpp"

#include <fnmatch.h>

#include <algorithm>

#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::files {
namespace {

namespace fs = std::filesystem;

Pattern as_typed(const std::string& typed) {
  const fs::path normal = fs::path(typed).lexically_normal();
  const bool folders_only = !normal.has_filename();
  const fs::path path = folders_only ? normal.parent_path() : normal;
  return {path.relative_path(), typed.starts_with("./") || path.is_absolute(), folders_only};
}

/// As the shell would complete it: the path from here, or from the root, to something in the folder.
std::optional<Pattern> as_path(const std::string& typed, const std::string& folder) {
  const Pattern plain = as_typed(typed);
  const fs::path path = typed.starts_with('/') ? '/' + plain.glob : plain.glob;
  if (!path.has_parent_path()) return std::nullopt;
  std::error_code unresolved;
  const fs::path whole = fs::absolute(path).lexically_normal();
  const fs::path real = fs::weakly_canonical(whole.parent_path(), unresolved) / whole.filename();
  const fs::path within = real.lexically_relative(fs::canonical(folder));
  if (within.empty() || *within.begin() == ".." || within == ".") return std::nullopt;
  return Pattern{within, true, plain.folders_only};
}

/// A * also matches slashes, so **/ needs care only where it stands for no folder at all.
bool glob_matches(const std::string& glob, const std::string& text) {
  std::vector<std::string> forms{glob};
  for (std::size_t at = glob.size(); at-- > 0;) {
    if (glob.compare(at, 3, "**/") != 0 || (at > 0 && glob[at - 1] != '/')) continue;
    for (std::size_t i = forms.size(); i-- > 0;) forms.push_back(std::string(forms[i]).erase(at, 3));
  }
  return glob == text || std::ranges::any_of(forms, [&](const std::string& form) {
           return fnmatch(form.c_str(), text.c_str(), 0) == 0;
         });
}

bool matches(const Pattern& pattern, Folder& folder, const std::string& path) {
  const auto& [glob, from_top, folders_only] = pattern;
  const bool by_name = !from_top && glob_matches(glob, name_in_parent(path));
  // From the top, a lone name with a * in it stays there.
  const bool too_deep = from_top && glob.find('/') == std::string::npos && !parent_of(path).empty();
  if (!by_name && (too_deep || !glob_matches(glob, path))) return false;
  if (!folders_only) return true;
  // It may have gone since it was listed.
  const auto about = folder.status(path);
  return !about || S_ISDIR(about->st_mode) || S_ISLNK(about->st_mode);
}

bool has_wildcard(std::string_view text) {
  for (std::size_t at = 0; at < text.size(); at += text[at] == '\\' ? 2 : 1) {
    if (text[at] == '*' || text[at] == '?' || text[at] == '[') return true;
  }
  return false;
}

}  // namespace

Patterns::Patterns(const std::vector<std::string>& typed, const std::string& folder,
                   std::vector<Pattern> others)
    : patterns_(std::move(others)), typed_as_(patterns_.size()) {
  for (const std::string& text : typed) {
    if (!has_wildcard(text)) unmatched_names_.insert(text);
    if (text.empty()) continue;
    const Pattern plain = as_typed(text);
    const std::optional<Pattern> path = as_path(text, folder);
    const bool from_outside = text.starts_with('/') || plain.glob.starts_with("../");
    patterns_.push_back(path && from_outside ? *path : plain);
    typed_as_.push_back(text);
    const fs::path first = fs::path(folder) / plain.glob.substr(0, plain.glob.find('/'));
    if (std::error_code absent; path && !from_outside && !fs::exists(fs::symlink_status(first, absent)))
      doubts_.emplace_back(text, *path);
  }
}

void Patterns::check_no_doubt(Folder& folder, const std::string& path) const {
  for (const auto& [typed, other] : doubts_) {
    if (!matches(other, folder, path)) continue;
    fail(Errc::invalid,
         "the pattern {} does not match {}, as patterns start within {}; write {} to match it, or else put a "
         "wildcard into the pattern's first name, as in 'ou[t]/'",
         quote(typed), folder.show(path), folder.show(""), quote("./" + other.glob));
  }
}

bool Patterns::match(Folder& folder, const std::string& path) const {
  const bool any =
      std::ranges::any_of(patterns_, [&](const Pattern& one) { return matches(one, folder, path); });
  if (!any) check_no_doubt(folder, path);
  return any;
}

bool Patterns::match_and_note(Folder& folder, const std::string& path) {
  bool any = false;
  for (std::size_t i = 0; i < patterns_.size(); ++i) {
    if (!matches(patterns_[i], folder, path)) continue;
    unmatched_names_.erase(typed_as_[i]);
    any = true;
  }
  if (!any) check_no_doubt(folder, path);
  return any;
}

}  // namespace cairn::files
