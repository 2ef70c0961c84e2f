#pragma once

#include <cstdint>

#include "base/buffer.hpp"

namespace cairn {

/// Passing one call's result as the next one's seed checksums the two ranges as one.
std::uint32_t crc32c(ByteView bytes, std::uint32_t seed = 0);

/// crc32c(bytes, seed), from crc32c(bytes) and their number. It takes about as long as reading 4 KiB.
std::uint32_t crc32c_combine(std::uint32_t seed, std::uint32_t checksum, std::uint32_t bytes);

}  // namespace cairn
