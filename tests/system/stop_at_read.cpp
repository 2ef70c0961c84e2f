// Preloaded into a program, this stops it with SIGSTOP before its first read of $STOP_AT_FILE that starts
// past the file's first MiB, and before its first look at the name "stop-here". With $STOP_AT_USER it also
// stops as it asks for the user's name, which a command does just before it begins a version.
#include <dlfcn.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string_view>

namespace {

void stop_if_due(int descriptor, off_t offset) {
  static std::atomic<bool> stopped = false;
  struct stat wanted{};
  struct stat about{};
  if (offset >= (1 << 20) && stat(std::getenv("STOP_AT_FILE"), &wanted) == 0 &&
      fstat(descriptor, &about) == 0 && about.st_ino == wanted.st_ino && about.st_dev == wanted.st_dev &&
      !stopped.exchange(true)) {
    raise(SIGSTOP);
  }
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* into, std::size_t size, off_t offset) {
  stop_if_due(descriptor, offset);
  return reinterpret_cast<decltype(pread)*>(dlsym(RTLD_NEXT, "pread"))(descriptor, into, size, offset);
}

extern "C" ssize_t read(int descriptor, void* into, std::size_t size) {
  stop_if_due(descriptor, lseek(descriptor, 0, SEEK_CUR));
  return reinterpret_cast<decltype(read)*>(dlsym(RTLD_NEXT, "read"))(descriptor, into, size);
}

extern "C" int fstatat(int folder, const char* path, struct stat* about, int flags) {
  static std::atomic<bool> stopped = false;
  if (std::string_view(path) == "stop-here" && !stopped.exchange(true)) raise(SIGSTOP);
  return reinterpret_cast<decltype(fstatat)*>(dlsym(RTLD_NEXT, "fstatat"))(folder, path, about, flags);
}

extern "C" int getpwuid_r(uid_t user, passwd* entry, char* texts, std::size_t size, passwd** found) {
  static std::atomic<bool> stopped = false;
  if (std::getenv("STOP_AT_USER") != nullptr && !stopped.exchange(true)) raise(SIGSTOP);
  const auto real = reinterpret_cast<decltype(getpwuid_r)*>(dlsym(RTLD_NEXT, "getpwuid_r"));
  return real(user, entry, texts, size, found);
}
