#include "node/identity/mount_points.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <ranges>
#include <sstream>

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

/// The kernel gives white space and backslashes as three octal digits.
std::string unescaped(std::string text) {
  for (std::size_t at = 0; (at = text.find('\\', at)) != std::string::npos; ++at)
    text.replace(at, 4, 1, static_cast<char>(std::stoi(text.substr(at + 1, 3), nullptr, 8)));
  return text;
}

/// How many of their last names are the same.
std::ptrdiff_t shared_tail(fs::path one, fs::path other) {
  std::ptrdiff_t names = 0;
  for (; one.has_filename() && one.filename() == other.filename(); ++names) {
    one = one.parent_path();
    other = other.parent_path();
  }
  return names;
}

}  // namespace

bool lies_in(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(path, folder).in2 == folder.end();
}

Mount mount_of(const fs::path& path) {
  std::error_code unknown;
  const fs::path real = weakly_canonical(absolute(path), unknown);
  std::ifstream table("/proc/self/mountinfo");
  Mount deepest;
  for (std::string line; std::getline(table, line);) {
    std::string skipped, source, point;
    std::istringstream(line) >> skipped >> skipped >> skipped >> source >> point;
    point = unescaped(point);
    if (lies_in(real, point) && lies_in(point, deepest.point)) deepest = {point, unescaped(source)};
  }
  return deepest;
}

bool falls_through(const Mount& was, const Mount& now) {
  if (now.point.empty() || was == now) return false;
  if (was.point != now.point) return lies_in(was.point, now.point);
  if (was.source.empty() || was.point == "/") return false;
  // The source now includes the path at which its disk was mounted, or is the mount point itself.
  return shared_tail(was.source, now.source) == shared_tail(was.source, was.source) ||
         shared_tail(now.point, now.source) > shared_tail(was.point, was.source);
}

bool AwaitedMount::lasts(const fs::path& folder) const {
  const Mount now = mount_of(folder);
  return hidden ? falls_through(now, mount) : falls_through(mount, now);
}

std::string AwaitedMount::describe(const fs::path& folder) const {
  if (hidden) {
    return fmt::format(
        "the disk at {} hides a later folder {}, which may have versions; unmount it. To move to that disk, "
        "stop the node, and replace the folder there with a copy of the later one",
        mount_of(folder).point, folder.string());
  }
  return fmt::format(
      "its folder {} has been on a disk at {} that is not there now; mount that disk or a new one. To go on "
      "without one, rename the folder with its contents, and give the node that `folder`",
      folder.string(), mount.point);
}

}  // namespace cairn::node
