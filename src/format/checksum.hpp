#pragma once

#include <cstdint>

#include "base/buffer.hpp"

namespace cairn::format {

/// CRC32C. Passing one call's result as the next one's seed checksums the two ranges as one.
std::uint32_t checksum(ByteView bytes, std::uint32_t seed = 0);

}  // namespace cairn::format
