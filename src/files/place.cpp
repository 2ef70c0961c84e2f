#include "files/place.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/result.hpp"
#include "files/properties.hpp"

namespace cairn::files {
namespace {

void complete(const Entry& entry, Folder& tree, Folder& originals) {
  if (entry.kind == Kind::file && entry.piece_bytes > 0) set_properties(tree, entry);
  if (entry.kind != Kind::hard_link) return;
  const Place from = originals.locate(entry.target);
  const Place to = tree.locate(entry.path);
  tree.check(linkat(from.folder, from.name.c_str(), to.folder, to.name.c_str(), 0), "create the hard link",
             entry.path);
}

struct Move {
  const Entry* entry;
  /// Flags for unlinkat, if what is in the way is of a kind that a rename does not replace.
  std::optional<int> clear;
};

void check_not_mounted(Folder& target, std::string_view path) {
  if (!target.is_mount_point(path)) return;
  fail(Errc::invalid,
       "{} is a mount point, so a restore cannot move files to or from it; nothing was moved. Restore into "
       "another folder, and copy from there",
       target.show(path));
}

/// The owner can make it so.
void check_writable(Folder& target, std::string_view path, const struct stat& about) {
  const Place place = target.locate(path);
  if (about.st_uid == geteuid() || faccessat(place.folder, place.name.c_str(), W_OK | X_OK, AT_EACCESS) == 0)
    return;
  fail(Errc::invalid,
       "{} is another user's folder, in which a restore cannot replace files; nothing was moved",
       target.show(path));
}

/// Whether the folder's sticky bit keeps this process from moving other users' names.
bool guards_names(Folder& target, std::string_view folder) {
  const auto about = target.status(folder);
  if (!about || (about->st_mode & S_ISVTX) == 0) return false;
  // O_NOATIME takes the same right: to own it, or to act for its owner.
  return !attempt([&] { return target.open(folder, O_RDONLY | O_DIRECTORY | O_NOATIME); }).ok();
}

void check_is_own(Folder& target, std::string_view path) {
  if (const auto about = target.status(path); !about || about->st_uid == geteuid()) return;
  fail(Errc::invalid, "{} is another user's, in a folder with the sticky bit; nothing was moved",
       target.show(path));
}

void check_own_staging(Folder& target, const std::string& name) {
  if (faccessat(target.locate(name).folder, name.c_str(), W_OK | X_OK, AT_EACCESS) == 0 || errno != EACCES)
    return;
  fail(
      Errc::refused,
      "{} is another user's restore, which has not finished; nothing was changed. If it no longer runs, that "
      "user can remove it",
      target.show(name));
}

/// Nothing but a try shows every boundary of a quota.
void check_reachable(Folder& tree, Folder& target, std::string_view folder) {
  const std::string own(staging_prefix);
  const std::string name(probe_name);
  if (const auto taken = target.status(join(folder, name)); taken && taken->st_size > 0) return;
  tree.open(own, O_WRONLY | O_CREAT);
  const int there = target.locate(join(folder, name)).folder;
  if (renameat(tree.locate("").folder, own.c_str(), there, name.c_str()) == 0) {
    unlinkat(there, name.c_str(), 0);
  } else if (errno == EXDEV) {
    fail_out_of_reach(target, folder);
  }
}

/// A file goes by way of the tree, so that none goes once a later restore has removed that.
void clear_away(Folder& tree, Folder& target, std::string_view path, int flags) {
  const std::string own(staging_prefix);
  const int top = tree.locate("").folder;
  const Place place = target.locate(path);
  if (flags == AT_REMOVEDIR)
    return target.check(unlinkat(place.folder, place.name.c_str(), flags), "replace", path);
  target.check(renameat(place.folder, place.name.c_str(), top, own.c_str()), "replace", path);
  unlinkat(top, own.c_str(), 0);
}

}  // namespace

void fail_out_of_reach(const Folder& target, std::string_view path) {
  fail(Errc::invalid,
       "the file system moves nothing to or from {}, as when it has another project's quota; nothing was "
       "moved. Restore into another folder, and copy from there",
       target.show(path));
}

void check_can_move(Folder& target, std::string_view path) {
  if (guards_names(target, parent_of(path))) check_is_own(target, path);
  for (; !path.empty(); path = parent_of(path)) check_not_mounted(target, path);
}

void check_folders(Folder& target, const std::vector<Entry>& entries,
                   const std::function<bool(const std::string&)>& goes) {
  std::set<std::string_view> parents;
  for (const Entry& entry : entries) parents.insert(parent_of(entry.path));
  std::set<std::string_view> merged{""};
  for (const std::string_view path : parents) {
    if (path.empty() || !merged.contains(parent_of(path))) continue;
    const auto there = target.status(path);
    if (!there || !S_ISDIR(there->st_mode)) continue;
    check_not_mounted(target, path);
    check_writable(target, path, *there);
    merged.insert(path);
  }
  for (const std::string_view parent : merged) {
    if (guards_names(target, parent)) {
      for (const std::string& name : target.names_in(parent)) {
        const Entry* entry = find(entries, join(parent, name));
        const auto there = entry != nullptr ? target.status(entry->path) : std::nullopt;
        if (there && (entry->kind != Kind::folder || !S_ISDIR(there->st_mode)))
          check_is_own(target, entry->path);
      }
    }
    for (const std::string& name : target.folders_in(parent)) {
      const std::string path = join(parent, name);
      if (name.starts_with(staging_prefix) && parent.empty()) check_own_staging(target, path);
      const Entry* entry = find(entries, path);
      if (entry == nullptr || entry->kind == Kind::folder) continue;
      const auto child_goes = [&](const std::string& child) { return goes(join(path, child)); };
      if (std::ranges::all_of(target.names_in(path), child_goes)) continue;
      fail(Errc::invalid, "{} is a folder with files in it, where the version has a file or link; remove it",
           target.show(path));
    }
  }
}

void place(const std::vector<Entry>& entries, Folder tree, Folder target,
           const std::function<void()>& before_moving, const std::function<void()>& pulse) {
  Folder originals = tree;
  // The folders that the target has already. Any other moves as a whole.
  std::set<std::string_view> merged{""};
  std::map<std::string_view, unsigned> modes_after;
  std::vector<Move> moves;
  for (const Entry& entry : entries | std::views::drop(1)) {
    pulse();
    complete(entry, tree, originals);
    if (!merged.contains(parent_of(entry.path))) continue;
    const auto there = target.status(entry.path);
    const bool folder_there = there && S_ISDIR(there->st_mode);
    if (there && (!folder_there || entry.kind != Kind::folder)) check_not_mounted(target, entry.path);
    if (folder_there && entry.kind == Kind::folder) {
      merged.insert(entry.path);
      const unsigned mode = narrowed_mode(*there, entry);
      if (mode != there->st_mode)
        target.check(try_set_mode(target, entry.path, mode) ? 0 : -1, "set the mode of", entry.path);
      if (make_writable(target, entry.path)) modes_after[entry.path] = mode;
    } else if (folder_there) {
      moves.push_back({&entry, AT_REMOVEDIR});
    } else {
      if ((entry.was_put() || entry.kind == Kind::file) && there && S_ISREG(there->st_mode))
        take_rights(tree, target, entry);
      moves.push_back({&entry, there && entry.kind == Kind::folder ? std::optional(0) : std::nullopt});
    }
  }

  // A folder has its mode before it moves, since a later restore would keep the one that it finds. Children
  // come first, as that may shut us out.
  const auto children_first = entries | std::views::drop(1) | std::views::reverse;
  for (const Entry& entry : children_first) {
    pulse();
    if (entry.kind == Kind::folder && !merged.contains(entry.path)) set_properties(tree, entry);
  }

  std::set<std::string_view> reached{""};
  for (const Move& move : moves) {
    pulse();
    if (reached.insert(parent_of(move.entry->path)).second)
      check_reachable(tree, target, parent_of(move.entry->path));
  }

  before_moving();
  for (const auto& [entry, clear] : moves) {
    pulse();
    // Moving a folder changes its entry for "..".
    const bool is_folder = entry->kind == Kind::folder;
    const auto mode = is_folder ? make_writable(tree, entry->path) : std::nullopt;
    if (clear) clear_away(tree, target, entry->path, *clear);
    const Place from = tree.locate(entry->path);
    const Place to = target.locate(entry->path);
    target.check(renameat(from.folder, from.name.c_str(), to.folder, to.name.c_str()), "replace",
                 entry->path);
    if (mode) target.check(try_set_mode(target, entry->path, *mode) ? 0 : -1, "set the mode of", entry->path);
    if (is_folder) set_times(target, *entry);
  }

  for (const Entry& entry : children_first) {
    pulse();
    if (!merged.contains(entry.path)) continue;
    set_times(target, entry);
    if (const auto mode = modes_after.find(entry.path); mode != modes_after.end())
      try_set_mode(target, entry.path, mode->second);
  }
}

}  // namespace cairn::files
