#include "base/crc32c.hpp"

#include <isa-l/crc.h>

#include <algorithm>

#include "base/limits.hpp"

namespace cairn {

std::uint32_t crc32c(ByteView bytes, std::uint32_t seed) {
  std::uint32_t state = ~seed;
  while (!bytes.empty()) {
    // ISA-L takes an int for the length, and only reads through its pointer.
    const std::size_t size = std::min(bytes.size(), GiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

}  // namespace cairn
