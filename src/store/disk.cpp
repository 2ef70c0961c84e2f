#include "store/disk.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <limits>

#include "base/disk_call.hpp"
#include "base/file.hpp"
#include "base/gauge.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"

namespace cairn::store {
namespace {

namespace fs = std::filesystem;

/// A longer transfer is made in turns, so that each thread has only this much queued at the device.
constexpr std::size_t transfer_bytes = 2 * MiB;

Trouble trouble_of(int number) {
  if (number == ENOSPC || number == EDQUOT) return Trouble::full;
  if (number == ENOENT || number == ENOTDIR) return Trouble::missing;
  if (number == EMFILE || number == ENFILE || number == ENOMEM) return Trouble::exhausted;
  return Trouble::broken;
}

[[noreturn]] void fail_on(const char* action, const fs::path& path) {
  const int number = errno;
  throw DiskError(number, fmt::format("cannot {} {}", action, path.string()));
}

Descriptor open_path(const fs::path& path, int flags) {
  Descriptor opened(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!opened) fail_on("open", path);
  return opened;
}

/// What direct I/O on this file demands of memory, offsets and sizes. A file system that does not say asks
/// for no more than the machine's page size.
std::uint64_t direct_alignment(const Descriptor& file) {
  // STATX_DIOALIGN, stx_dio_mem_align and stx_dio_offset_align, which headers before Linux 6.1 lack.
  constexpr unsigned alignments = 0x2000;
  constexpr std::size_t of_memory = 38, of_offsets = 39;
  struct statx status{};
  if (::statx(file.get(), "", AT_EMPTY_PATH, alignments, &status) != 0 || (status.stx_mask & alignments) == 0)
    return ::sysconf(_SC_PAGESIZE);
  const auto words = std::bit_cast<std::array<std::uint32_t, 64>>(status);
  return std::max(words[of_memory], words[of_offsets]);
}

class PosixHandle final : public Handle {
 public:
  PosixHandle(fs::path path, int flags)
      : path_(std::move(path)),
        file_(open_path(path_, flags)),
        direct_(direct_alignment(file_) <= page_bytes && ::fcntl(file_.get(), F_SETFL, O_DIRECT) == 0) {}

  std::uint64_t size() override {
    struct stat status{};
    if (::fstat(file_.get(), &status) != 0) fail_on("inspect", path_);
    return status.st_size;
  }

  std::size_t read(ByteSpan out, std::uint64_t offset) override {
    const DiskCall call;
    const Gauge::Busy busy(Way::disk_read);
    std::size_t filled = 0;
    while (filled < out.size()) {
      const std::size_t wanted = std::min(out.size() - filled, transfer_bytes);
      const ssize_t count = ::pread(file_.get(), &out[filled], wanted, static_cast<off_t>(offset + filled));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) fail_on("read", path_);
      Gauge::of(Way::disk_read).moved(count);
      filled += count;
      if (count == 0 || (direct_ && count % page_bytes != 0)) break;
    }
    return filled;
  }

  void write(std::span<const ByteView> pieces, std::uint64_t offset) override {
    const DiskCall call;
    const Gauge::Busy busy(Way::disk_write);
    std::size_t skip = 0;  // What is already written of the first piece.
    while (!pieces.empty()) {
      const std::vector<iovec> turn = next_turn(pieces, skip);
      const ssize_t count =
          ::pwritev(file_.get(), turn.data(), static_cast<int>(turn.size()), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) fail_on("write", path_);
      Gauge::of(Way::disk_write).moved(count);
      offset += count;
      for (skip += count; !pieces.empty() && skip >= pieces[0].size(); pieces = pieces.subspan(1)) {
        skip -= pieces[0].size();
      }
    }
  }

  void truncate(std::uint64_t size) override {
    const DiskCall call;
    if (::ftruncate(file_.get(), static_cast<off_t>(size)) != 0) fail_on("truncate", path_);
  }

  void sync() override {
    const DiskCall call;
    const Gauge::Busy busy(Way::disk_write);
    if (::fdatasync(file_.get()) != 0) fail_on("sync", path_);
    // Pages whose write-back once failed stay in the cache as clean, and would hide what the disk lacks.
    if (!direct_) ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

 private:
  static std::vector<iovec> next_turn(std::span<const ByteView> pieces, std::size_t skip) {
    std::vector<iovec> turn;
    std::size_t room = transfer_bytes;
    for (const ByteView piece : pieces) {
      const std::size_t size = std::min(piece.size() - skip, room);
      turn.push_back({const_cast<std::byte*>(piece.data()) + skip, size});
      skip = 0;
      room -= size;
      if (room == 0 || turn.size() == IOV_MAX) break;
    }
    return turn;
  }

  fs::path path_;
  Descriptor file_;
  bool direct_;
};

/// Goes by path, never by a descriptor of the folder, so a folder that was moved away counts as gone.
class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(fs::path folder) : folder_(std::move(folder)) {}

  std::unique_ptr<Handle> open(const std::string& name, Access access) override {
    const DiskCall call;
    const int flags = access == Access::read ? O_RDONLY : O_RDWR | (access == Access::create ? O_CREAT : 0);
    return std::make_unique<PosixHandle>(folder_ / name, flags);
  }

  void remove(const std::string& name) override {
    const DiskCall call;
    const fs::path path = folder_ / name;
    if (::unlink(path.c_str()) != 0 && trouble_of(errno) != Trouble::missing) fail_on("delete", path);
  }

  void rename(const std::string& from, const std::string& to) override {
    const DiskCall call;
    const fs::path source = folder_ / from;
    const fs::path target = folder_ / to;
    if (::rename(source.c_str(), target.c_str()) != 0) fail_on("rename", source);
  }

  std::vector<std::string> list() override {
    const std::unique_ptr<DIR, int (*)(DIR*)> listing(::opendir(folder_.c_str()), ::closedir);
    if (!listing) fail_on("list", folder_);
    std::vector<std::string> names;
    for (;;) {
      errno = 0;
      const dirent* entry = ::readdir(listing.get());
      if (entry == nullptr && errno != 0) fail_on("list", folder_);
      if (entry == nullptr) return names;
      if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
    }
  }

  void sync_folder() override {
    const DiskCall call;
    const Descriptor opened = open_path(folder_, O_RDONLY | O_DIRECTORY);
    if (::fsync(opened.get()) != 0) fail_on("sync", folder_);
  }

  std::uint64_t folder_stamp() override {
    struct stat status{};
    if (::stat(folder_.c_str(), &status) != 0) fail_on("inspect", folder_);
    return mix(mix(mix(status.st_ino) + status.st_ctim.tv_sec) + status.st_ctim.tv_nsec);
  }

  std::uint64_t free_bytes() override {
    struct statvfs status{};
    if (::statvfs(folder_.c_str(), &status) != 0) fail_on("inspect", folder_);
    if (status.f_blocks == 0) return std::numeric_limits<std::int64_t>::max();  // It states no size.
    // Evictable shards fill whatever they are given, and the catalog may share this file system.
    const std::uint64_t spared = std::min<std::uint64_t>(status.f_blocks * status.f_frsize / 16, 256 * MiB);
    const std::uint64_t available = status.f_bavail * status.f_frsize;
    return available - std::min(available, spared);
  }

 private:
  fs::path folder_;
};

void create_durably(const fs::path& folder) {
  std::error_code unknown;
  if (fs::is_directory(folder, unknown)) return;
  create_durably(folder.parent_path());
  if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) fail_on("create", folder);
  cairn::sync_folder(folder.parent_path());
}

}  // namespace

DiskError::DiskError(int number, std::string_view what)
    : IoError(fmt::format("{}: {}", what, std::generic_category().message(number))),
      trouble_(trouble_of(number)) {}

std::shared_ptr<Disk> open_disk(const fs::path& folder) {
  if (folder.empty()) fail(Errc::invalid, "the buffer needs a folder");
  const fs::path absolute = fs::absolute(folder);
  create_durably(absolute);
  return std::make_shared<PosixDisk>(absolute);
}

}  // namespace cairn::store
