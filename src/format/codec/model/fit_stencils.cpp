// One matrix of products, from cells that have every tap, serves all 27 places: each solves it for the taps
// that it has.
#include <algorithm>

#include "format/codec/model/samples.hpp"
#include "format/codec/model/stencil.hpp"

namespace cairn::format::codec {
namespace {

using PerTap = std::array<double, 32>;

/// Sums over the samples of (tap i - cell) * (tap j - cell), each sample divided by its roughness.
struct Products {
  std::array<PerTap, taps> sums{};
  std::size_t samples = 0;
  std::size_t place = 0;  ///< Of the samples.
};

constexpr std::size_t batch_vectors = 8;
using SampleBatch = Vector<double>[taps][batch_vectors];

CAIRN_KERNEL inline Vector<double> magnitude(Vector<double> value) {
  return (Vector<double>)((Vector<std::uint64_t>)value << 1 >> 1);
}

/// Fills a column of the batch, and returns how many of its cells count. Those that an escape will catch, or
/// that have neighbours which are not finite, become zeros.
template <class T>
CAIRN_KERNEL inline std::size_t take_samples(const Cube& cube, std::size_t place, const Bits<T>* values,
                                             const Formula& formula, const EightCells& cells,
                                             SampleBatch& batch, std::size_t column) {
  Vector<double> corner[taps];
  Vector<double> total{};
#pragma GCC unroll 27
  for (std::size_t tap = 0; tap < taps; ++tap) {
    corner[tap] = Vector<double>{};
    if (has_tap(place, tap))
      corner[tap] =
          __builtin_convertvector(gather<T>(values - distance_of(cube, tap), cells), Vector<double>);
    total += magnitude(corner[tap] - corner[0]);
  }
  const auto plain_error = [&](std::size_t tap) CAIRN_KERNEL {
    const Vector<double>* const at = corner + tap;
    return magnitude((at[0] - at[1]) - (at[3] - at[4]) - (at[9] - at[10]) + (at[12] - at[13]));
  };
  const Vector<double> error = plain_error(0);
  // A cell whose errors are all small by chance must not outweigh the rest.
  Vector<double> scale = 1 / (error / 2 + total / 4096 + plain_error(1) + plain_error(3) + plain_error(9));
  const auto misses = miss_lengths<T>(gather<T>(values, cells), evaluate_at<T>(formula, values, cells));
  constexpr double rounding = sizeof(T) == 8 ? 1e-14 : 0;
  Vector<std::uint64_t> kept{};
  std::size_t count = 0;
  for (std::size_t lane = 0; lane < lanes; ++lane) {
    const bool counts = error[lane] > rounding * std::abs(corner[0][lane]) &&
                        total[lane] * scale[lane] < 1e100 && misses[lane] >= formula_miss_bits<T>;
    kept[lane] = -std::uint64_t{counts};
    count += counts;
  }
  for (std::size_t tap = 1; tap < taps; ++tap)
    batch[tap][column] = (Vector<double>)((Vector<std::uint64_t>)((corner[tap] - corner[0]) * scale) & kept);
  return count;
}

template <class T>
CAIRN_KERNEL inline void sum_products(const Cube& cube, const Bits<T>* values, const Formula& formula,
                                      Products& products) {
  const std::size_t place = inner_place(cube);
  products.place = place;
  const std::size_t wanted = std::clamp<std::size_t>(cube.cells() / 24, 256, 3072);
  SampleBatch batch;
  for (std::size_t n = 0; n < std::min(wanted, cube.cells());) {
    std::size_t count = 0;
    for (std::size_t column = 0; column < batch_vectors; ++column) {
      EightCells cells;
      for (std::size_t& cell : cells) cell = sample_cell(cube, n++);
      count += take_samples<T>(cube, place, values, formula, cells, batch, column);
    }
    products.samples += count;
    if (products.samples * 32 < n && n >= 128) return;
    for (std::size_t i = 1; i < taps; ++i) {
      for (std::size_t j = 1; j <= i; ++j) {
        Vector<double> sum = batch[i][0] * batch[j][0];
#pragma GCC unroll 8
        for (std::size_t column = 1; column < batch_vectors; ++column)
          sum += batch[i][column] * batch[j][column];
        const double total =
            ((sum[0] + sum[4]) + (sum[2] + sum[6])) + ((sum[1] + sum[5]) + (sum[3] + sum[7]));
        products.sums[j][i] = products.sums[i][j] += total;
      }
    }
  }
}

/// The squared error of the plain weights.
double plain_error(const Products& products, std::size_t place) {
  double error = 0;
  for (const std::size_t i : {1, 3, 4, 9, 10, 12, 13}) {
    for (const std::size_t j : {1, 3, 4, 9, 10, 12, 13}) {
      if (has_tap(place, i) && has_tap(place, j))
        error += plain_weight(i) * plain_weight(j) * products.sums[i][j];
    }
  }
  return error;
}

/// Takes the most useful tap next, by a partial Cholesky factorisation, while taps pay for their bits.
/// Returns the squared error.
CAIRN_KERNEL inline double solve(const Products& products, std::size_t place, double cells,
                                 Stencil& stencil) {
  constexpr double bits_of_a_tap = 16;
  constexpr int patience = 2;
  const std::size_t base = base_tap(place);
  const PerTap& with_base = products.sums[base];
  const double base_error = with_base[base];
  // Of each tap less the base: its square, and its product with the target, both less what is explained.
  PerTap squares{}, targets{}, floors{};
  for (std::size_t tap = 1; tap < taps; ++tap) {
    squares[tap] = products.sums[tap][tap] - 2 * with_base[tap] + base_error;
    targets[tap] = base_error - with_base[tap];
    const bool usable = tap != base && has_tap(place, tap) && has_tap(products.place, tap);
    floors[tap] = usable ? 1e-14 * (products.sums[tap][tap] + base_error) : HUGE_VAL;
  }
  const double least_share = 1 - std::exp2(-2 * (bits_of_a_tap / cells + 1.5 / products.samples));

  struct Pivot {
    std::size_t tap;
    double target;
    PerTap column;
  };
  std::array<Pivot, taps> pivots;
  std::size_t kept = 0;
  double error = base_error;
  double kept_error = error;
  for (std::size_t count = 0; count <= kept + patience; ++count) {
    PerTap gains;
    for (std::size_t tap = 0; tap < gains.size(); ++tap)
      gains[tap] = targets[tap] * targets[tap] / squares[tap];
    std::size_t best = 0;
    double gain = 0;
    for (std::size_t tap = 1; tap < taps; ++tap) {
      if (squares[tap] > floors[tap] && gains[tap] > gain) gain = gains[best = tap];
    }
    if (best == 0) break;
    const double inverse = 1 / std::sqrt(squares[best]);
    Pivot& pivot = pivots[count];
    pivot.tap = best;
    pivot.target = targets[best] * inverse;
    for (std::size_t at = 0; at < gains.size(); at += lanes) {
      const auto part = [&](const PerTap& all) CAIRN_KERNEL { return get<Vector<double>>(&all[at]); };
      Vector<double> column = part(products.sums[best]) - part(with_base) - (with_base[best] - base_error);
      for (std::size_t i = 0; i < count; ++i) column -= pivots[i].column[best] * part(pivots[i].column);
      column *= inverse;
      put(&pivot.column[at], column);
      put(&squares[at], part(squares) - column * column);
      put(&targets[at], part(targets) - column * pivot.target);
    }
    floors[best] = HUGE_VAL;
    const bool pays = gain >= least_share * error;
    error = std::max(error - gain, 1e-15 * base_error);
    if (pays) kept = count + 1, kept_error = error;
  }

  // Each weight is as coarse as its cells allow, and those that are solved after it make up for its rounding.
  PerTap weights{};
  for (std::size_t i = kept; i-- > 0;) {
    const auto& [tap, target, column] = pivots[i];
    double weight = target;
    for (std::size_t j = i + 1; j < kept; ++j) weight -= column[pivots[j].tap] * weights[j];
    weight /= column[tap];
    const double step = std::sqrt(12 * kept_error / cells) / column[tap];
    if (!(std::abs(weight) < 0x1p12 && std::isnormal(step))) return HUGE_VAL;
    stencil.shifts[tap] = std::clamp(-std::ilogb(step) - 1, 0, 40);
    const auto denominator = static_cast<double>(std::uint64_t{1} << stencil.shifts[tap]);
    stencil.numerators[tap] = std::llrint(weight * denominator);
    weights[i] = static_cast<double>(stencil.numerators[tap]) / denominator;
  }
  return kept_error;
}

}  // namespace

template <class T>
Stencils fit_stencils(const Cube& cube, const Bits<T>* values, const Formula& formula, Isa isa) {
  constexpr std::size_t least_samples = 32;
  constexpr std::size_t least_cells = 6;
  Stencils stencils;
  Products products;
  with_isa(isa, [&]() CAIRN_KERNEL { sum_products<T>(cube, values, formula, products); });
  if (products.samples < least_samples) return stencils;
  double least_error = 0;
  for (std::size_t place = products.place; place > 0; --place) {
    const std::size_t cells = cells_at(cube, place);
    if (cells == 0 || !has_tap(products.place, place)) continue;
    Stencil& stencil = stencils[place];
    double error = plain_error(products, place);
    if (cells >= least_cells) {
      const double fitted =
          with_isa(isa, [&]() CAIRN_KERNEL { return solve(products, place, cells, stencil); });
      stencil.fitted = fitted < error;
      if (stencil.fitted) error = fitted;
    }
    if (place == products.place) least_error = error;
    if (const double ratio = error / least_error; ratio > 1)
      stencil.gain = std::lrint(std::min<double>(std::log2(ratio), Stencil::most));
  }
  return stencils;
}

template Stencils fit_stencils<float>(const Cube&, const Bits<float>*, const Formula&, Isa);
template Stencils fit_stencils<double>(const Cube&, const Bits<double>*, const Formula&, Isa);

}  // namespace cairn::format::codec
