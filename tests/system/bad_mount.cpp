// Preloaded into a program, this breaks its mount of the archive $BAD_MOUNT. While $BAD_MOUNT.hung exists, no
// call to open the archive or a path in it returns. While $BAD_MOUNT.unreadable exists, reads of packs fail.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr int current_folder = -100;

std::string mount() { return std::getenv("BAD_MOUNT"); }
bool is_set(const char* fault) { return access((mount() + fault).c_str(), F_OK) == 0; }

}  // namespace

extern "C" int openat(int folder, const char* path, int flags, unsigned mode) {
  while (std::string_view(path).starts_with(mount()) && is_set(".hung")) usleep(20'000);
  return reinterpret_cast<int (*)(int, const char*, int, ...)>(dlsym(RTLD_NEXT, "openat"))(folder, path,
                                                                                           flags, mode);
}

extern "C" int open(const char* path, int flags, unsigned mode) {
  return openat(current_folder, path, flags, mode);
}

extern "C" ssize_t pread(int descriptor, void* bytes, std::size_t size, off_t offset) {
  std::error_code closed;
  const auto file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed);
  if (!file.native().starts_with(mount() + "/data/") || !is_set(".unreadable"))
    return reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"))(descriptor, bytes, size, offset);
  errno = EIO;
  return -1;
}
