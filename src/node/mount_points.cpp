#include "node/mount_points.hpp"

#include <mntent.h>

#include <algorithm>
#include <memory>

#include "base/limits.hpp"

namespace cairn::node {

namespace fs = std::filesystem;

bool lies_in(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(path, folder).in2 == folder.end();
}

fs::path mount_point_of(const fs::path& path) {
  std::error_code unknown;
  const fs::path real = weakly_canonical(absolute(path), unknown);
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"), endmntent);
  fs::path deepest;
  mntent entry{};
  std::string line(64 * KiB, '\0');
  while (table && getmntent_r(table.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr) {
    if (lies_in(real, entry.mnt_dir) && lies_in(entry.mnt_dir, deepest)) deepest = entry.mnt_dir;
  }
  return deepest;
}

bool falls_through(const fs::path& was, const fs::path& now) {
  return !now.empty() && now != was && lies_in(was, now);
}

}  // namespace cairn::node
