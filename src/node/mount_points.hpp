// Which mount a path leads to.
#pragma once

#include <filesystem>

namespace cairn::node {

bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);
/// Empty if it is not known. The path need not exist.
std::filesystem::path mount_point_of(const std::filesystem::path& path);
/// Whether a path that led to the mount at `was` now falls through to a file system above that.
bool falls_through(const std::filesystem::path& was, const std::filesystem::path& now);

}  // namespace cairn::node
