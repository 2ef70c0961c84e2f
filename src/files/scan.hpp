// What a folder holds, and whether that has changed since.
#pragma once

#include "files/folder.hpp"
#include "files/tree.hpp"

namespace cairn::files {

/// Any change to a file, or to the names in a folder, changes this.
struct Stamp {
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  Time modified;
  Time changed;
  bool operator==(const Stamp&) const = default;
};

Stamp stamp_of(const struct stat& about);

struct Found {
  Entry entry;
  Stamp stamp;
  std::optional<std::uint64_t> linked_on;  ///< The device, if it has several names.
};

/// All below the folder and the folder itself, in the byte order of their paths, but for what matches a
/// shell pattern in `exclude` by its name or its path. Throws Invalid for what cannot be saved.
std::vector<Found> scan(Folder folder, const std::vector<std::string>& exclude, unsigned threads);

/// The same on all hosts that see the same files, unchanged.
std::string fingerprint(const std::vector<Found>& found);

/// Throws Aborted.
[[noreturn]] void fail_changed(const Folder& folder, std::string_view path);

}  // namespace cairn::files
