// What a folder holds, and whether that has changed since.
#pragma once

#include "client/tree/tree.hpp"
#include "files/changes.hpp"
#include "files/folder.hpp"
#include "files/patterns.hpp"
#include "files/sharing.hpp"

namespace cairn::files {

struct Found {
  Entry entry;
  Stamp stamp;
  std::optional<std::uint64_t> linked_on;  ///< The device, if it has several names.
};

/// All below the folder and the folder itself, in the byte order of their paths, but for what `exclude`
/// matches and what a restore has moved aside. Throws Invalid for what cannot be saved.
std::vector<Found> scan(Folder folder, Patterns& exclude, unsigned threads);

/// The same on all hosts that see the same files, unchanged.
std::string fingerprint(const std::vector<Found>& found);

/// Says which symbolic links lead out of the folder, so that their data is not in the version.
void warn_of_outside_links(const Folder& folder, const std::vector<Entry>& entries, const Warn& warn);

/// The first few, each on a line of its own, for the end of a message.
std::string some_of(const std::vector<std::string>& lines);

/// Throws Aborted.
[[noreturn]] void fail_changed(const Folder& folder, std::string_view path);

}  // namespace cairn::files
