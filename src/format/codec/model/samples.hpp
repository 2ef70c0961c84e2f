// Cells from all over a variable, for the writer to try its ideas on.
#pragma once

#include "base/ids.hpp"
#include "format/codec/model/formula.hpp"

namespace cairn::format::codec {

/// The `n`th of an endless series of cells, each two back from the low faces where the axis is long enough.
inline std::size_t sample_cell(const Cube& cube, std::uint64_t n) {
  const std::uint64_t random = mix(n + 1);
  const auto along = [&](std::uint64_t extent, int part) {
    const std::uint64_t first = extent > 2 ? 2 : 0;
    return first + (low_bits(random >> 21 * part, 21) * (extent - first) >> 21);
  };
  return along(cube.planes, 0) * cube.plane() + along(cube.rows, 1) * cube.columns + along(cube.columns, 2);
}

using EightCells = std::array<std::size_t, lanes>;

template <class T>
CAIRN_KERNEL inline Vector<T> gather(const Bits<T>* values, const EightCells& cells) {
  Vector<T> gathered{};
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < lanes; ++lane) gathered[lane] = get<T>(values + cells[lane]);
  return gathered;
}

template <class T>
CAIRN_KERNEL inline Vector<T> evaluate_at(const Formula& formula, const Bits<T>* values,
                                          const EightCells& cells) {
  const auto load = [&](std::size_t distance) CAIRN_KERNEL { return gather<T>(values - distance, cells); };
  const Vector<T> result = evaluate<T>(formula, load);
  return formula.adds_left ? result + load(1) : result;
}

/// The bit lengths of the misses.
template <class T>
CAIRN_KERNEL inline Vector<Bits<T>> miss_lengths(Vector<T> values, Vector<T> predicted) {
  using U = Bits<T>;
  return bit_lengths<U>(miss_of<U>((Vector<U>)values, (Vector<U>)predicted));
}

}  // namespace cairn::format::codec
