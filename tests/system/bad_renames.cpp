// Preloaded into a program, this stops it with SIGSTOP before it first renames or removes a file called
// $STOP_AT_NAME. A rename to or from the folder $OTHER_QUOTA, or of that folder, fails with EXDEV.
#include <dlfcn.h>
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

void stop_if_due(std::string_view name) {
  static std::atomic<bool> stopped = false;
  const char* wanted = std::getenv("STOP_AT_NAME");
  if (wanted != nullptr && name == wanted && !stopped.exchange(true)) raise(SIGSTOP);
}

bool under_quota(int folder, const char* name) {
  const char* quota = std::getenv("OTHER_QUOTA");
  std::array<char, PATH_MAX> path{};
  return quota != nullptr &&
         readlink(("/proc/self/fd/" + std::to_string(folder)).c_str(), path.data(), path.size() - 1) > 0 &&
         (std::string(path.data()) + '/' + name).starts_with(quota);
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
