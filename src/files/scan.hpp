// What a folder holds, and whether that has changed since.
#pragma once

#include "client/tree/tree.hpp"
#include "files/changes.hpp"
#include "files/folder.hpp"
#include "files/patterns.hpp"

namespace cairn::files {

struct Found {
  Entry entry;
  Stamp stamp;
  std::optional<std::uint64_t> linked_on;  ///< The device, if it has several names.
  std::size_t names = 0;                   ///< Of a folder: how many names in it were found.
};

/// All below the folder and the folder itself, in the byte order of their paths, but for what `exclude`
/// matches and what a restore has moved aside. Throws Invalid for what cannot be saved.
std::vector<Found> scan(Folder folder, Patterns& exclude, unsigned threads);

/// The same on all hosts that see the same files, unchanged.
std::string fingerprint(const std::vector<Found>& found);

/// The paths of what is in a folder now, but for those that `scan` leaves out.
std::vector<std::string> paths_in(Folder& folder, std::string_view path, const Patterns& exclude);

/// For a message about what is no file, folder or link.
const char* special_kind(unsigned mode);

/// The first few, each on a line of its own, for the end of a message.
std::string some_of(const std::vector<std::string>& lines);

/// Throws Aborted.
[[noreturn]] void fail_changed(const Folder& folder, std::string_view path);

}  // namespace cairn::files
