// An object's bytes, produced as they are sent, so that an upload need not hold them all.
#pragma once

#include <functional>
#include <vector>

#include "base/buffer.hpp"

namespace cairn::archive {

struct Content {
  /// Gives the next part, and is not called after the last. It may block or throw.
  using Reader = std::function<Buffer()>;

  std::uint64_t size = 0;
  /// Starts from the first byte. It is called for each pass, and may block or throw.
  std::function<Reader()> open;
};

Content content_of(std::vector<Buffer> parts);
/// Shows `visit` all parts in order, holding one at a time.
void read_through(const Content& content, const std::function<void(ByteView)>& visit);

/// The same bytes in S3's aws-chunked encoding, with their CRC32C in a trailer. Once they are read, `crc`
/// has it too.
Content with_crc_trailer(const Content& content, std::uint32_t& crc);

}  // namespace cairn::archive
