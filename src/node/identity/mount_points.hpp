// Which mount a path leads to.
#pragma once

#include <filesystem>
#include <string>

namespace cairn::node {

/// Stored: see base/serial.hpp before changing it.
struct Mount {
  std::string point;   ///< Empty if it is not known.
  std::string source;  ///< The folder of its file system that is mounted: "/", unless it is a bind mount.

  auto operator<=>(const Mount&) const = default;
};

bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);
/// The path need not exist.
Mount mount_of(const std::filesystem::path& path);
/// Whether a path that led to the mount `was` now falls through to a file system above that. It may do so
/// behind a bind mount, as that of a container's volume or of a service's state directory.
bool falls_through(const Mount& was, const Mount& now);

/// What a node's folder lacks.
struct AwaitedMount {
  Mount mount;
  bool hidden = false;  ///< It lies beneath the mount that the folder is on now.

  /// Whether the folder still lacks it.
  bool lasts(const std::filesystem::path& folder) const;
  /// What is wrong, and what to do.
  std::string describe(const std::filesystem::path& folder) const;
};

}  // namespace cairn::node
