// Preloaded into a program, this has a page of a database under $FAILED_READ_FOLDER fail with EIO. It is the
// one that is read after $GOOD_READS, and it fails $FAILED_READS times. Each adds a line to the standard
// error.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread64(int descriptor, void* bytes, std::size_t size, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pread64)>(dlsym(RTLD_NEXT, "pread64"));
  static std::atomic<int> reads = 0;
  static std::atomic<int> failures = 0;
  static std::atomic<off_t> bad_offset = -1;
  std::error_code closed;
  const auto file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed);
  if (size >= 4096 && file.native().starts_with(std::getenv("FAILED_READ_FOLDER"))) {
    if (reads++ == std::stoi(std::getenv("GOOD_READS"))) bad_offset = offset;
    if (offset == bad_offset && failures++ < std::stoi(std::getenv("FAILED_READS"))) {
      std::fputs("a read fails\n", stderr);
      errno = EIO;
      return -1;
    }
  }
  return real(descriptor, bytes, size, offset);
}
