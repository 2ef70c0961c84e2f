// For the Arm build, whose cross compiler has none of the libraries that the real ones use.
#include "base/address_space.hpp"
#include "base/crc32c.hpp"

bool cairn::address_space_has(std::size_t) { return true; }

std::uint32_t cairn::crc32c(ByteView bytes, std::uint32_t seed) {
  std::uint32_t crc = ~seed;
  for (const std::byte byte : bytes) {
    crc ^= static_cast<std::uint8_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (-(crc & 1) & 0x82f63b78);
  }
  return ~crc;
}
