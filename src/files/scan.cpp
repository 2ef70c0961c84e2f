#include "files/scan.hpp"

#include <unistd.h>

#include <climits>
#include <deque>
#include <ranges>

#include "base/serial.hpp"
#include "base/text.hpp"
#include "client/tree/digest.hpp"
#include "files/properties.hpp"
#include "files/workers.hpp"

namespace cairn::files {
namespace {

std::string read_link(Folder& folder, const std::string& path) {
  const Place place = folder.locate(path);
  char text[PATH_MAX];
  const ssize_t size = readlinkat(place.folder, place.name.c_str(), text, sizeof text);
  folder.check(size, "read the link", path);
  return {text, static_cast<std::size_t>(size)};
}

/// Fills in all but the path.
void examine(Folder& folder, Found& found) {
  Entry& entry = found.entry;
  const auto about = folder.status(entry.path);
  if (!about) fail_changed(folder, entry.path);
  const mode_t mode = about->st_mode;
  if (entry.path.starts_with(staging_prefix)) {
    fail(Errc::invalid,
         "{} shows that a restore into this folder did not finish; restore again, or remove it",
         folder.show(entry.path));
  }
  if (S_ISREG(mode)) {
    entry.size = about->st_size;
  } else if (S_ISDIR(mode)) {
    entry.kind = Kind::folder;
  } else if (S_ISLNK(mode)) {
    entry.kind = Kind::symbolic_link;
    entry.target = read_link(folder, entry.path);
  } else {
    const char* other = S_ISSOCK(mode) ? "socket" : "device";
    fail(Errc::invalid, "{} is a {}, which cannot be saved; leave it out with --exclude",
         folder.show(entry.path), S_ISFIFO(mode) ? "named pipe" : other);
  }
  entry.properties = {mode_to_save(folder, entry.path, mode), time_of(about->st_mtim),
                      time_of(about->st_atim), about->st_uid, about->st_gid};
  found.stamp = stamp_of(*about);
  if (!S_ISDIR(mode) && about->st_nlink > 1) found.linked_on = about->st_dev;
}

/// Entries are large, so each is moved just once.
std::vector<Found> sorted(std::deque<Found> all) {
  std::vector<std::pair<std::string_view, Found*>> order;
  order.reserve(all.size());
  for (Found& found : all) order.emplace_back(found.entry.path, &found);
  std::ranges::sort(order);
  std::vector<Found> result;
  result.reserve(all.size());
  for (const auto& [path, found] : order) result.push_back(std::move(*found));
  return result;
}

/// The first name of a file stands for it, and the others become links to that.
void find_hard_links(std::vector<Found>& all) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> first_names;
  for (Found& found : all) {
    if (!found.linked_on) continue;
    const auto [first, added] =
        first_names.try_emplace({*found.linked_on, found.stamp.inode}, found.entry.path);
    if (!added) found.entry = {.path = found.entry.path, .kind = Kind::hard_link, .target = first->second};
  }
}

}  // namespace

std::vector<Found> scan(Folder folder, Patterns& exclude, unsigned threads) {
  Workers workers(folder, threads);
  std::deque<Found> all(1);
  examine(folder, all[0]);
  // A level at a time. A folder is stamped before it is listed, so no change in between goes unseen.
  for (std::vector<std::size_t> level{0}; !level.empty();) {
    std::vector<std::vector<std::string>> names(level.size());
    workers.for_each(level.size(), 1,
                     [&](std::size_t i, Folder& own) { names[i] = own.names_in(all[level[i]].entry.path); });
    const std::size_t first = all.size();
    for (std::size_t i = 0; i < level.size(); ++i) {
      for (const std::string& name : names[i]) {
        std::string path = join(all[level[i]].entry.path, name);
        if (!path.starts_with(extra_prefix) && !exclude.match(folder, path))
          all.push_back({{std::move(path)}});
      }
    }
    workers.for_each(all.size() - first, 64,
                     [&](std::size_t i, Folder& own) { examine(own, all[first + i]); });
    level.clear();
    for (std::size_t i = first; i < all.size(); ++i) {
      if (all[i].entry.kind == Kind::folder) level.push_back(i);
    }
  }
  std::vector<Found> result = sorted(std::move(all));
  find_hard_links(result);
  return result;
}

std::string fingerprint(const std::vector<Found>& all) {
  Digest digest;
  std::string record;
  for (const Found& found : all) {
    record.clear();
    serial::put(record, found.entry.path);
    serial::put(record, found.entry.kind);
    serial::put(record, found.stamp);
    digest.add(bytes_of(record));
  }
  return digest.value();
}

void warn_of_outside_links(const Folder& folder, const std::vector<Entry>& entries, const Warn& warn) {
  namespace fs = std::filesystem;
  const fs::path top = fs::canonical(folder.path());
  std::vector<std::string> links;
  for (const Entry& entry : entries) {
    if (entry.kind != Kind::symbolic_link) continue;
    std::error_code unresolved;
    const fs::path written = top / parent_of(entry.path) / entry.target;
    const fs::path resolved = fs::weakly_canonical(written, unresolved);
    if (*(unresolved ? written.lexically_normal() : resolved).lexically_relative(top).begin() == "..")
      links.push_back(fmt::format("{} -> {}", folder.show(entry.path), quote(entry.target)));
  }
  if (links.empty()) return;
  warn("the version has these links, but not the data that they lead to outside the folder:" +
       some_of(links));
}

std::string some_of(const std::vector<std::string>& lines) {
  constexpr std::size_t most = 10;
  std::string text;
  for (const std::string& line : lines | std::views::take(most)) text += "\n  " + line;
  return lines.size() > most ? fmt::format("{}\n  and {} more", text, lines.size() - most) : text;
}

void fail_changed(const Folder& folder, std::string_view path) {
  fail(Errc::aborted, "{} changed while it was being saved; save when nothing writes to it, or --exclude it",
       folder.show(path));
}

}  // namespace cairn::files
