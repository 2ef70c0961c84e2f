// Solvers store sums, products and quotients of their variables, energies, norms and fields without
// divergence. Each such kind is tried over every choice of earlier variables, times any constant.
#include <algorithm>
#include <numeric>
#include <optional>

#include "format/codec/model/samples.hpp"

namespace cairn::format::codec {
namespace {

Formula joined(Formula left, const Formula& right, Operation operation) {
  left.steps.insert(left.steps.end(), right.steps.begin(), right.steps.end());
  left.steps.push_back({operation});
  return left;
}

Formula operator+(const Formula& a, const Formula& b) { return joined(a, b, Operation::add); }
Formula operator-(const Formula& a, const Formula& b) { return joined(a, b, Operation::subtract); }
Formula operator*(const Formula& a, const Formula& b) { return joined(a, b, Operation::multiply); }
Formula operator/(const Formula& a, const Formula& b) { return joined(a, b, Operation::divide); }

template <class T>
class FormulaSearch {
 public:
  FormulaSearch(const Cube& cube, std::size_t variable, const Bits<T>* values, Isa isa)
      : cube_(cube), variable_(variable), values_(values), isa_(isa) {}

  Formula run(double least_share) {
    if (variable_ == 0 || !choose_probes()) return {};
    int worth = 0;
    for (const Probes& batch : probes_)
      worth = std::accumulate(batch.worth.begin(), batch.worth.end(), worth);
    most_saved_ = std::max(most_saved_, static_cast<int>(least_share * worth));
    const std::size_t first = variable_ - std::min(variable_, 4 * most_paired);
    for (std::size_t a = first; a < variable_; ++a) try_alone(a);
    const std::size_t first_paired = variable_ - std::min(variable_, most_paired);
    for (std::size_t a = first_paired; a < variable_; ++a) {
      try_runs_from(a);
      for (std::size_t b = first_paired; b < variable_; ++b) try_pair(a, b);
    }
    for (std::size_t density = first_paired; density < variable_; ++density) {
      for (std::size_t axes = 1; axes <= 3 && density + axes < variable_; ++axes) try_energies(density, axes);
    }
    try_divergences();
    return best_;
  }

 private:
  using U = Bits<T>;
  static constexpr std::size_t batches = 4;
  static constexpr int bits_to_escape = 3;

  struct Probes {
    EightCells cells;
    std::array<T, lanes> values;
    std::array<int, lanes> worth;  ///< About the bits that each takes without a formula.
  };

  /// Cells that their neighbours do not give away. There may be too few.
  bool choose_probes() {
    constexpr std::size_t wanted = batches * lanes;
    std::size_t found = 0;
    for (std::size_t n = 0; n < 8 * wanted && found < wanted; ++n) {
      const std::size_t cell = sample_cell(cube_, n);
      const U* const at = values_ + cell;
      const auto back = [&](std::size_t distance) { return get<T>(at - distance); };
      const std::size_t row = cube_.columns, plane = cube_.plane();
      U miss = ~U{0};
      for (const T guess : {back(1), back(row), back(plane), back(1) + (back(row) - back(row + 1))})
        miss = std::min(miss, miss_of<U>(*at, settled(guess)));
      if (std::bit_width(miss) <= bits_to_escape || !std::isfinite(back(0))) continue;
      Probes& batch = probes_[found / lanes];
      batch.cells[found % lanes] = cell;
      batch.values[found % lanes] = back(0);
      batch.worth[found++ % lanes] = std::bit_width(miss);
    }
    return found == wanted;
  }

  Formula load(std::size_t variable, std::ptrdiff_t offset = 0) const {
    return {{{Operation::load, (variable_ - variable) * cube_.cells() - offset}}};
  }
  static Formula constant(T value) { return {{{Operation::constant, std::bit_cast<U>(value)}}}; }

  void try_alone(std::size_t a) {
    try_scaled(load(a));
    // A ratio that is constant within each material.
    for (const std::ptrdiff_t step : {std::size_t{cube_.columns}, cube_.plane()})
      try_exactly(load(a) * (load(variable_, -step) / load(a, -step)));
  }

  /// Sums of species, what they leave of one, and norms.
  void try_runs_from(std::size_t first) {
    Formula sum = load(first);
    Formula rest = constant(1) - sum;
    Formula squares = sum * sum;
    try_scaled(rest);
    for (std::size_t next = first + 1; next < variable_; ++next) {
      try_scaled(sum = sum + load(next));
      if (try_scaled(constant(1) - sum)) try_exactly(rest - load(next));
      rest = rest - load(next);
      if (next > first + 2) continue;
      try_scaled(squares = squares + load(next) * load(next));
      try_scaled(joined(squares, {}, Operation::root));
    }
  }

  void try_pair(std::size_t first, std::size_t second) {
    const Formula a = load(first), b = load(second);
    if (first <= second) {
      if (const auto factor = try_scaled(a * b)) {
        try_around(*factor, [&](const Formula& c) { return c * a * b; });
        try_around(*factor, [&](const Formula& c) { return c * b * a; });
      }
    }
    if (first < second) {
      try_scaled(a + b);
      try_scaled(a - b);
    }
    if (const auto factor = first == second ? std::nullopt : try_scaled(a / b)) {
      try_scaled(constant(1) / b * a);
      try_around(*factor, [&](const Formula& c) { return c * a / b; });
      try_around(1 / *factor, [&](const Formula& c) { return a / (b * c); });
    }
  }

  /// A density is followed by momenta or velocities. Solvers round the kinetic energy in several ways.
  void try_energies(std::size_t density, std::size_t axes) {
    const Formula rho = load(density), half = constant(0.5);
    Formula squares = load(density + 1) * load(density + 1);
    for (std::size_t axis = 2; axis <= axes; ++axis)
      squares = squares + load(density + axis) * load(density + axis);
    const Formula of_momenta = half * squares / rho;
    const Formula of_velocities = half * rho * squares;
    try_scaled(of_momenta);
    try_scaled(of_velocities);
    for (std::size_t other = density + axes + 1; other < variable_; ++other) {
      const Formula energy = load(other);
      for (const Operation sign : {Operation::subtract, Operation::add}) {
        if (try_scaled(joined(energy, of_momenta, sign)))
          try_scaled(joined(energy, half / rho * squares, sign));
        try_scaled(joined(energy, of_velocities, sign));
      }
    }
  }

  /// This variable is the last component of a field on a staggered grid, with either order of axes.
  void try_divergences() {
    boost::container::static_vector<std::ptrdiff_t, 3> steps;
    if (cube_.planes > 1) steps.push_back(cube_.plane());
    if (cube_.rows > 1) steps.push_back(cube_.columns);
    steps.push_back(1);
    if (steps.size() < 2 || variable_ + 1 < steps.size()) return;
    for (int order = 0; order < 2; ++order, std::ranges::reverse(steps)) {
      const std::ptrdiff_t own = steps.back();
      for (const bool forward : {false, true}) {
        Formula formula = own == 1 ? constant(0) : load(variable_, -own);
        for (std::size_t axis = 0; axis + 1 < steps.size(); ++axis) {
          const std::size_t component = variable_ + 1 - steps.size() + axis;
          const std::ptrdiff_t high = forward ? steps[axis] - own : 0;
          formula = formula - (load(component, high) - load(component, high - steps[axis]));
        }
        formula.adds_left = own == 1;
        try_exactly(formula);
      }
    }
  }

  /// If the variable is a multiple of `core` at several probes, tries that, and returns the factor.
  std::optional<T> try_scaled(const Formula& core) {
    constexpr T tolerance = sizeof(T) == 8 ? 0x1p-36 : 0x1p-20;
    std::array<T, lanes> ratios;
    with_isa(isa_, [&]() CAIRN_KERNEL {
      put(ratios.data(),
          get<Vector<T>>(probes_[0].values.data()) / evaluate_at<T>(core, values_, probes_[0].cells));
    });
    for (std::size_t lane = 0; lane < lanes / 2; ++lane) {
      const T ratio = ratios[lane];
      const auto agrees = [&](T other) { return std::abs(other - ratio) < tolerance * std::abs(ratio); };
      if (std::ranges::count_if(ratios, agrees) < 3) continue;
      if (agrees(1)) {
        try_exactly(core);
      } else {
        try_around(ratio, [&](const Formula& c) { return core * c; });
        try_around(1 / ratio, [&](const Formula& c) { return core / c; });
      }
      return ratio;
    }
    return std::nullopt;
  }

  /// A constant that was worked out from rounded values may be a few floats off.
  template <class Make>
  void try_around(T guess, const Make& make) {
    for (U miss = 0; miss < 5; ++miss)
      try_exactly(make(constant(std::bit_cast<T>(corrected(std::bit_cast<U>(guess), miss)))));
  }

  void try_exactly(const Formula& formula) {
    for (const auto& [operation, operand] : formula.steps) {
      if (operation == Operation::load && !within_reach(cube_, variable_, operand)) return;
    }
    if (tries_left_ == 0) return;
    --tries_left_;
    int saved = 0;
    with_isa(isa_, [&]() CAIRN_KERNEL {
      for (const Probes& batch : probes_) {
        const auto lengths = miss_lengths<T>(get<Vector<T>>(batch.values.data()),
                                             evaluate_at<T>(formula, values_, batch.cells));
        for (std::size_t lane = 0; lane < lanes; ++lane) {
          const int length = lengths[lane];
          if (length < formula_miss_bits<T>)
            saved += std::max(0, batch.worth[lane] - length - bits_to_escape) + (length == 0);
        }
        if (saved == 0) return;
      }
    });
    if (saved <= most_saved_) return;
    most_saved_ = saved;
    best_ = formula;
  }

  const Cube& cube_;
  const std::size_t variable_;
  const U* const values_;
  const Isa isa_;
  std::array<Probes, batches> probes_{};
  int most_saved_ = 2 * batches * lanes;  ///< Less than two bits a cell may be chance.
  /// With few distinct values, nearly every formula looks like a multiple.
  std::size_t tries_left_ = 256 + cube_.cells() / 16;
  Formula best_;
};

}  // namespace

template <class T>
Formula find_formula(const Cube& cube, std::size_t variable, const Bits<T>* values, Isa isa,
                     double least_share) {
  return FormulaSearch<T>(cube, variable, values, isa).run(least_share);
}

template Formula find_formula<float>(const Cube&, std::size_t, const Bits<float>*, Isa, double);
template Formula find_formula<double>(const Cube&, std::size_t, const Bits<double>*, Isa, double);

}  // namespace cairn::format::codec
