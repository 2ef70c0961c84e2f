#include "client/cells/to_doubles.hpp"

#include <cstring>

#include "base/floating_point.hpp"
#include "format/array/cell_type.hpp"

namespace cairn::client {

// The host may trap a signalling NaN or flush tiny values to zero, so its modes are set aside.
void to_doubles(Type type, const void* cells, std::span<double> out) {
  const FloatingPointModes plain;
  format::with_cell_type(type, [&](auto value) {
    const auto* cell = static_cast<const std::byte*>(cells);
    for (volatile double& wide : out) {
      std::memcpy(&value, cell, sizeof value);
      wide = static_cast<double>(value);
      cell += size_of(type);
    }
  });
}

}  // namespace cairn::client
