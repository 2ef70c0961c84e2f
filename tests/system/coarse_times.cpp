// Preloaded into a program, this rounds the times of files down to a multiple of $COARSE_TIMES_SECONDS, as
// Lustre does to 1 and FAT to 2.
#include <dlfcn.h>
#include <sys/stat.h>

#include <cstdlib>
#include <string>

namespace {

int rounded(int result, struct stat* about) {
  static const long seconds = std::stol(std::getenv("COARSE_TIMES_SECONDS"));
  if (result != 0) return result;
  for (timespec* time : {&about->st_atim, &about->st_mtim, &about->st_ctim})
    *time = {time->tv_sec - time->tv_sec % seconds, 0};
  return 0;
}

}  // namespace

extern "C" int stat(const char* path, struct stat* about) {
  using Stat = int(const char*, struct stat*);
  return rounded(reinterpret_cast<Stat*>(dlsym(RTLD_NEXT, "stat"))(path, about), about);
}

extern "C" int fstat(int descriptor, struct stat* about) {
  return rounded(reinterpret_cast<decltype(fstat)*>(dlsym(RTLD_NEXT, "fstat"))(descriptor, about), about);
}

extern "C" int fstatat(int folder, const char* path, struct stat* about, int flags) {
  const auto next = reinterpret_cast<decltype(fstatat)*>(dlsym(RTLD_NEXT, "fstatat"));
  return rounded(next(folder, path, about, flags), about);
}
