#pragma once

#include <cstddef>
#include <cstdint>

namespace cairn::format::codec {

/// A writer looks for formulas over so many of the variables before each.
constexpr std::size_t most_paired = 12;

/// How a frame's bytes are read as variables of floats, each on the same grid of cells.
struct Cube {
  static constexpr std::size_t most_variables = 255;

  std::uint8_t width = 0;        ///< Bytes in a float: 4 or 8.
  std::uint8_t interleaved = 0;  ///< 1 if a cell's variables lie together, and 0 if a variable's cells do.
  std::uint8_t variables = 1;
  std::uint32_t planes = 1;
  std::uint32_t rows = 1;
  std::uint32_t columns = 1;

  constexpr std::size_t plane() const { return std::size_t{rows} * columns; }
  constexpr std::size_t cells() const { return planes * plane(); }
  constexpr std::size_t bytes() const { return cells() * variables * width; }
  /// So many zeros lie before the first variable.
  constexpr std::size_t margin() const { return plane() + columns; }
  constexpr bool fits(std::size_t raw_bytes) const {
    return (width == 4 || width == 8) && interleaved <= 1 && plane() <= raw_bytes && planes <= raw_bytes &&
           bytes() == raw_bytes;
  }
};

}  // namespace cairn::format::codec
