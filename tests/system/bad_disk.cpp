// Preloaded into a program, this fails its writes or syncs under $BAD_DISK_FOLDER. While a file named "write"
// or "sync" exists in $BAD_DISK_FAULTS, that call fails with EIO and adds a line to the file. With "full" or
// "quota", writes fail with ENOSPC or EDQUOT. With "sectors", direct I/O must be aligned to 16 KiB.
// With "stall", SQLite's writes wait until that file is gone, and with "hang" the reads and writes of shards.
// "read" fails reads, and "fsync" the syncs of small files and folders. With "slow" those wait.
// The file "rate" holds the bytes a second at which shards are read and written.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <string>
#include <thread>

namespace {

bool on_bad_disk(int descriptor) {
  std::array<char, PATH_MAX> path{};
  return readlink(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), path.data(), path.size() - 1) >=
             0 &&
         std::string_view(path.data()).starts_with(std::getenv("BAD_DISK_FOLDER"));
}

/// The disk serves one transfer at a time.
void crawl(int descriptor, std::size_t bytes) {
  static std::mutex disk;
  const std::string fault = std::string(std::getenv("BAD_DISK_FAULTS")) + "/rate";
  if (access(fault.c_str(), F_OK) != 0 || !on_bad_disk(descriptor)) return;
  const std::lock_guard turn(disk);
  if (double rate = 0; std::ifstream(fault) >> rate)
    std::this_thread::sleep_for(std::chrono::duration<double>(static_cast<double>(bytes) / rate));
}

bool fails(const char* call, int descriptor) {
  if (!on_bad_disk(descriptor)) return false;
  const std::string fault = std::string(std::getenv("BAD_DISK_FAULTS")) + "/" + call;
  const int count = open(fault.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (count < 0) return false;
  if (write(count, "\n", 1) != 1) std::abort();
  close(count);
  errno = EIO;
  return true;
}

template <class Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

constexpr off_t sector_bytes = 16384;

bool misaligned(int descriptor, std::size_t size, off_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0 || (size | offset) % sector_bytes == 0 ||
      !fails("sectors", descriptor)) {
    return false;
  }
  errno = EINVAL;
  return true;
}

}  // namespace

extern "C" int statx(int folder, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result = original<decltype(statx)>("statx")(folder, path, flags, mask, status);
  if (result == 0 && (mask & STATX_DIOALIGN) != 0 && fails("sectors", folder)) {
    status->stx_mask |= STATX_DIOALIGN;
    status->stx_dio_offset_align = sector_bytes;
  }
  return result;
}

extern "C" ssize_t pwrite64(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  while (fails("stall", descriptor)) usleep(5000);
  return original<decltype(pwrite64)>("pwrite64")(descriptor, bytes, size, offset);
}

// A write that fails has stored its first piece.
extern "C" ssize_t pwritev(int descriptor, const iovec* pieces, int count, off_t offset) {
  const auto real = original<decltype(pwritev)>("pwritev");
  while (fails("hang", descriptor)) usleep(50'000);
  for (int piece = 0; piece < count; ++piece) crawl(descriptor, pieces[piece].iov_len);
  if (count > 0 && misaligned(descriptor, pieces[0].iov_len, offset)) return -1;
  if (const bool full = fails("full", descriptor); full || fails("quota", descriptor)) {
    errno = full ? ENOSPC : EDQUOT;
    return -1;
  }
  if (!fails("write", descriptor)) return real(descriptor, pieces, count, offset);
  real(descriptor, pieces, 1, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pread(int descriptor, void* bytes, std::size_t size, off_t offset) {
  while (fails("hang", descriptor)) usleep(50'000);
  crawl(descriptor, size);
  return fails("read", descriptor) ? -1 : original<decltype(pread)>("pread")(descriptor, bytes, size, offset);
}

extern "C" ssize_t read(int descriptor, void* bytes, std::size_t size) {
  static const auto real = original<decltype(read)>("read");
  return fails("read", descriptor) ? -1 : real(descriptor, bytes, size);
}

extern "C" int fsync(int descriptor) {
  while (fails("slow", descriptor)) usleep(50'000);
  return fails("fsync", descriptor) ? -1 : original<decltype(fsync)>("fsync")(descriptor);
}

extern "C" int syncfs(int descriptor) {
  if (!fails("sync", descriptor)) return original<decltype(syncfs)>("syncfs")(descriptor);
  return -1;
}

extern "C" int fdatasync(int descriptor) {
  if (!fails("sync", descriptor)) return original<decltype(fdatasync)>("fdatasync")(descriptor);
  return -1;
}
