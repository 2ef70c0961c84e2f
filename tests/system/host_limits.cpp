// Preloaded into a program, this lets it start only $MOST_THREADS threads, if that is set. A file whose name
// ends in .quota is over its quota, which shows only when it is closed, as on NFS.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*),
                              void* argument) noexcept {
  static const auto real = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  static std::atomic<int> started = 0;
  const char* most = std::getenv("MOST_THREADS");
  return most != nullptr && ++started > std::stoi(most) ? EAGAIN : real(thread, attributes, work, argument);
}

extern "C" int close(int descriptor) {
  static const auto real = reinterpret_cast<decltype(&close)>(dlsym(RTLD_NEXT, "close"));
  std::error_code no_file;
  const auto file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), no_file);
  const int result = real(descriptor);
  if (file.extension() != ".quota") return result;
  errno = EDQUOT;
  return -1;
}
