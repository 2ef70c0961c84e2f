// Lets a test stand between the code and the C library. Only one file of a test program may include it.
#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <thread>

namespace cairn::test {

/// While it lives, it hears of the files and folders on which this thread, or any, makes these calls.
struct Spy {
  using Hear = std::function<void(const std::filesystem::path&)>;

  explicit Spy(bool on_all_threads = false) { on_all_threads ? void(of_all = this) : void(own = this); }
  ~Spy() { of_all = own = nullptr; }

  Hear on_sync;
  /// A demand that a network file system ask its server. Another host's changes need show only after it.
  Hear on_refresh;

  static void tell(Hear Spy::* which, int from, const char* path) {
    const Spy* current = own != nullptr ? own : of_all.load();
    if (current == nullptr || !(current->*which)) return;
    const auto base = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(from));
    (current->*which)(*path == '\0' ? base : base / path);
  }

 private:
  static inline thread_local Spy* own = nullptr;
  static inline std::atomic<Spy*> of_all = nullptr;
};

/// Looking up this name sends nothing, and fails only when `silent_lookups_end` is set, or after 30 s.
constexpr std::string_view silent_host = "silent.invalid";
inline std::atomic<bool> silent_lookups_end = false;
inline std::atomic<int> silent_lookups_ended = 0;

}  // namespace cairn::test

// NOLINTBEGIN(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) {
  cairn::test::Spy::tell(&cairn::test::Spy::on_sync, file, "");
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" int statx(int from, const char* path, int flags, unsigned mask, struct statx* about) noexcept {
  if ((flags & AT_STATX_FORCE_SYNC) != 0) cairn::test::Spy::tell(&cairn::test::Spy::on_refresh, from, path);
  return static_cast<int>(syscall(SYS_statx, from, path, flags, mask, about));
}

extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** found) {
  using namespace cairn::test;
  if (host == nullptr || host != silent_host)
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                     found);
  for (int i = 0; i < 3000 && !silent_lookups_end; ++i)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  ++silent_lookups_ended;
  return EAI_AGAIN;
}
// NOLINTEND(misc-definitions-in-headers,readability-inconsistent-declaration-parameter-name)
