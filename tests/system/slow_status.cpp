// Preloaded into a program, this slows down looking at names that start with "slow", after $FAST_LOOKS of
// them.
#include <dlfcn.h>
#include <sys/stat.h>

#include <atomic>
#include <string>
#include <thread>

extern "C" int fstatat(int folder, const char* path, struct stat* about, int flags) {
  static std::atomic<long> fast_looks = std::stol(std::getenv("FAST_LOOKS"));
  if (std::string_view(path).starts_with("slow") && fast_looks-- <= 0)
    std::this_thread::sleep_for(std::chrono::milliseconds(150));
  return reinterpret_cast<decltype(fstatat)*>(dlsym(RTLD_NEXT, "fstatat"))(folder, path, about, flags);
}
