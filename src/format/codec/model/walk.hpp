// Goes through a frame's variables, rows and cells, writing or reading them as its stream does.
#pragma once

#include <algorithm>
#include <vector>

#include "format/codec/model/stencil.hpp"

namespace cairn::format::codec {

/// Vectors are loaded from so far past the last value. Those lanes are never used.
constexpr std::size_t spare_values = 2 * lanes;

template <class T, class Stream>
class Walk {
 public:
  using U = Bits<T>;

  /// `values` has the variables one after another, behind the cube's margin of zeros.
  Walk(const Cube& cube, U* values, const Stream& stream, Isa isa)
      : cube_(cube),
        values_(values),
        stream_(stream),
        isa_(isa),
        sums_(cube.columns + spare_values),
        spreads_(cube.columns + spare_values),
        results_(cube.columns + spare_values),
        hints_(Stream::writes ? cube.columns + spare_values : 0),
        errors_(std::min(cube.rows + 1, cube.planes * cube.rows) * (cube.columns + 2) + spare_values),
        escapes_(2 * cube.columns + 2 + cube.cells()) {}

  Stream& stream() { return stream_; }

  void code_variable(std::size_t variable) {
    U* const first = values_ + variable * cube_.cells();
    Stencils stencils;
    if constexpr (Stream::writes) {
      formula_ = find_formula<T>(cube_, variable, first, isa_);
      stencils = fit_stencils<T>(cube_, first, formula_, isa_);
    }
    code_formula(stream_, cube_, variable, formula_);
    code_stencils(stream_, stencil_odds_, cube_, stencils);
    for (std::size_t place = 0; place < taps; ++place)
      kernels_[place] = Kernel(cube_, place, stencils[place]);
    with_isa(isa_, [&]() CAIRN_KERNEL {
      for (std::size_t z = 0; z < cube_.planes; ++z) {
        for (std::size_t y = 0; y < cube_.rows; ++y) code_row(first, z, y);
      }
    });
  }

 private:
  /// A row is predicted by the stencils, or each cell says whether it escapes them, or the row is a copy.
  enum RowKind : unsigned { plain, mixed, as_formula, as_above, as_behind, row_kinds };
  enum Escape : unsigned {
    none,
    left,
    above,
    behind,
    in_plane,
    across_rows,
    across_columns,
    by_formula,
    escapes
  };

  /// A miss of this length stands for a value that is stored by itself. That is shorter if the sign is wrong.
  static constexpr int unpredicted = fraction_bits<T> + 3;
  /// A symbol for a length covers so many below the expected one.
  static constexpr int below_expected = 9;
  static constexpr int last_ordinary = unpredicted - 5;
  static constexpr int length_contexts = below_expected + 2 + 6;
  /// What to add to T's exponent field to get a double's.
  static constexpr int exponent_offset = DBL_MAX_EXP - std::numeric_limits<T>::max_exponent;

  struct Row {
    U* values;
    const Kernel* kernels;  ///< For the first cell, the second, and the others.
    double* errors;
    std::uint8_t* escapes;  ///< The last variable's, until they are overwritten.
    bool first;
  };

  /// The errors of a row that is at most a plane back. Each row has its end cells twice.
  double* errors_of(std::size_t slot, std::size_t rows_back = 0) {
    return &errors_[(slot >= rows_back ? slot - rows_back : slot + cube_.rows + 1 - rows_back) *
                        (cube_.columns + 2) +
                    1];
  }

  CAIRN_KERNEL void code_row(U* first, std::size_t z, std::size_t y) {
    const std::size_t columns = cube_.columns;
    const std::size_t cell = z * cube_.plane() + y * columns;
    slot_ = cell == 0 || slot_ == cube_.rows ? 0 : slot_ + 1;
    const Row row{first + cell, &kernels_[9 * least_of<std::size_t>(z, 2) + 3 * least_of<std::size_t>(y, 2)],
                  errors_of(slot_), &escapes_[2 * columns + 2 + cell], cell == 0};
    const double* const near = errors_of(slot_, cell == 0 ? 0 : y > 0 ? 1 : cube_.rows);

    unsigned kind = plain;
    if constexpr (Stream::writes) {
      apply_formula(row.values);
      kind = choose_kind(row.values);
    }
    kind = stream_.symbol(row_odds_[last_kind_][y % 2], kind);
    if (kind >= row_kinds)
      fail(Errc::refused, "a frame has a kind of row that this Cairn does not know: upgrade it");
    last_kind_ = kind;
    if (!Stream::writes && (kind == mixed || kind == as_formula)) apply_formula(row.values);

    if (kind > mixed) {
      if (!Stream::writes) std::copy_n(source_of(kind, row.values), columns, row.values);
      std::fill_n(row.escapes, columns, kind == as_formula ? by_formula : kind == as_above ? above : behind);
      if (row.first) {
        std::fill_n(row.errors, columns, 0);
      } else {
        std::copy_n(near, columns, row.errors);
      }
    } else {
      sum_earlier_rows(row);
      if (row.first) {
        std::fill_n(spreads_.data(), columns, 0);
      } else {
        const double* const far = z > 0 ? errors_of(slot_, cube_.rows) : near;
        spread_errors(near, far, z > 0 && y + 1 < cube_.rows ? errors_of(slot_, cube_.rows - 1) : far);
      }
      if (kind == mixed) {
        code_cells<true>(row);
      } else {
        code_cells<false>(row);
        std::fill_n(row.escapes, columns, none);
      }
    }
    row.errors[-1] = row.errors[0];
    row.errors[columns] = row.errors[columns - 1];
  }

  CAIRN_KERNEL const U* source_of(unsigned kind, const U* row) const {
    return kind == as_formula ? results_.data() : row - (kind == as_above ? cube_.columns : cube_.plane());
  }

  CAIRN_KERNEL void apply_formula(const U* row) {
    constexpr U infinite = low_bits(~U{0}, exponent_bits<T>) << fraction_bits<T>;
    for (std::size_t x = 0; x < cube_.columns; x += lanes) {
      const auto result = (Vector<U>)evaluate<T>(
          formula_, [&](std::size_t distance) CAIRN_KERNEL { return get<Vector<T>>(row + x - distance); });
      put(&results_[x], result & (Vector<U>)((result & infinite) != infinite));
    }
  }

  /// The part of each prediction that does not wait for the cell before.
  CAIRN_KERNEL void sum_earlier_rows(const Row& row) {
    const auto eight = [](const U* from) CAIRN_KERNEL {
      return __builtin_convertvector(get<Vector<T>>(from), Vector<double>);
    };
    for (std::size_t x = 2; x < cube_.columns; x += 2 * lanes) {
      Vector<double> low{}, high{};
      for (const auto& [distance, weight] : row.kernels[2].terms) {
        low += weight * eight(row.values + x - distance);
        high += weight * eight(row.values + x + lanes - distance);
      }
      put(&sums_[x], low);
      put(&sums_[x + lanes], high);
    }
    for (std::size_t x = 0; x < least_of<std::size_t>(2, cube_.columns); ++x) {
      double sum = 0;
      for (const auto& [distance, weight] : row.kernels[x].terms)
        sum += weight * get<T>(row.values + x - distance);
      sums_[x] = sum;
    }
  }

  /// The part of each expected error that comes from earlier rows.
  CAIRN_KERNEL void spread_errors(const double* near, const double* far, const double* beyond) {
    for (std::size_t x = 0; x < cube_.columns; x += lanes) {
      const auto at = [x](const double* errors) CAIRN_KERNEL { return get<Vector<double>>(errors + x); };
      const Vector<double> sides = (at(near - 1) + at(near + 1)) + (at(far - 1) + at(far + 1));
      put(&spreads_[x], (at(near) + at(far)) * 0.1875 + (sides + at(beyond)) * 0.078125);
    }
  }

  /// What an escape predicts for the cell or cells at `at`, as V, which is T or a vector of them.
  template <class V>
  CAIRN_KERNEL V computed(unsigned escape, const U* at, const U* result) const {
    if (escape == by_formula) return formula_.adds_left ? get<V>(result) + get<V>(at - 1) : get<V>(result);
    const std::size_t a = escape == across_columns ? cube_.columns : 1;
    const std::size_t b = escape == in_plane ? cube_.columns : cube_.plane();
    return get<V>(at - a) + (get<V>(at - b) - get<V>(at - a - b));
  }

  CAIRN_KERNEL const U* copied(unsigned escape, const U* at) const {
    return at - (escape == left ? 1 : escape == above ? cube_.columns : cube_.plane());
  }

  CAIRN_KERNEL U escaped(unsigned escape, const U* row, std::size_t x) const {
    return escape <= behind ? *copied(escape, row + x) : settled(computed<T>(escape, row + x, &results_[x]));
  }

  /// Also notes for each cell the escape that comes nearest, if any is nearly exact.
  CAIRN_KERNEL unsigned choose_kind(const U* row) {
    const std::size_t columns = cube_.columns;
    for (const unsigned kind : {as_formula, as_above, as_behind}) {
      const U* const source = source_of(kind, row);
      if (*row == *source && std::equal(row, row + columns, source)) return kind;
    }
    constexpr U nearly_exact = sizeof(T) == 8 ? 1 << 12 : 1 << 2;
    Vector<U> any{};
    for (std::size_t x = 0; x < columns; x += lanes) {
      const auto values = get<Vector<U>>(row + x);
      Vector<U> hints{};
      Vector<U> bar = Vector<U>{} + (U{1} << (formula_miss_bits<T> - 1));
#pragma GCC unroll 8
      for (unsigned turn = 0; turn < by_formula; ++turn) {
        const unsigned escape = turn == 0 ? by_formula : turn;
        const Vector<U> miss = miss_of<U>(
            values, escape <= behind ? get<Vector<U>>(copied(escape, row + x))
                                     : (Vector<U>)computed<Vector<T>>(escape, row + x, &results_[x]));
        hints = miss < bar ? Vector<U>{} + escape : hints;
        bar = least_of(least_of(bar, miss >> 1), Vector<U>{} + nearly_exact);
      }
      put(&hints_[x], hints);
      any |= hints & (Vector<U>)(Vector<U>{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<U>(columns - x));
    }
    return or_lanes(any) != 0 ? mixed : plain;
  }

  template <bool may_escape>
  CAIRN_KERNEL void code_cells(const Row row) {
    // Stores of bytes could change any member, for all that the compiler knows.
    Stream stream = stream_;
    const std::size_t columns = cube_.columns;
    const double* const sums = sums_.data();
    const double* const spreads = spreads_.data();
    const double own_share = row.first ? 1 : 0.25;
    double error = spreads[0];
    double last = 0;
    double second_last = 0;
    int last_length = last_length_;
    for (std::size_t x = 0; x < columns; ++x) {
      const Kernel& kernel = row.kernels[least_of<std::size_t>(x, 2)];
      const U predicted =
          settled(static_cast<T>(sums[x] + kernel.second_left * second_last + kernel.left * last));
      U value = Stream::writes ? row.values[x] : 0;

      unsigned escape = none;
      if constexpr (may_escape) {
        U guess = 0;
        if (Stream::writes && hints_[x] != none) {
          guess = escaped(hints_[x], row.values, x);
          const U miss = miss_of<U>(value, guess);
          if (miss <= least_of<U>(miss_of<U>(value, predicted) >> 4, U{1} << formula_miss_bits<T>))
            escape = hints_[x];
        }
        std::uint8_t* const at = row.escapes + x;
        const unsigned elsewhere = *at != none ? *at : *(at - 2 * columns);
        const unsigned before = (at[-1] != none) + (at[-1] == by_formula);
        escape = stream.symbol(escape_odds_[at[-2]][elsewhere][before], escape);
        if (escape >= escapes)
          fail(Errc::refused, "a frame has a kind of cell that this Cairn does not know: upgrade it");
        *at = escape;
        if (escape != none) {
          if (!Stream::writes) guess = escaped(escape, row.values, x);
          const U miss = code_natural(stream, miss_odds_[escape][least_of((last_length + 3) / 4, 4)],
                                      miss_of<U>(value, guess), greatest_of(last_length - 10, 0));
          last_length = std::bit_width(miss);
          if (!Stream::writes) value = corrected(guess, miss);
        }
      }
      if (escape == none) {
        value = code_value(stream, value, predicted, (spreads[x] + own_share * error) * kernel.gain);
      }

      if (!Stream::writes) row.values[x] = value;
      second_last = last;
      last = std::bit_cast<T>(value);
      error = std::abs(last - std::bit_cast<T>(predicted)) * kernel.inverse_gain;
      if (!(error < 0x1p1000)) [[unlikely]]
        error = 0;
      row.errors[x] = error;
    }
    last_length_ = last_length;
    stream_ = stream;
  }

  CAIRN_KERNEL U code_value(Stream& stream, U value, U predicted, double expected_error) {
    const int half_bits = std::bit_cast<std::uint64_t>(expected_error) >> 51;
    const int expected_exponent = (half_bits >> 1) - exponent_offset;
    int expected = expected_exponent - exponent_of<T>(predicted) + fraction_bits<T> + 2;
    int context = below_expected + (half_bits & 1);
    int lowest = expected - below_expected;
    if (expected < below_expected || expected > last_ordinary) {
      expected = std::clamp(expected, 0, last_ordinary + 6);
      context = expected < below_expected ? expected : expected - last_ordinary + below_expected + 1;
      lowest = std::clamp(lowest, 0, last_ordinary - below_expected);
    }
    const U miss = miss_of<U>(value, predicted);
    const int length = code_near(stream, length_odds_[context],
                                 least_of<int>(std::bit_width(miss), unpredicted), lowest, length_bits);
    if (length < unpredicted) [[likely]] {
      const U tail = code_tail(stream, miss, length);
      return Stream::writes ? value : corrected(predicted, tail);
    }
    const U exponent = code_near(stream, exponent_odds_, exponent_of<T>(value),
                                 expected_exponent - below_expected, exponent_bits<T>);
    const U sign = stream.bits(value >> (bits_of<U> - 1), 1);
    return sign << (bits_of<U> - 1) | low_bits(exponent, exponent_bits<T>) << fraction_bits<T> |
           stream.bits(value, fraction_bits<T>);
  }

  const Cube cube_;
  U* const values_;
  Stream stream_;
  const Isa isa_;

  Formula formula_;
  std::array<Kernel, taps> kernels_;

  // For each cell of the row.
  std::vector<double> sums_;
  std::vector<double> spreads_;
  std::vector<U> results_;
  std::vector<U> hints_;

  std::vector<double> errors_;  ///< A ring of a plane and a row.
  std::size_t slot_ = 0;
  std::vector<std::uint8_t> escapes_;
  unsigned last_kind_ = plain;
  int last_length_ = 0;

  StencilOdds stencil_odds_;
  Odds row_odds_[row_kinds][2];
  Odds escape_odds_[escapes][escapes][3];
  Odds miss_odds_[escapes][5];
  Odds length_odds_[length_contexts];
  Odds exponent_odds_;
};

}  // namespace cairn::format::codec
