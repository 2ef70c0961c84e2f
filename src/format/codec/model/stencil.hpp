// A cell is predicted as a weighted sum of the 26 earlier cells of a 3 x 3 x 3 corner. Cells near the low
// faces lack some of those, so there are 27 places, each with its own weights.
#pragma once

#include "format/codec/model/formula.hpp"

namespace cairn::format::codec {

/// A tap is 9z + 3y + x for the cell that many back. A place is the furthest tap that its cells have.
constexpr std::size_t taps = 27;

/// A bit for each tap that a place has.
inline constexpr auto taps_at = [] {
  std::array<std::uint32_t, taps> all{};
  for (std::size_t place = 0; place < taps; ++place) {
    for (std::size_t tap = 0; tap < taps; ++tap)
      all[place] |= (tap / 9 <= place / 9 && tap / 3 % 3 <= place / 3 % 3 && tap % 3 <= place % 3) << tap;
  }
  return all;
}();

constexpr bool has_tap(std::size_t place, std::size_t tap) { return (taps_at[place] >> tap & 1) != 0; }

/// Where most cells are.
constexpr std::size_t inner_place(const Cube& cube) {
  return (cube.planes > 2 ? 18 : 0) + (cube.rows > 2 ? 6 : 0) + (cube.columns > 2 ? 2 : 0);
}

/// The tap whose weight is not stored, since it makes the sum one.
constexpr std::size_t base_tap(std::size_t place) {
  return has_tap(place, 3) ? 3 : has_tap(place, 9) ? 9 : 1;
}

constexpr std::size_t distance_of(const Cube& cube, std::size_t tap) {
  return tap / 9 * cube.plane() + tap / 3 % 3 * cube.columns + tap % 3;
}

constexpr std::size_t cells_at(const Cube& cube, std::size_t place) {
  const auto along = [](std::size_t extent, std::size_t at) -> std::size_t {
    return extent <= at ? 0 : at < 2 ? 1 : extent - 2;
  };
  return along(cube.planes, place / 9) * along(cube.rows, place / 3 % 3) * along(cube.columns, place % 3);
}

/// The weight that makes the residual the first difference along every axis that a place has.
constexpr double plain_weight(std::size_t tap) {
  const std::size_t z = tap / 9, y = tap / 3 % 3, x = tap % 3;
  return z > 1 || y > 1 || x > 1 ? 0 : (z + y + x) % 2 == 1 ? 1 : -1;
}

struct Stencil {
  static constexpr int most = 63;  ///< For a gain or a shift.

  int gain = 0;  ///< In half bits: how much larger the errors are here than elsewhere.
  bool fitted = false;
  std::array<std::int64_t, taps> numerators{};  ///< Each weight is this, over 2 to the power of its shift.
  std::array<int, taps> shifts{};
};

using Stencils = std::array<Stencil, taps>;

struct StencilOdds {
  Odds gain, numerator, shift;
};

template <class Stream>
void code_stencils(Stream& stream, StencilOdds& odds, const Cube& cube, Stencils& stencils) {
  const auto code_change = [&](Odds& context, int& last, int value) {
    return last = (last + code_integer(stream, context, value - last)) & Stencil::most;
  };
  int gain = 0;
  int shift = 0;
  for (std::size_t place = 1; place < taps; ++place) {
    if (cells_at(cube, place) == 0) continue;
    Stencil& stencil = stencils[place];
    stencil.gain = code_change(odds.gain, gain, stencil.gain);
    stencil.fitted = stream.bits(stencil.fitted, 1);
    for (std::size_t tap = 1; stencil.fitted && tap < taps; ++tap) {
      if (!has_tap(place, tap) || tap == base_tap(place)) continue;
      stencil.numerators[tap] = code_integer(stream, odds.numerator, stencil.numerators[tap]);
      if (stencil.numerators[tap] != 0)
        stencil.shifts[tap] = code_change(odds.shift, shift, stencil.shifts[tap]);
    }
  }
}

/// A stencil, ready for use.
struct Kernel {
  struct Term {
    std::size_t distance;
    double weight;
  };

  Kernel() = default;
  Kernel(const Cube& cube, std::size_t place, const Stencil& stencil)
      : gain(static_cast<double>(std::uint64_t{2U + stencil.gain % 2} << stencil.gain / 2) / 2),
        inverse_gain(1 / gain) {
    std::array<double, taps> weights{};
    double rest = 1;
#pragma GCC unroll 26
    for (std::size_t tap = 1; tap < taps; ++tap) {
      if (!has_tap(place, tap) || tap == base_tap(place)) continue;
      weights[tap] = stencil.fitted ? static_cast<double>(stencil.numerators[tap]) /
                                          static_cast<double>(std::uint64_t{1} << stencil.shifts[tap])
                                    : plain_weight(tap);
      rest -= weights[tap];
    }
    weights[base_tap(place)] = rest;
#pragma GCC unroll 24
    for (std::size_t tap = taps - 1; tap > 2; --tap) {
      if (weights[tap] != 0) terms.push_back({distance_of(cube, tap), weights[tap]});
    }
    second_left = weights[2];
    left = weights[1];
  }

  double left = 0;
  double second_left = 0;
  double gain = 1;
  double inverse_gain = 1;
  boost::container::static_vector<Term, taps> terms;  ///< From earlier rows.
};

/// Fits by least squares to a sample of the cells that `formula` leaves. `values` is the variable's first.
template <class T>
Stencils fit_stencils(const Cube& cube, const Bits<T>* values, const Formula& formula, Isa isa);

}  // namespace cairn::format::codec
