// Carries modes, groups and access lists from one file to another, so that nobody gains a right on the way.
// Those that return false leave the cause in errno.
#pragma once

#include <optional>

#include "base/file.hpp"

namespace cairn {

/// The permission bits that let nobody do more with a file that has no access list than the file at `path`
/// lets them, whose st_mode is `mode`. A link at the end is not followed. Empty if the list cannot be read.
std::optional<unsigned> plain_mode(const std::string& path, unsigned mode);

/// The same for a new file in that folder. Under a default list its group's bits are a mask too, and stay.
std::optional<unsigned> mode_within(const std::string& folder, unsigned mode);

/// Sets a plain mode. The rights of `group` go to that group, or to none.
[[nodiscard]] bool set_rights(const Descriptor& file, unsigned mode, unsigned group);

/// For a file that will replace the one at `path`: gives it that one's mode, group and access list.
/// If it cannot have the group or the list, it loses the rights that depend on them.
[[nodiscard]] bool copy_rights(const std::string& path, const Descriptor& file);

/// The same for a `file` that keeps its own mode and group. It gets the list of the one at `path`, or none,
/// in place of its folder's, and that list gives nobody more than it did there.
[[nodiscard]] bool copy_list(const std::string& path, const std::string& file);

}  // namespace cairn
