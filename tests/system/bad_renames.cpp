// Preloaded into a program, this stops it with SIGSTOP before it first renames or removes a file called
// $STOP_AT_NAME, creates a folder whose path has $STOP_AT_FOLDER in it, or asks for its rights to the name
// $STOP_AT_ACCESS. A rename to or from the folder $OTHER_QUOTA, or of that folder, fails with EXDEV.
// It also stops after it has first read a link called $STOP_AFTER_LINK.
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

void stop_once() {
  static std::atomic<bool> stopped = false;
  if (!stopped.exchange(true)) raise(SIGSTOP);
}

void stop_if_due(std::string_view name, const char* variable = "STOP_AT_NAME") {
  if (const char* wanted = std::getenv(variable); wanted != nullptr && name == wanted) stop_once();
}

std::string whole_path(int folder, const char* name) {
  std::array<char, PATH_MAX> path{};
  if (readlink(("/proc/self/fd/" + std::to_string(folder)).c_str(), path.data(), path.size() - 1) < 0)
    return "";
  return std::string(path.data()) + '/' + name;
}

bool under_quota(int folder, const char* name) {
  const char* quota = std::getenv("OTHER_QUOTA");
  return quota != nullptr && whole_path(folder, name).starts_with(quota);
}

}  // namespace

extern "C" int renameat(int from, const char* name, int to, const char* new_name) {
  stop_if_due(name);
  if (under_quota(from, name) != under_quota(to, new_name)) {
    errno = EXDEV;
    return -1;
  }
  return reinterpret_cast<decltype(renameat)*>(dlsym(RTLD_NEXT, "renameat"))(from, name, to, new_name);
}

extern "C" int unlinkat(int folder, const char* name, int flags) {
  stop_if_due(name);
  return reinterpret_cast<decltype(unlinkat)*>(dlsym(RTLD_NEXT, "unlinkat"))(folder, name, flags);
}

extern "C" int mkdirat(int folder, const char* name, mode_t mode) {
  const char* wanted = std::getenv("STOP_AT_FOLDER");
  if (wanted != nullptr && whole_path(folder, name).find(wanted) != std::string::npos) stop_once();
  return reinterpret_cast<decltype(mkdirat)*>(dlsym(RTLD_NEXT, "mkdirat"))(folder, name, mode);
}

extern "C" int faccessat(int folder, const char* name, int mode, int flags) {
  stop_if_due(name, "STOP_AT_ACCESS");
  return reinterpret_cast<decltype(faccessat)*>(dlsym(RTLD_NEXT, "faccessat"))(folder, name, mode, flags);
}

extern "C" ssize_t readlinkat(int folder, const char* name, char* text, std::size_t size) {
  const ssize_t got =
      reinterpret_cast<decltype(readlinkat)*>(dlsym(RTLD_NEXT, "readlinkat"))(folder, name, text, size);
  if (got > 0) stop_if_due(name, "STOP_AFTER_LINK");
  return got;
}
