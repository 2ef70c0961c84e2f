#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace cairn::format {

/// A float of 16 bits. Converting the compiler's own takes functions that older hosts' libgcc lacks.
struct Half {
  std::uint16_t bits;

  static Half nearest(double value) {
    constexpr double first_infinite = 65520;
    const double size = std::abs(value);
    int magnitude = std::isnan(value) ? 0x7e00 : 0x7c00;
    if (size < first_infinite) {
      const int exponent = size < 0x1p-14 ? -14 : std::ilogb(size);
      magnitude = (exponent + 14) * 1024 + static_cast<int>(std::nearbyint(std::ldexp(size, 10 - exponent)));
    }
    return {static_cast<std::uint16_t>(magnitude | (std::signbit(value) ? 0x8000 : 0))};
  }

  explicit operator double() const {
    const int exponent = bits >> 10 & 31;
    const int fraction = bits & 1023;
    double size = std::ldexp(fraction + (exponent > 0 ? 1024 : 0), std::max(exponent, 1) - 25);
    if (exponent == 31) size = fraction == 0 ? INFINITY : NAN;
    return bits >= 0x8000 ? -size : size;
  }
};

}  // namespace cairn::format
