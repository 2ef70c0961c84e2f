// Prediction: differences of the elements' bits, as wrapping integers, along rows, columns and planes.
//
// `values` points at a tile inside the whole frame, before which lie enough zeros for any neighbour.
// A tile's `count` is a multiple of `lanes`.
#pragma once

#include <array>
#include <utility>

#include "format/codec/grid.hpp"
#include "format/codec/simd.hpp"

namespace cairn::format::codec {

/// A tile is differenced 0, 1 or 2 times in each direction. Its predictor is x + 3y + 9z.
constexpr int orders = 3;
constexpr int predictors = orders * orders * orders;

/// The Yth difference between rows of the Zth between planes. Without `Self`, the element counts as zero.
template <class T, int Y, int Z, bool Self = true, class U>
CAIRN_KERNEL inline T across(const U* at, const Grid& grid) {
  if constexpr (Y > 0) {
    return across<T, Y - 1, Z, Self>(at, grid) - across<T, Y - 1, Z>(at - grid.row, grid);
  } else if constexpr (Z > 0) {
    return across<T, 0, Z - 1, Self>(at, grid) - across<T, 0, Z - 1>(at - grid.plane, grid);
  } else {
    return Self ? get<T>(at) : T{};
  }
}

/// Calls `work` with each pair of orders for y and z, as template arguments.
template <class Work>
CAIRN_KERNEL inline void each_yz(const Work& work) {
  [&]<int... I>(std::integer_sequence<int, I...>) CAIRN_KERNEL {
    (work.template operator()<I % orders, I / orders>(), ...);
  }(std::make_integer_sequence<int, orders * orders>());
}

/// What each predictor would cost on one vector in every `step` elements.
template <class U>
CAIRN_KERNEL inline std::array<std::uint32_t, predictors> sample_costs(const U* values, std::size_t count,
                                                                       std::size_t step, Grid grid) {
  using V = Vector<U>;
  std::array<std::uint32_t, predictors> costs{};
  each_yz([&]<int Y, int Z>() CAIRN_KERNEL {
    std::uint32_t* cost = &costs[orders * (Y + orders * Z)];
    if ((Y > 0 && grid.row == 0) || (Z > 0 && grid.plane == 0)) {
      cost[0] = cost[1] = cost[2] = UINT16_MAX;
      return;
    }
    // The three sums share a word, so that the lanes are added up only once.
    constexpr int field_bits = 16;
    Vector<std::uint64_t> sums{};
    V none{}, once{}, twice{};
    for (std::size_t i = std::min(step, count) / 2 / lanes * lanes; i < count; i += step) {
      const V here = across<V, Y, Z>(values + i, grid);
      const V left = across<V, Y, Z>(values + i - 1, grid);
      const V further = across<V, Y, Z>(values + i - 2, grid);
      none += cost_of<U>(here);
      once += cost_of<U>(here - left);
      twice += cost_of<U>(here - left - (left - further));
    }
    for (const V& sum : {twice, once, none})
      sums = sums << field_bits | __builtin_convertvector(sum, decltype(sums));
    const std::uint64_t total = add_lanes(sums);
    for (int x = 0; x < orders; ++x) cost[x] = static_cast<std::uint16_t>(total >> (x * field_bits));
  });
  return costs;
}

/// Writes a tile's residuals. `residuals` also has room for `lanes` elements before its start.
template <class U>
CAIRN_KERNEL inline void predict(const U* values, std::ptrdiff_t count, Grid grid, int predictor,
                                 U* residuals) {
  using V = Vector<U>;
  constexpr std::ptrdiff_t step = lanes;
  each_yz([&]<int Y, int Z>() CAIRN_KERNEL {
    if (predictor / orders != Y + orders * Z) return;
    for (std::ptrdiff_t i = count - step; i >= -step; i -= step)
      put(residuals + i, across<V, Y, Z>(values + i, grid));
  });
  if (predictor % orders == 0) return;
  // From the end, so that the neighbours on the left are not yet overwritten.
  for (std::ptrdiff_t i = count - step; i >= 0; i -= step) {
    const V left = get<V>(residuals + i - 1);
    V difference = get<V>(residuals + i) - left;
    if (predictor % orders == 2) difference -= left - get<V>(residuals + i - 2);
    put(residuals + i, difference);
  }
}

/// The inverse of predict. It overwrites `residuals`.
template <class U>
CAIRN_KERNEL inline void restore(U* values, std::size_t count, Grid grid, int predictor, U* residuals) {
  using V = Vector<U>;
  each_yz([&]<int Y, int Z>() CAIRN_KERNEL {
    if (predictor / orders != Y + orders * Z) return;
    U left = across<U, Y, Z>(values - 1, grid);
    U slope = left - across<U, Y, Z>(values - 2, grid);
    if (predictor % orders == 1) {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < count; ++i) residuals[i] = left += residuals[i];
    } else if (predictor % orders == 2) {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < count; ++i) residuals[i] = left += slope += residuals[i];
    }
    if ((Y == 0 || grid.row >= lanes) && (Z == 0 || grid.plane >= lanes)) {
      for (std::size_t i = 0; i < count; i += lanes) {
        put(values + i, get<V>(residuals + i) - across<V, Y, Z, false>(values + i, grid));
      }
    } else {
#ifdef __clang__
#pragma clang loop vectorize(disable)
#endif
      for (std::size_t i = 0; i < count; ++i)
        values[i] = residuals[i] - across<U, Y, Z, false>(values + i, grid);
    }
  });
}

}  // namespace cairn::format::codec
