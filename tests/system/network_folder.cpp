// Preloaded into a program, this has every file system call itself NFS.
#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

extern "C" int fstatfs(int file, struct statfs* system) noexcept {
  const auto result = static_cast<int>(syscall(SYS_fstatfs, file, system));
  system->f_type = NFS_SUPER_MAGIC;
  return result;
}

extern "C" int statfs(const char* path, struct statfs* system) noexcept {
  const auto result = static_cast<int>(syscall(SYS_statfs, path, system));
  system->f_type = NFS_SUPER_MAGIC;
  return result;
}
