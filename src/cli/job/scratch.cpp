#include "cli/job/scratch.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "client/launch/self.hpp"

namespace cairn::cli::job {
namespace {

namespace fs = std::filesystem;

/// Empty if it is locked, gone, or not this user's own folder.
Descriptor lock(const fs::path& path) {
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat about{};
  const bool held = folder && flock(folder.get(), LOCK_EX | LOCK_NB) == 0 &&
                    fstat(folder.get(), &about) == 0 && about.st_uid == geteuid() && about.st_nlink > 0;
  return held ? std::move(folder) : Descriptor();
}

}  // namespace

Scratch::Scratch(const fs::path& parent) {
  // The host is in the name, since a shared file system may keep each host's locks to itself.
  const std::string start = fmt::format("cairn-job.{}.{}@", geteuid(), client::own_host());
  create_private_folder(parent);
  std::error_code ignored;
  for (const fs::path& entry : fs::directory_iterator(parent, ignored)) {
    if (!entry.filename().string().starts_with(start)) continue;
    if (const Descriptor dead = lock(entry)) fs::remove_all(entry, ignored);
  }
  // Another job that starts now may take it for a dead one before it is locked.
  for (int tries = 0; !lock_; ++tries) {
    if (tries == 10) fail_errno("cannot lock a folder in " + parent.string());
    if (tries > 0) fs::remove(path_, ignored);
    path_ = parent / (start + random_token(8));
    if (mkdir(path_.c_str(), 0700) != 0) fail_errno("cannot make a folder in " + parent.string());
    lock_ = lock(path_);
  }
}

Scratch::~Scratch() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

std::uint64_t Scratch::free_bytes() const { return fs::space(path_).available; }

bool Scratch::in_memory() const {
  struct statfs about{};
  return fstatfs(lock_.get(), &about) == 0 && about.f_type == TMPFS_MAGIC;
}

std::uint64_t memory_bytes() {
  auto least = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    const std::string root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (fs::path group = line.substr(line.find(":/") + 1);; group = group.parent_path()) {
      std::ifstream file(root + (group / (unified ? "memory.max" : "memory.limit_in_bytes")).string());
      if (std::uint64_t limit = 0; file >> limit) least = std::min(least, limit);
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

}  // namespace cairn::cli::job
