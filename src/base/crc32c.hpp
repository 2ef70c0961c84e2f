#pragma once

#include <cstdint>

#include "base/buffer.hpp"

namespace cairn {

/// Passing one call's result as the next one's seed checksums the two ranges as one.
std::uint32_t crc32c(ByteView bytes, std::uint32_t seed = 0);

}  // namespace cairn
