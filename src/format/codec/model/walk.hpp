// Goes through a frame's variables, rows and cells, writing or reading them as its stream does.
#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.hpp"
#include "format/codec/model/guide.hpp"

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
        predictions_(cube.columns + spare_values),
        exponents_(cube.columns + spare_values),
        contexts_(cube.columns + spare_values),
        choices_(Stream::writes ? cube.columns + spare_values : 0),
        misses_(choices_.size()),
        escape_misses_(choices_.size()),
        plans_(choices_.size()),
        residuals_(Buffer::allocate(cube.bytes() + spare_values * sizeof(T))),
        errors_(std::min(cube.rows + 1, cube.planes * cube.rows) * (cube.columns + 1 + lanes) + spare_values),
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
    T* const residuals = reinterpret_cast<T*>(residuals_.data()) + variable * cube_.cells();
    if constexpr (Stream::writes)
      guide_ = fit_guide<T>(cube_, variable, first, residuals, kernels_[inner_place(cube_)]);
    code_guide(stream_, variable, guide_);
    with_isa(isa_, [&]() CAIRN_KERNEL {
      for (std::size_t z = 0; z < cube_.planes; ++z) {
        for (std::size_t y = 0; y < cube_.rows; ++y) code_row(first, residuals, z, y);
      }
    });
  }

 private:
  using Ints = Vector<std::int32_t>;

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
  static constexpr int last_lowest = last_ordinary - below_expected;
  static constexpr int length_contexts = below_expected + 2 + 6;
  /// What to add to T's exponent field to get a double's.
  static constexpr int exponent_offset = DBL_MAX_EXP - std::numeric_limits<T>::max_exponent;

  struct Row {
    U* values;
    T* residuals;
    const U* near;          ///< The row above, or else the one a plane back.
    const Kernel* kernels;  ///< For the first cell, the second, and the others.
    double* errors;
    std::uint8_t* escapes;  ///< The last variable's, until they are overwritten.
    bool first;
  };

  /// What code_value would write for a cell, if that is just one symbol and a tail.
  struct Plan {
    std::uint8_t context, symbol, tail_bits, unusual;
  };

  /// The errors of a row that is at most a plane back. Each row has its end cells twice, and room for a
  /// vector.
  double* errors_of(std::size_t slot, std::size_t rows_back = 0) {
    return &errors_[(slot >= rows_back ? slot - rows_back : slot + cube_.rows + 1 - rows_back) *
                        (cube_.columns + 1 + lanes) +
                    1];
  }

  CAIRN_KERNEL void code_row(U* first, T* residuals, std::size_t z, std::size_t y) {
    const std::size_t columns = cube_.columns;
    const std::size_t cell = z * cube_.plane() + y * columns;
    slot_ = cell == 0 || slot_ == cube_.rows ? 0 : slot_ + 1;
    const Row row{first + cell,
                  residuals + cell,
                  first + cell - (y > 0 ? columns : cube_.plane()),
                  &kernels_[9 * least_of<std::size_t>(z, 2) + 3 * least_of<std::size_t>(y, 2)],
                  errors_of(slot_),
                  &escapes_[2 * columns + 2 + cell],
                  cell == 0};
    const double* const near = errors_of(slot_, cell == 0 ? 0 : y > 0 ? 1 : cube_.rows);

    unsigned kind = plain;
    if constexpr (Stream::writes) {
      apply_formula(row.values);
      kind = choose_kind(row);
    }
    kind = stream_.symbol(row_odds_[last_kind_][y % 2], kind);
    if (kind >= row_kinds)
      fail(Errc::refused, "a frame has a kind of row that this Cairn does not know: upgrade it");
    last_kind_ = kind;
    if (!Stream::writes && (kind == mixed || kind == as_formula)) apply_formula(row.values);

    if (kind > mixed) {
      if (!Stream::writes) std::copy_n(source_of(kind, row.values), columns, row.values);
      std::fill_n(row.escapes, columns, kind == as_formula ? by_formula : kind == as_above ? above : behind);
      std::fill_n(row.residuals, columns, 0);
      if (row.first) {
        std::fill_n(row.errors, columns, 0);
      } else {
        std::copy_n(near, columns, row.errors);
      }
    } else {
      if (!Stream::writes) sum_earlier_rows(row);
      if (!row.first) {
        const double* const far = z > 0 ? errors_of(slot_, cube_.rows) : near;
        spread_errors(near, far, z > 0 && y + 1 < cube_.rows ? errors_of(slot_, cube_.rows - 1) : far);
      }
      // No cell's context waits for the cell before. The first row has only its own earlier cells to go by.
      for (std::size_t begin = 0, end = 0; begin < columns; begin = end) {
        end = row.first ? least_of(begin + lanes, columns) : columns;
        if (row.first) spread_along(row, begin);
        expect_lengths(row, begin, end);
        kind == mixed ? code_cells<true>(row, begin, end) : code_cells<false>(row, begin, end);
        note_errors(row, begin, end);
      }
      if (kind == plain) std::fill_n(row.escapes, columns, none);
    }
    row.errors[-1] = row.errors[0];
    row.errors[columns] = row.errors[columns - 1];
  }

  CAIRN_KERNEL const U* source_of(unsigned kind, const U* row) const {
    return kind == as_formula ? results_.data() : row - (kind == as_above ? cube_.columns : cube_.plane());
  }

  static CAIRN_KERNEL Vector<U> settled_lanes(Vector<T> values) {
    constexpr U infinite = low_bits(~U{0}, exponent_bits<T>) << fraction_bits<T>;
    return (Vector<U>)values & (Vector<U>)(((Vector<U>)values & infinite) != infinite);
  }

  static CAIRN_KERNEL Ints exponents_of(Vector<U> values) {
    return __builtin_convertvector(values << 1 >> (fraction_bits<T> + 1), Ints);
  }

  static CAIRN_KERNEL Vector<double> eight(const void* from) {
    return __builtin_convertvector(get<Vector<T>>(from), Vector<double>);
  }

  /// A field of the kernels of eight cells from `x` on, which is a multiple of eight.
  static CAIRN_KERNEL Vector<double> of_kernels(const Row& row, std::size_t x, double Kernel::* field) {
    Vector<double> all = row.kernels[2].*field - Vector<double>{};
    if (x == 0) all[0] = row.kernels[0].*field, all[1] = row.kernels[1].*field;
    return all;
  }

  CAIRN_KERNEL void apply_formula(const U* row) {
    for (std::size_t x = 0; x < cube_.columns; x += lanes) {
      const auto result = evaluate<T>(
          formula_, [&](std::size_t distance) CAIRN_KERNEL { return get<Vector<T>>(row + x - distance); });
      put(&results_[x], settled_lanes(result));
    }
  }

  template <std::size_t count>
  CAIRN_KERNEL void sum_vectors(const Row& row, std::size_t x) {
    Vector<double> sums[count]{};
    for (const auto& [distance, weight] : row.kernels[2].terms) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < count; ++i)
        sums[i] += weight * eight(row.values + x + i * lanes - distance);
    }
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i) put(&sums_[x + i * lanes], sums[i]);
  }

  /// The part of each prediction that does not wait for the cell before.
  CAIRN_KERNEL void sum_earlier_rows(const Row& row) {
    // Each sum is a chain, so the more go through the terms together, the less they wait.
    std::size_t from = 2;
    for (; from + 5 * lanes < cube_.columns; from += 4 * lanes) sum_vectors<4>(row, from);
    switch ((cube_.columns + lanes - 1 - from) / lanes) {
      case 1:
        sum_vectors<1>(row, from);
        break;
      case 2:
        sum_vectors<2>(row, from);
        break;
      case 3:
        sum_vectors<3>(row, from);
        break;
      case 4:
        sum_vectors<4>(row, from);
        break;
      case 5:
        sum_vectors<5>(row, from);
        break;
      default:
        break;
    }
    for (std::size_t x = 0; x < least_of<std::size_t>(2, cube_.columns); ++x) {
      double sum = 0;
      for (const auto& [distance, weight] : row.kernels[x].terms)
        sum += weight * get<T>(row.values + x - distance);
      sums_[x] = sum;
    }
    const T* const guiding = row.residuals - guide_.back * cube_.cells();
    for (std::size_t x = 0; guide_.back > 0 && x < cube_.columns; x += lanes)
      put(&sums_[x], get<Vector<double>>(&sums_[x]) + double{guide_.weight} * eight(guiding + x));
  }

  /// The part of each expected error that comes from earlier rows.
  CAIRN_KERNEL void spread_errors(const double* near, const double* far, const double* beyond) {
    for (std::size_t x = 0; x < cube_.columns; x += lanes) {
      const auto at = [x](const double* errors) CAIRN_KERNEL { return get<Vector<double>>(errors + x); };
      const Vector<double> sides = (at(near - 1) + at(near + 1)) + (at(far - 1) + at(far + 1));
      put(&spreads_[x], (at(near) + at(far)) * 0.25 + (sides + at(beyond)) * 0.09375);
    }
  }

  CAIRN_KERNEL void spread_along(const Row& row, std::size_t x) {
    double sum = 0;
    for (std::size_t before = x - least_of(x, lanes); before < x; ++before) sum += row.errors[before];
    put(&spreads_[x], sum / lanes - Vector<double>{});
  }

  /// The exponent of each expected error, and the context that goes with it for a value like the near one.
  CAIRN_KERNEL void expect_lengths(const Row& row, std::size_t begin, std::size_t end) {
    for (std::size_t x = begin; x < end; x += lanes) {
      const Vector<double> error = get<Vector<double>>(&spreads_[x]) * of_kernels(row, x, &Kernel::gain);
      const Ints half_bits = __builtin_convertvector((Vector<std::uint64_t>)error >> 51, Ints);
      const Ints exponent = (half_bits >> 1) - exponent_offset;
      const auto near = get<Vector<U>>(row.first && x > 0 ? row.values + x - lanes : row.near + x);
      const Ints expected = exponent + (fraction_bits<T> + 2) - exponents_of(near);
      const Ints context =
          expected < below_expected ? greatest_of(expected, Ints{}) : below_expected + (half_bits & 1);
      put(&exponents_[x], exponent);
      put(&contexts_[x], context);
      if constexpr (Stream::writes) plan_values(x, exponent, context);
    }
  }

  /// The writer has every prediction already, so it can do most of code_value for eight cells at once.
  CAIRN_KERNEL void plan_values(std::size_t x, Ints exponent, Ints context) {
    const Ints above = exponent + (fraction_bits<T> + 2) - exponents_of(get<Vector<U>>(&predictions_[x]));
    const Ints wanted = greatest_of(above - below_expected, Ints{});
    const Ints lowest = least_of(wanted, Ints{} + last_lowest);
    context = wanted > lowest ? below_expected + 1 + least_of(wanted - lowest, Ints{} + 6) : context;
    const Ints length = __builtin_convertvector(bit_lengths<U>(get<Vector<U>>(&misses_[x])), Ints);
    const Ints symbol = length - lowest;
    const Ints unusual = (symbol < 0) | (symbol >= int{Odds::symbols} - 1) | (length >= unpredicted);
    put(&plans_[x],
        context | (symbol & 0xff) << 8 | greatest_of(length - 1, Ints{}) << 16 | (unusual & 1) << 24);
  }

  CAIRN_KERNEL void note_errors(const Row& row, std::size_t begin, std::size_t end) {
    for (std::size_t x = begin; x < end; x += lanes) {
      const auto residuals =
          (Vector<T>)settled_lanes(get<Vector<T>>(row.values + x) - get<Vector<T>>(&predictions_[x]));
      put(row.residuals + x, residuals);
      const auto sizes = __builtin_convertvector((Vector<T>)((Vector<U>)residuals << 1 >> 1), Vector<double>);
      const Vector<double> errors = sizes * of_kernels(row, x, &Kernel::inverse_gain);
      put(row.errors + x, errors < 0x1p1000 ? errors : Vector<double>{});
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

  /// For eight cells. Returns about the bits that each saves.
  CAIRN_KERNEL Vector<U> choose_escapes(const U* at, std::size_t x, Vector<U> misses) {
    constexpr U nearly_exact = sizeof(T) == 8 ? 1 << 12 : 1 << 2;
    constexpr U widest = U{1} << (formula_miss_bits<T> - 1);
    const auto values = get<Vector<U>>(at);
    Vector<U> guesses[escapes];
    // In most places no guess is near. Only about zero do the bits of near floats differ much.
    Vector<U> nearest = values << 1 >> 1;
#pragma GCC unroll 8
    for (unsigned escape = left; escape < escapes; ++escape) {
      guesses[escape] = escape <= behind ? get<Vector<U>>(copied(escape, at))
                                         : (Vector<U>)computed<Vector<T>>(escape, at, &results_[x]);
      nearest = least_of(nearest, values - guesses[escape] + widest);
    }
    Vector<U> choices{};
    Vector<U> least{};
    if (top_bits<U>((Vector<U>)(nearest < 2 * widest)) != 0) {
      Vector<U> bar = Vector<U>{} + widest;
#pragma GCC unroll 8
      for (unsigned turn = 0; turn < by_formula; ++turn) {
        const unsigned escape = turn == 0 ? by_formula : turn;
        const Vector<U> miss = miss_of<U>(
            values, escape <= behind ? guesses[escape] : settled_lanes((Vector<T>)guesses[escape]));
        choices = miss < bar ? Vector<U>{} + escape : choices;
        least = miss < bar ? miss : least;
        bar = least_of(least_of(bar, miss >> 1), Vector<U>{} + nearly_exact);
      }
      choices = least <= misses >> 4 ? choices : Vector<U>{};
    }
    put(&choices_[x], choices);
    put(&escape_misses_[x], least);
    const auto counts =
        (choices != 0) & (Vector<U>{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<U>(cube_.columns - x));
    return (bit_lengths<U>(misses) - bit_lengths<U>(least) + 1) & (Vector<U>)counts;
  }

  /// Also notes each cell's prediction, its escape if one is much nearer, and its miss.
  CAIRN_KERNEL unsigned choose_kind(const Row& row) {
    const std::size_t columns = cube_.columns;
    for (const unsigned kind : {as_formula, as_above, as_behind}) {
      const U* const source = source_of(kind, row.values);
      if (*row.values == *source && std::equal(row.values, row.values + columns, source)) return kind;
    }
    sum_earlier_rows(row);
    Vector<U> saved{};
    for (std::size_t x = 0; x < columns; x += lanes) {
      const U* const at = row.values + x;
      const Vector<double> sums = get<Vector<double>>(&sums_[x]) +
                                  of_kernels(row, x, &Kernel::second_left) * eight(at - 2) +
                                  of_kernels(row, x, &Kernel::left) * eight(at - 1);
      const Vector<U> predicted = settled_lanes(__builtin_convertvector(sums, Vector<T>));
      const Vector<U> misses = zigzag<U>(get<Vector<U>>(at) - predicted);
      put(&predictions_[x], predicted);
      put(&misses_[x], misses);
      saved += choose_escapes(at, x, misses);
    }
    // A mixed row takes twice the symbols, and twice the time.
    return add_lanes(saved) > columns / 2 ? mixed : plain;
  }

  template <bool may_escape>
  CAIRN_KERNEL void code_cells(const Row row, std::size_t begin, std::size_t end) {
    // Stores of bytes could change any member, for all that the compiler knows.
    Stream stream = stream_;
    const std::size_t columns = cube_.columns;
    const double* const sums = sums_.data();
    U* const predictions = predictions_.data();
    const Plan* const plans = plans_.data();
    const U* const misses = misses_.data();
    double last = get<T>(row.values + begin - 1);
    double second_last = get<T>(row.values + begin - 2);
    int last_length = last_length_;
    for (std::size_t x = begin; x < end; ++x) {
      if constexpr (!Stream::writes) {
        const Kernel& kernel = row.kernels[least_of<std::size_t>(x, 2)];
        predictions[x] =
            settled(static_cast<T>(sums[x] + kernel.second_left * second_last + kernel.left * last));
      }
      U value = 0;

      unsigned escape = none;
      if constexpr (may_escape) {
        std::uint8_t* const at = row.escapes + x;
        const unsigned elsewhere = *at != none ? *at : *(at - 2 * columns);
        const unsigned before = (at[-1] != none) + (at[-1] == by_formula);
        escape = stream.symbol(escape_odds_[at[-2]][elsewhere][before], Stream::writes ? choices_[x] : 0);
        if (!Stream::writes && escape >= escapes)
          fail(Errc::refused, "a frame has a kind of cell that this Cairn does not know: upgrade it");
        *at = escape;
        if (escape != none) {
          const U miss =
              code_natural(stream, miss_odds_[escape][least_of((last_length + 3) / 4, 4)],
                           Stream::writes ? escape_misses_[x] : 0, greatest_of(last_length - 10, 0));
          last_length = std::bit_width(miss);
          if (!Stream::writes) value = corrected(escaped(escape, row.values, x), miss);
        }
      }
      if (escape == none) {
        if (const Plan plan = Stream::writes ? plans[x] : Plan{}; Stream::writes && plan.unusual == 0)
            [[likely]] {
          stream.symbol(length_odds_[plan.context], plan.symbol);
          stream.bits(misses[x], plan.tail_bits);
        } else {
          value = code_value(stream, Stream::writes ? row.values[x] : 0, predictions[x],
                             Stream::writes ? misses[x] : 0, exponents_[x], contexts_[x]);
        }
      }

      if constexpr (!Stream::writes) {
        row.values[x] = value;
        second_last = std::exchange(last, std::bit_cast<T>(value));
      }
    }
    last_length_ = last_length;
    stream_ = stream;
  }

  CAIRN_KERNEL U code_value(Stream& stream, U value, U predicted, U miss, int expected_exponent,
                            int context) {
    int lowest =
        greatest_of(expected_exponent - exponent_of<T>(predicted) + fraction_bits<T> + 2 - below_expected, 0);
    if (lowest > last_lowest) [[unlikely]] {
      context = below_expected + 1 + least_of(lowest - last_lowest, 6);
      lowest = last_lowest;
    }
    const int length = code_near(stream, length_odds_[context],
                                 least_of<int>(std::bit_width(miss), unpredicted), lowest, length_bits);
    if (length < unpredicted) [[likely]] {
      const U tail = code_tail(stream, miss, length);
      return Stream::writes ? value : predicted + unzigzag(tail);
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
  Guide guide_;
  std::array<Kernel, taps> kernels_;

  // For each cell of the row.
  std::vector<double> sums_;
  std::vector<double> spreads_;
  std::vector<U> results_;
  std::vector<U> predictions_;
  std::vector<std::int32_t> exponents_;
  std::vector<std::int32_t> contexts_;
  std::vector<U> choices_;
  std::vector<U> misses_;
  std::vector<U> escape_misses_;
  std::vector<Plan> plans_;

  const Buffer residuals_;  ///< Of every value so far.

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
