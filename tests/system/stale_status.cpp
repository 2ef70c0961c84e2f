// Preloaded into a program, this stands in for the attributes that an NFS client remembers: by its name, a
// file has an old time until the server has been asked. An open one has its true time.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <set>

namespace {

std::mutex mutex;
std::set<ino_t> asked;

}  // namespace

extern "C" int statx(int folder, const char* path, int flags, unsigned mask, struct statx* about) {
  const auto result = static_cast<int>(syscall(SYS_statx, folder, path, flags, mask, about));
  const std::lock_guard lock(mutex);
  if (result == 0 && (flags & AT_STATX_FORCE_SYNC) != 0) asked.insert(about->stx_ino);
  return result;
}

extern "C" int fstatat(int folder, const char* path, struct stat* about, int flags) {
  const auto result = static_cast<int>(syscall(SYS_newfstatat, folder, path, about, flags));
  const std::lock_guard lock(mutex);
  if (result == 0 && S_ISREG(about->st_mode) && !asked.contains(about->st_ino)) about->st_mtim = {};
  return result;
}
