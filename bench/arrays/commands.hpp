// The measurements behind journal/arrays.md. Each checks its answers, and prints a table.
#pragma once

#include <chrono>

#include "unit/format/boxes.hpp"

namespace cairn::bench {

/// These three need the cluster at $CAIRN_CONFIG. `edge` is that of a cube of doubles.
void measure_bulk(std::int64_t edge, int rounds);
void measure_frames(std::int64_t edge);
void measure_cells(std::int64_t edge, int versions);
/// In memory, with about that many boxes of each kind.
void measure_tree(std::size_t boxes, std::size_t ranges);

inline format::Region cube(std::int64_t edge) { return format::region_of({{0, 0, 0}, {edge, edge, edge}}); }

template <class Work>
double seconds_for(const Work& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

}  // namespace cairn::bench
