#include "posix/names.hpp"

#include <fcntl.h>
#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include "base/result.hpp"
#include "base/text.hpp"
#include "client/tree/tree.hpp"

namespace cairn::posix {
namespace {

namespace fs = std::filesystem;

bool fits(std::string_view pattern, std::string_view text) {
  return ::fnmatch(std::string(pattern).c_str(), std::string(text).c_str(), FNM_PATHNAME | FNM_PERIOD) == 0;
}

/// As many parts from the start of `path` as `model` has, or all if it has fewer.
std::string_view as_deep_as(std::string_view model, std::string_view path) {
  std::size_t end = path.find('/');
  for (auto more = std::ranges::count(model, '/'); more > 0 && end != std::string_view::npos; --more)
    end = path.find('/', end + 1);
  return path.substr(0, end);
}

/// MPI libraries keep their locks and shared pointers beside a file, for as long as it is open. So does
/// NFS with an open file that has been deleted.
bool is_transient(std::string_view name) {
  const std::string leaf = files::name_in_parent(name);
  return ::fnmatch("*.locktest.[0-9]*", leaf.c_str(), 0) == 0 ||
         ::fnmatch("*-[0-9]*-[0-9]*.lock", leaf.c_str(), 0) == 0 || fits(".*.shfp.*", leaf) ||
         fits(".nfs[0-9a-f]*", leaf);
}

std::string without_last_slash(const fs::path& path) {
  std::string text = path.lexically_normal();
  if (text.size() > 1 && text.back() == '/') text.pop_back();
  return text;
}

/// After a link, ".." does not lead back, so the file system is asked about all up to the last one.
fs::path without_steps_back(const fs::path& path, std::error_code& failed) {
  const std::size_t last = path.native().rfind("/../");
  if (last == std::string::npos) return path;
  const fs::path rest = path.native().substr(last + 3);
  return fs::canonical(path.native().substr(0, last + 3), failed) / rest.relative_path();
}

}  // namespace

std::string checked_pattern(std::string_view pattern, std::string_view flag) {
  std::string normal = without_last_slash(pattern);
  if (normal.empty() || normal == "." || normal.starts_with('/') || as_deep_as("", normal) == "..")
    fail(Errc::invalid, "{} must name something inside the working folder, by a relative path, not {}", flag,
         quote(pattern));
  return normal;
}

std::optional<std::string_view> matched_part(std::string_view pattern, std::string_view name) {
  const std::string_view start = as_deep_as(pattern, name);
  return fits(pattern, start) ? std::optional(start) : std::nullopt;
}

Names::Names(const Settings& settings)
    : home_(settings.home), match_(settings.match), also_(settings.also), end_(settings.end_pattern) {
  if (!home_.ends_with('/')) home_ += '/';
  for (const std::string& pattern : match_) last_parts_.push_back(files::name_in_parent(pattern));
  if (!end_.empty()) last_parts_.push_back(files::name_in_parent(end_));
}

std::string Names::path_of(std::string_view name) const { return home_ + std::string(name); }

std::optional<std::string> Names::of_interest(const std::string& path) const {
  if (!path.starts_with(home_)) return std::nullopt;
  std::string name = path.substr(home_.size());
  return matches(name) || is_end(name) ? std::optional(std::move(name)) : std::nullopt;
}

std::optional<std::string> Names::find(int folder, const char* path) const {
  std::error_code failed;
  fs::path whole = path;
  if (whole.is_relative()) {
    whole = (folder == AT_FDCWD ? fs::current_path(failed)
                                : fs::read_symlink(fmt::format("/proc/self/fd/{}", folder), failed)) /
            whole;
    if (failed) return std::nullopt;
  }
  const fs::path normal = without_last_slash(without_steps_back(whole, failed));
  if (failed) return std::nullopt;
  if (auto name = of_interest(normal)) return name;

  // Links may lead into the working folder. Following them asks the file system, so most paths are spared.
  const auto is_promising = [&](const fs::path& part) {
    return std::ranges::any_of(last_parts_,
                               [&](const std::string& last) { return fits(last, part.native()); });
  };
  if (std::none_of(normal.begin(), normal.end(), is_promising)) return std::nullopt;
  const fs::path parent = fs::canonical(normal.parent_path(), failed);
  return failed ? std::nullopt : of_interest(parent / normal.filename());
}

std::optional<std::string_view> Names::top_of(std::string_view name) const {
  std::optional<std::string_view> top;
  for (const std::string& pattern : match_) {
    const auto part = matched_part(pattern, name);
    if (part && (!top || part->size() < top->size())) top = part;
  }
  return top;
}

bool Names::matches(std::string_view name) const {
  return top_of(name) && !is_copied(name) && !is_transient(name);
}

bool Names::is_copied(std::string_view name) const {
  return std::ranges::any_of(also_,
                             [&](const std::string& one) { return matched_part(one, name).has_value(); });
}

bool Names::is_end(std::string_view name) const {
  return !end_.empty() && fits(end_, name) && !is_transient(name);
}

bool Names::may_hold(std::string_view name) const {
  const auto leads_on = [&](const std::string& pattern) {
    return matched_part(as_deep_as(name, pattern), name).has_value();
  };
  return std::ranges::any_of(match_, leads_on) || std::ranges::any_of(also_, leads_on);
}

bool Names::is_spelled_out(std::string_view name) const {
  const auto spells = [&](const std::string& pattern) { return as_deep_as(name, pattern) == name; };
  return std::ranges::any_of(match_, spells) || std::ranges::any_of(also_, spells);
}

}  // namespace cairn::posix
