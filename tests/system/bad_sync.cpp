// Preloaded into a program, this acts on fsync of the folders just below $SYNC_FOLDER. While a file named
// "fail" exists in $SYNC_FAULTS, the call fails with EIO, and while "hang" exists it waits. Each try adds a
// line to that file, and each success adds the folder's name to "synced".
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace fs = std::filesystem;

extern "C" int fsync(int descriptor) {
  const auto real = reinterpret_cast<decltype(fsync)*>(dlsym(RTLD_NEXT, "fsync"));
  std::error_code closed;
  const fs::path folder = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed);
  if (folder.parent_path() != std::getenv("SYNC_FOLDER")) return real(descriptor);

  const fs::path faults = std::getenv("SYNC_FAULTS");
  const auto is_set = [&](const char* fault) {
    std::fstream file(faults / fault, std::ios::in | std::ios::out | std::ios::ate);
    return static_cast<bool>(file << '\n');
  };
  while (is_set("hang")) usleep(20'000);
  if (is_set("fail")) {
    errno = EIO;
    return -1;
  }
  const int result = real(descriptor);
  if (result == 0) std::ofstream(faults / "synced", std::ios::app) << folder.filename().string() + '\n';
  return result;
}
