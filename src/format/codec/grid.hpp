#pragma once

#include <cstddef>
#include <cstdint>

namespace cairn::format::codec {

/// A frame's elements are coded a tile at a time, each with its own predictor.
constexpr std::size_t tile_elements = 256;

/// How a frame's bytes are read as numbers. Neighbours are just distances, so a frame may start anywhere
/// in a row or a plane.
struct Grid {
  std::uint8_t width = 0;   ///< Bytes in an element: 1, 2, 4 or 8.
  std::uint8_t head = 0;    ///< Bytes before the first whole element.
  std::uint32_t row = 0;    ///< Elements back to the neighbour in the last row; 0 if there is none.
  std::uint32_t plane = 0;  ///< The same for the last plane.
  bool records = false;     ///< The elements of a row are unlike each other, but like those above them.

  constexpr std::size_t elements(std::size_t raw_bytes) const { return (raw_bytes - head) / width; }
  constexpr bool fits(std::size_t raw_bytes) const {
    return (width == 1 || width == 2 || width == 4 || width == 8) && head < width && head < raw_bytes &&
           std::size_t{row} + plane < elements(raw_bytes) && (row > 0 || (plane == 0 && !records));
  }
};

}  // namespace cairn::format::codec
