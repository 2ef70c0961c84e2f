// Preloaded into a program, this lets it add only $MOST_THREADS threads, if that is set, and none while the
// file $THREADS_TAKEN exists, or once it has started $THREAD_STARTS. A file whose name ends in .quota is over
// its quota, which shows only when it is closed, as on NFS.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <string>

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*),
                              void* argument) noexcept {
  static const auto real = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const char* taken = std::getenv("THREADS_TAKEN");
  if (taken != nullptr && access(taken, F_OK) == 0) return EAGAIN;
  static std::atomic<int> started = 0;
  const char* starts = std::getenv("THREAD_STARTS");
  if (starts != nullptr && ++started > std::stoi(starts)) return EAGAIN;
  const char* most = std::getenv("MOST_THREADS");
  if (most == nullptr) return real(thread, attributes, work, argument);
  static std::recursive_mutex counting;  // A sanitizer starts a thread of its own from within.
  const std::lock_guard lock(counting);
  const auto running = static_cast<int>(std::filesystem::hard_link_count("/proc/self/task")) - 2;
  return running > std::stoi(most) ? EAGAIN : real(thread, attributes, work, argument);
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
