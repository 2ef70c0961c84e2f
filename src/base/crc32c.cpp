#include "base/crc32c.hpp"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

#include "base/limits.hpp"

namespace cairn {
namespace {

// Polynomials are written as in the checksum: the top bit is x^0.
constexpr std::uint32_t one = 1U << 31;
constexpr std::uint32_t castagnoli = 0x82f63b78;

constexpr std::uint32_t multiply(std::uint32_t a, std::uint32_t b) {
  std::uint32_t product = 0;
  for (; a != 0; a <<= 1) {
    product ^= b & -(a >> 31);
    b = b >> 1 ^ (castagnoli & -(b & 1));
  }
  return product;
}

/// shifts[I][D] moves a checksum past D * 256^I bytes.
constexpr auto shifts = [] {
  std::array<std::array<std::uint32_t, 256>, 4> all{};
  std::uint32_t step = one >> 8;
  for (auto& row : all) {
    std::uint32_t power = one;
    for (std::uint32_t& entry : row) {
      entry = power;
      power = multiply(step, power);
    }
    step = power;
  }
  return all;
}();

}  // namespace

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

std::uint32_t crc32c_combine(std::uint32_t seed, std::uint32_t checksum, std::uint32_t bytes) {
  for (std::size_t digit = 0; bytes != 0; ++digit, bytes /= 256)
    seed = multiply(shifts[digit][bytes % 256], seed);
  return seed ^ checksum;
}

}  // namespace cairn
