// Preloaded into a node whose folder is in memory, this stands in for a disk that is faster than any at hand.
// A real device moves the bytes without the CPU, so this copies only the first and last page of each shard,
// and sleeps for the rest. What lies between those pages is lost.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <span>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr std::size_t page_bytes = 4096;
constexpr std::size_t whole_shard_bytes = 256 << 10;

/// 7 GB/s for each request.
void transfer(std::size_t bytes) { std::this_thread::sleep_for(150'000ns * bytes / (1 << 20)); }

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.

// The store passes a shard's first and last pages as pieces of their own.
extern "C" ssize_t pwritev(int file, const iovec* pieces, int count, off_t offset) {
  std::size_t bytes = 0;
  for (const iovec& piece : std::span(pieces, count)) {
    if (piece.iov_len == page_bytes &&
        syscall(SYS_pwrite64, file, piece.iov_base, page_bytes, offset + bytes) < 0)
      return -1;
    bytes += piece.iov_len;
  }
  transfer(bytes);
  return static_cast<ssize_t>(bytes);
}

extern "C" ssize_t pread(int file, void* into, std::size_t bytes, off_t offset) {
  if (bytes < whole_shard_bytes) return syscall(SYS_pread64, file, into, bytes, offset);
  for (const std::size_t at : {std::size_t{0}, bytes - page_bytes}) {
    if (syscall(SYS_pread64, file, static_cast<char*>(into) + at, page_bytes, offset + at) < 0) return -1;
  }
  transfer(bytes);
  return static_cast<ssize_t>(bytes);
}

extern "C" int fdatasync(int file) {
  std::this_thread::sleep_for(100us);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
