#include "archive/content.hpp"

#include "archive/digest.hpp"
#include "archive/sigv4.hpp"
#include "base/crc32c.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

// AWS wants at least 8 KiB in all chunks but the last, and MinIO at most 16 MiB.
constexpr std::uint64_t chunk_bytes = 1 * MiB;

/// What ends the chunk before `offset`, and starts the one there or the trailer.
std::string framing_at(std::uint64_t offset, std::uint64_t size, std::uint32_t crc) {
  const std::string head =
      fmt::format("{}{:x}\r\n", offset == 0 ? "" : "\r\n", std::min(chunk_bytes, size - offset));
  return offset < size ? head : fmt::format("{}{}:{}\r\n\r\n", head, checksum_header, crc32c_header(crc));
}

class ChunkReader {
 public:
  ChunkReader(const Content& content, std::uint32_t& crc)
      : next_(content.open()), size_(content.size), crc_(&(crc = 0)) {}

  Buffer operator()() {
    if (offset_ == chunk_end_) {
      chunk_end_ = std::min(size_, offset_ + chunk_bytes);
      return Buffer::copy_of(bytes_of(framing_at(offset_, size_, *crc_)));
    }
    if (part_.empty()) part_ = next_();
    Buffer piece = part_.slice(0, std::min<std::uint64_t>(part_.size(), chunk_end_ - offset_));
    part_ = piece.size() < part_.size() ? part_.slice(piece.size(), part_.size() - piece.size()) : Buffer();
    offset_ += piece.size();
    *crc_ = crc32c(piece, *crc_);
    return piece;
  }

 private:
  Content::Reader next_;
  std::uint64_t size_;
  std::uint32_t* crc_;
  std::uint64_t offset_ = 0;
  std::uint64_t chunk_end_ = 0;
  Buffer part_;
};

}  // namespace

Content content_of(std::vector<Buffer> parts) {
  std::uint64_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  return {size, [parts = std::move(parts)] {
            return [parts, next = std::size_t{0}]() mutable { return parts.at(next++); };
          }};
}

void read_through(const Content& content, const std::function<void(ByteView)>& visit) {
  const Content::Reader next = content.open();
  for (std::uint64_t left = content.size; left > 0;) {
    const Buffer part = next();
    require(part.size() <= left, "an object's parts add up to its size");
    left -= part.size();
    visit(part);
  }
}

Content with_crc_trailer(const Content& content, std::uint32_t& crc) {
  std::uint64_t size = content.size + framing_at(content.size, content.size, 0).size();
  for (std::uint64_t offset = 0; offset < content.size; offset += chunk_bytes)
    size += framing_at(offset, content.size, 0).size();
  return {size, [content, &crc] { return ChunkReader(content, crc); }};
}

}  // namespace cairn::archive
