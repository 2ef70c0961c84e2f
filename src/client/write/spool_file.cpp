#include "client/write/spool_file.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "base/crc32c.hpp"
#include "base/result.hpp"

namespace cairn::client {
namespace {

// The kernel searches a folder's locks one by one, so there are never many more than this.
constexpr std::uint64_t claims_in_limit = 512;
constexpr std::uint64_t slots_at_once = 32;
constexpr Millis look_period = 100ms;

struct flock lock_range(const Descriptor& folder, int command, short type, std::uint64_t start,
                        std::uint64_t bytes) {
  struct flock range{};
  range.l_type = type;
  range.l_start = static_cast<off_t>(start);
  range.l_len = static_cast<off_t>(bytes);
  if (::fcntl(folder.get(), command, &range) != 0) fail_errno("cannot lock the folder");
  return range;
}

/// Moves the buffers' whole pages, as direct I/O demands.
template <class Call>
void transfer(const Call& call, const char* failure, const Descriptor& file, std::span<const Buffer> buffers,
              std::uint64_t offset) {
  std::vector<iovec> parts;
  for (const Buffer& buffer : buffers) parts.push_back({buffer.data(), round_up(buffer.size(), page_bytes)});
  for (std::span left(parts); !left.empty();) {
    const ssize_t count =
        call(file.get(), left.data(), std::min<int>(left.size(), IOV_MAX), static_cast<off_t>(offset));
    if (count < 0) fail_errno(failure);
    if (count == 0) fail(Errc::io, "{}: it has been cut short", failure);
    offset += count;
    std::size_t done = count;
    for (; !left.empty() && done >= left[0].iov_len; left = left.subspan(1)) done -= left[0].iov_len;
    if (done > 0) left[0] = {static_cast<std::byte*>(left[0].iov_base) + done, left[0].iov_len - done};
  }
}

std::uint32_t checksum_of(std::span<const Buffer> buffers) {
  std::uint32_t checksum = 0;
  for (const Buffer& buffer : buffers) checksum = crc32c(buffer, checksum);
  return checksum;
}

}  // namespace

SpoolFile::SpoolFile(const SpoolConfig& config, std::size_t slot_bytes)
    : slot_bytes_(slot_bytes),
      folder_(open_file(config.folder, O_RDONLY | O_DIRECTORY)),
      file_(open_file(config.folder, O_TMPFILE | O_EXCL | O_RDWR)),
      limit_(config.bytes) {
  // The page cache would cost a copy, and the application's memory. A file system that refuses has no disk.
  ::fcntl(file_.get(), F_SETFL, O_DIRECT);
  if (limit_ == 0) {
    struct statvfs disk{};
    if (::fstatvfs(file_.get(), &disk) != 0) fail_errno("cannot learn the disk's size");
    limit_ = std::uint64_t{disk.f_bavail} * disk.f_frsize / 2;
  }
}

bool SpoolFile::claim(std::uint64_t bytes) {
  const std::uint64_t ranges = limit_ / bytes;
  for (std::uint64_t tried = 0; tried < ranges; ++tried) {
    const std::uint64_t start = next_range_++ % ranges * bytes;
    if (claims_.contains(start)) continue;
    // A folder takes only shared locks. So each takes one and then looks for another's, and both may yield.
    lock_range(folder_, F_OFD_SETLK, F_RDLCK, start, bytes);
    if (lock_range(folder_, F_OFD_GETLK, F_WRLCK, start, bytes).l_type == F_UNLCK)
      return claims_.insert(start).second;
    lock_range(folder_, F_OFD_SETLK, F_UNLCK, start, bytes);
  }
  return false;
}

bool SpoolFile::grow() {
  if (Clock::now() < next_look_) return false;
  const std::uint64_t slots = std::bit_ceil(divide_up(limit_ / slot_bytes_, claims_in_limit));
  const std::uint64_t bytes = slots * slot_bytes_;
  if (size_ == claims_.size() * bytes && !claim(bytes)) {
    next_look_ = after(look_period);
    return false;
  }
  // Direct writes into blocks that the file already has take less CPU.
  const std::uint64_t step = std::min(slots, slots_at_once) * slot_bytes_;
  if (::fallocate(file_.get(), 0, static_cast<off_t>(size_), static_cast<off_t>(step)) != 0)
    fail_errno("cannot extend its file");
  for (std::uint64_t at = step; at > 0; at -= slot_bytes_) free_.push_back(size_ + at - slot_bytes_);
  size_ += step;
  return true;
}

std::optional<SpoolFile::Slot> SpoolFile::write(const std::vector<Buffer>& buffers) {
  if (free_.empty() && !grow()) return std::nullopt;
  Slot slot{free_.back(), {}, checksum_of(buffers)};
  std::size_t bytes = 0;
  for (const Buffer& buffer : buffers) bytes += round_up(slot.sizes.emplace_back(buffer.size()), page_bytes);
  require(bytes <= slot_bytes_, "a batch fits a slot of the spool");
  transfer(::pwritev, "cannot write its file", file_, buffers, slot.offset);
  free_.pop_back();
  return slot;
}

std::vector<Buffer> SpoolFile::read(const Slot& slot) const {
  std::vector<Buffer> buffers(slot.sizes.size());
  std::ranges::transform(slot.sizes, buffers.begin(), Buffer::allocate);
  transfer(::preadv, "cannot read its file", file_, buffers, slot.offset);
  if (checksum_of(buffers) != slot.checksum) fail(Errc::corrupt, "its disk gave back other bytes");
  return buffers;
}

}  // namespace cairn::client
