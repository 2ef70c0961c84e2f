#include "files/scan.hpp"

#include <fcntl.h>

#include <deque>
#include <ranges>

#include "base/serial.hpp"
#include "base/text.hpp"
#include "client/tree/digest.hpp"
#include "files/own_names.hpp"
#include "files/properties.hpp"
#include "files/workers.hpp"

namespace cairn::files {
namespace {

bool left_by_restore(std::string_view path) {
  return is_extra_name(path) || is_record_name(name_in_parent(path));
}

/// Fills in all but the path.
void examine(Folder& folder, Found& found, bool may_be_stale) {
  Entry& entry = found.entry;
  // Otherwise what another host wrote before the save would first show at the opening, as a change.
  if (may_be_stale) folder.refresh(entry.path);
  const auto about = folder.status(entry.path);
  if (!about) fail_changed(folder, entry.path);
  const mode_t mode = about->st_mode;
  if (S_ISREG(mode)) {
    entry.size = about->st_size;
  } else if (S_ISDIR(mode)) {
    entry.kind = Kind::folder;
  } else if (S_ISLNK(mode)) {
    entry.kind = Kind::symbolic_link;
    entry.target = folder.read_link(entry.path);
  } else {
    fail(Errc::invalid, "{} is a {}, which cannot be saved; leave it out with --exclude",
         folder.show(entry.path), S_ISFIFO(mode) ? "named pipe" : special_kind(mode));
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
    // Such a link's text may be rewritten, and then differs with the folder that each name is in.
    const std::string& text = found.entry.target;
    if (text.starts_with('/') || text.find("..") != std::string::npos) continue;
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
  const bool may_be_stale = !may_vouch(folder.open("", O_PATH));
  examine(folder, all[0], may_be_stale);
  // A level at a time. A folder is stamped before it is listed, so no change in between goes unseen.
  for (std::vector<std::size_t> level{0}; !level.empty();) {
    std::vector<std::vector<std::string>> names(level.size());
    workers.for_each(level.size(), 1,
                     [&](std::size_t i, Folder& own) { names[i] = own.names_in(all[level[i]].entry.path); });
    const std::size_t first = all.size();
    for (std::size_t i = 0; i < level.size(); ++i) {
      for (const std::string& name : names[i]) {
        std::string path = join(all[level[i]].entry.path, name);
        if (name.starts_with(staging_prefix)) {
          fail(Errc::invalid,
               "{} shows that a restore into this folder did not finish; restore again, or remove it",
               folder.show(path));
        }
        if (exclude.match_and_note(folder, path) || left_by_restore(path)) continue;
        all.push_back({{std::move(path)}});
        ++all[level[i]].names;
      }
    }
    workers.for_each(all.size() - first, 64,
                     [&](std::size_t i, Folder& own) { examine(own, all[first + i], may_be_stale); });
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
    serial::put(record, found.entry.target);
    serial::put(record, without_folder_times(found.stamp));
    digest.add(bytes_of(record));
  }
  return digest.value();
}

std::vector<std::string> paths_in(Folder& folder, std::string_view path, const Patterns& exclude) {
  std::vector<std::string> paths;
  for (const std::string& name : folder.names_in(path)) {
    std::string child = join(path, name);
    if (name.starts_with(staging_prefix) || (!exclude.match(folder, child) && !left_by_restore(child)))
      paths.push_back(std::move(child));
  }
  return paths;
}

const char* special_kind(unsigned mode) {
  if (S_ISFIFO(mode)) return "pipe";
  return S_ISSOCK(mode) ? "socket" : "device";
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
