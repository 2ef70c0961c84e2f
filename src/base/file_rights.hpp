// Carries modes, groups and access lists from one file to another, so that nobody gains a right on the way.
// Those that return false leave the cause in errno.
#pragma once

#include <optional>

#include "base/file.hpp"

namespace cairn {

/// The permission bits that let nobody do more with a file that has no access list than the file at `path`
/// lets them, whose st_mode is `mode`. A link at the end is not followed. Empty if the list cannot be read.
std::optional<unsigned> plain_mode(const std::string& path, unsigned mode);

/// Sets a plain mode. The rights of `group` go to that group, or to none.
[[nodiscard]] bool set_rights(const Descriptor& file, unsigned mode, unsigned group);

/// For a file that will replace the one at `path`: gives it that one's mode, group and access list.
/// If it cannot have the group or the list, it loses the rights that depend on them.
[[nodiscard]] bool copy_rights(const std::string& path, const Descriptor& file);

}  // namespace cairn
