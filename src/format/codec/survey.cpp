#include "format/codec/survey.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/result.hpp"

namespace cairn::format::codec {
namespace {

constexpr std::size_t places = 8;  ///< Samples are spread over this many places in a frame.
constexpr std::size_t samples = places * lanes;
constexpr std::uint32_t most_record_elements = 64;
constexpr int frames_between_searches = 15;

/// The bits that `samples` elements need after one difference at each of the `lags`, averaged over
/// `Rounds` sets of them. None lies in the first `reach` elements, which is at least the sum of the lags.
template <class U, std::size_t Rounds = 1>
class Sampler {
 public:
  Sampler(ByteView elements, std::size_t reach) : first_(elements.data() + reach * sizeof(U)) {
    // An odd step seldom keeps to one column.
    const std::size_t most = (elements.size() / sizeof(U) - reach - lanes) / (Rounds * places - 1);
    step_ = (most > 0 ? (most - 1) | 1 : 0) * sizeof(U);
  }

  template <class... Lags>
  CAIRN_KERNEL std::uint32_t cost(Lags... lags) const {
    std::uint32_t total = 0;
    const std::byte* at = first_;
    for (std::size_t round = 0; round < Rounds; ++round) {
      Vector<U> sum{};
      for (std::size_t place = 0; place < places; ++place, at += step_)
        sum += cost_of<U>(difference(at, lags...));
      total += sum_of<U>(sum);
    }
    return total / Rounds;
  }

 private:
  CAIRN_KERNEL static Vector<U> difference(const std::byte* at) { return get<Vector<U>>(at); }
  template <class... Lags>
  CAIRN_KERNEL static Vector<U> difference(const std::byte* at, std::size_t lag, Lags... lags) {
    return difference(at, lags...) - difference(at - lag * sizeof(U), lags...);
  }

  const std::byte* first_;
  std::size_t step_;
};

template <class U>
using CloseSampler = Sampler<U, 6>;

/// The few cheapest distances of a rough search, for a closer look. Among hundreds, the very cheapest
/// is often just the luckiest.
class Shortlist {
 public:
  void offer(std::uint32_t lag, std::uint32_t cost) {
    if (cost >= entries_.back().first) return;
    entries_.back() = {cost, lag};
    for (std::size_t i = entries_.size() - 1; i > 0 && entries_[i] < entries_[i - 1]; --i)
      std::swap(entries_[i], entries_[i - 1]);
  }

  template <class Cost>
  CAIRN_KERNEL std::uint32_t cheapest(const Cost& cost) const {
    Entry best = none;
    for (const Entry& entry : entries_) {
      if (entry != none) best = std::min(best, Entry{cost(entry.second), entry.second});
    }
    return best.second;
  }

 private:
  using Entry = std::pair<std::uint32_t, std::uint32_t>;  ///< A cost and its distance.
  static constexpr Entry none{UINT32_MAX, 0};
  std::array<Entry, 8> entries_{none, none, none, none, none, none, none, none};
};

/// The distance at which bytes are most often equal, if that is far more often than by chance. In
/// numbers, the high bytes repeat from one element or record to the next.
CAIRN_KERNEL inline std::optional<std::size_t> find_period(ByteView raw) {
  constexpr std::size_t longest = 256;
  constexpr std::size_t window = 128;
  constexpr std::uint32_t beyond_chance = 20;  // Random bytes give 4.
  using Bytes __attribute__((vector_size(32))) = std::int8_t;
  const std::size_t step = (raw.size() - longest - window) / (places - 1);
  std::optional<std::size_t> period;
  std::uint32_t most = beyond_chance;
  for (std::size_t lag = 4; lag <= longest; lag += 4) {
    Bytes counts{};
    for (std::size_t place = 0; place < places; ++place) {
      const std::byte* at = raw.data() + longest + place * step;
      for (std::size_t i = 0; i < window; i += sizeof(Bytes))
        counts -= get<Bytes>(at + i) == get<Bytes>(at + i - lag);
    }
    using Shorts __attribute__((vector_size(2 * sizeof(Bytes)))) = std::uint16_t;
    const std::uint32_t equal = add_lanes(__builtin_convertvector(counts, Shorts));
    if (equal > most) {
      most = equal;
      period = lag;
    }
  }
  return period;
}

/// Tries each alignment of U, and keeps in `best` whichever is cheapest for its bytes.
template <class U>
CAIRN_KERNEL inline void try_alignments(ByteView raw, std::size_t period, Grid& best, std::uint32_t& lowest) {
  constexpr std::uint32_t length_bits = 4;
  if (period % sizeof(U) != 0) return;
  for (std::size_t head = 0; head < sizeof(U); ++head) {
    const CloseSampler<U> sampler(raw.subspan(head, raw.size() - sizeof(U)), period / sizeof(U));
    const std::uint32_t cost = (sampler.cost(period / sizeof(U)) + samples * length_bits) * (8 / sizeof(U));
    if (cost < lowest) {
      lowest = cost;
      best = {sizeof(U), static_cast<std::uint8_t>(head)};
    }
  }
}

CAIRN_KERNEL inline std::optional<Grid> guess_elements(ByteView raw) {
  const auto period = find_period(raw);
  if (!period) return std::nullopt;
  Grid grid;
  std::uint32_t lowest = UINT32_MAX;
  try_alignments<std::uint64_t>(raw, *period, grid, lowest);
  try_alignments<std::uint32_t>(raw, *period, grid, lowest);
  return grid;
}

template <class U>
CAIRN_KERNEL inline std::uint32_t guess_row(ByteView elements) {
  const std::size_t count = elements.size() / sizeof(U);
  const std::size_t longest =
      std::clamp<std::size_t>(count / 32, std::min<std::size_t>(count / 4, most_record_elements), 1024);
  const auto cost = [](const auto& sampler, std::uint32_t lag) CAIRN_KERNEL {
    const std::uint32_t as_mesh = sampler.cost(1, lag);
    return lag <= most_record_elements ? std::min(as_mesh, sampler.cost(lag)) : as_mesh;
  };
  const Sampler<U> rough(elements, longest + 1);
  Shortlist rows;
  for (std::uint32_t lag = 2; lag <= longest; ++lag) rows.offer(lag, cost(rough, lag));
  const CloseSampler<U> close(elements, longest + 1);
  const std::uint32_t found = rows.cheapest([&](std::uint32_t lag) CAIRN_KERNEL { return cost(close, lag); });

  // Several rows, or a plane, can look as good as one row. The shortest that does leaves the most to find.
  const std::uint32_t good = cost(close, found) + samples * bits_of<U> / 64;
  for (std::uint32_t row = 2; row <= found / 2; ++row) {
    if (found % row == 0 && cost(close, row) <= good) return row;
  }
  return found;
}

template <class U>
CAIRN_KERNEL inline std::uint32_t guess_plane(ByteView elements, std::uint32_t row) {
  const std::size_t longest = std::min<std::size_t>(elements.size() / sizeof(U) / 2, 256 * row);
  const Sampler<U> rough(elements, longest + row + 1);
  Shortlist planes;
  for (std::uint32_t plane = 2 * row; plane <= longest; plane += row)
    planes.offer(plane, rough.cost(1, row, plane));
  const CloseSampler<U> close(elements, longest + row + 1);
  return planes.cheapest([&](std::uint32_t plane) CAIRN_KERNEL { return close.cost(1, row, plane); });
}

template <class U>
CAIRN_KERNEL inline std::array<std::uint32_t, 3> costs_on(ByteView elements, const Grid& grid) {
  const CloseSampler<U> close(elements, grid.plane + grid.row + 1);
  return {close.cost(1), close.cost(1, grid.row), close.cost(1, grid.row, grid.plane)};
}

template <class U>
CAIRN_KERNEL inline bool still_stands(ByteView elements, const LastSearch& last) {
  if (last.frames_left == 0 || last.grid.width != sizeof(U) ||
      2 * std::size_t{std::max(2 * last.grid.row, last.grid.plane)} * sizeof(U) > elements.size())
    return false;
  constexpr std::uint32_t slack = samples * bits_of<U> / 32;
  return std::ranges::equal(
      costs_on<U>(elements, last.grid), last.costs,
      [](std::uint32_t now, std::uint32_t then) { return now < then + slack && then < now + slack; });
}

template <class U>
CAIRN_KERNEL inline std::optional<Prospect> complete_grid(ByteView raw, Grid grid, LastSearch& last) {
  const ByteView elements = raw.subspan(grid.head);
  const std::size_t count = elements.size() / sizeof(U);
  if (std::size_t{grid.row} + grid.plane >= count) grid.plane = 0;
  if (grid.row + 1 + lanes > count) grid.row = grid.plane = 0;
  if (grid.row == 0 && still_stands<U>(elements, last)) {
    --last.frames_left;
    grid.row = last.grid.row;
    grid.plane = last.grid.plane;
  }
  const bool guessed = grid.row == 0;
  if (guessed) grid.row = guess_row<U>(elements);

  const Sampler<U> sampler(elements, grid.row + 1);
  const std::uint32_t along = sampler.cost(1);
  const std::uint32_t down = sampler.cost(grid.row);
  const std::uint32_t both = sampler.cost(1, grid.row);
  // Random bits have a mean cost of two less than their number.
  constexpr std::uint32_t hopeless = samples * (bits_of<U> - 2) - samples * std::max(bits_of<U>, 24) / 32;
  const std::uint32_t lowest = std::min({sampler.cost(), along, down, both});
  if (lowest > hopeless) return std::nullopt;

  grid.records = grid.row <= most_record_elements && down < both && down + samples * bits_of<U> / 8 < along;
  if (guessed && !grid.records) grid.plane = guess_plane<U>(elements, grid.row);
  if (guessed) last = {grid, costs_on<U>(elements, grid), frames_between_searches};
  return Prospect{grid, static_cast<double>(lowest + 2 * samples) / (samples * bits_of<U>)};
}

/// A quarter of random words have one of the highest exponents. Among floats, only a filler has.
bool are_floats(ByteView raw, const Grid& grid) {
  std::size_t differing = 0, huge = 0;
  for (std::size_t look = 0; look < 512; ++look) {
    const std::byte* top =
        &raw[grid.head + (2 + mix(look) % (grid.elements(raw.size()) - 1)) * grid.width - 4];
    const auto word = get<std::uint32_t>(top);
    if (word == get<std::uint32_t>(top - grid.width)) continue;
    ++differing;
    huge += word << 1 >> 30 == 3;
  }
  return 16 * huge < differing;
}

CAIRN_KERNEL inline std::optional<Grid> guess_floats(ByteView raw) {
  const auto period = find_period(raw);
  if (!period) return std::nullopt;
  Grid doubles;
  std::uint32_t lowest = UINT32_MAX;
  try_alignments<std::uint64_t>(raw, std::lcm(*period, 8), doubles, lowest);
  Grid best = doubles;
  try_alignments<std::uint32_t>(raw, std::lcm(*period, 8), best, lowest);
  if (are_floats(raw, best)) return best;
  return are_floats(raw, doubles) ? std::optional(doubles) : std::nullopt;
}

/// Finds the axes of one array, whose bounds are known. Distances are in elements.
template <class U>
class ShapeSearch {
 public:
  explicit ShapeSearch(ByteView elements) : elements_(elements), count_(elements.size() / sizeof(U)) {}

  /// How many variables lie together in each cell.
  CAIRN_KERNEL std::size_t cell() const {
    constexpr std::size_t most = 16;
    const CloseSampler<U> sampler(elements_, most + 1);
    std::size_t best = 1;
    for (std::size_t lag = 2; lag <= most; ++lag) {
      // Short rows gain from their left neighbours too, and cells do not.
      const std::uint32_t cost = sampler.cost(lag);
      if (cost + samples < sampler.cost(best) && cost + samples / 4 < sampler.cost(1, lag) &&
          !starts_with_jumps(lag, 1))
        best = lag;
    }
    return best;
  }

  /// The lengths of a row and of a plane. One that is not found is the length before it.
  CAIRN_KERNEL std::pair<std::size_t, std::size_t> row_and_plane(std::size_t cell) const {
    Best first;
    const std::size_t longest = std::min(count_ / 4, most_extent * cell);
    const Sampler<U> rough(elements_, longest + cell);
    Shortlist uneven;
    for (std::size_t lag = least_extent * cell; lag <= longest; lag += cell) {
      if (count_ % lag == 0) {
        offer(first, lag, cell, cell);
      } else if (lag >= 4 * least_extent * cell) {
        uneven.offer(lag, rough.cost(cell, lag));
      }
    }
    uneven.cheapest([&](std::uint32_t lag) CAIRN_KERNEL { return offer(first, lag, cell, cell); });
    if (first.lag == 0) return {cell, cell};

    // What was found may be many rows.
    Best second;
    for (std::size_t n = least_extent; n <= most_extent / 4; ++n) {
      if (first.lag % (n * cell) == 0 && first.lag / n >= least_extent * cell)
        offer(second, first.lag / n, cell, cell, first.lag);
    }
    const std::size_t row = second.lag != 0 ? second.lag : first.lag;
    Best plane;
    for (std::size_t n = least_extent; n <= most_extent / 4 && n * row <= count_ / 3; ++n)
      offer(plane, n * row, row, cell, row);
    return {row, std::max(row, plane.lag)};
  }

  /// Into how many equal parts the slices fall, each of which starts with a jump.
  CAIRN_KERNEL std::size_t variables(std::size_t slice) const {
    const std::size_t slices = count_ / slice;
    if (count_ % slice != 0 || slice < 2 * lanes) return 1;
    const auto cost_at = [&](std::size_t index) CAIRN_KERNEL {
      const Sampler<U, 2> sampler(elements_.subspan((index - 1) * slice * sizeof(U), 2 * slice * sizeof(U)),
                                  slice + 1);
      return static_cast<double>(sampler.cost(slice) + sampler.cost(1, slice));
    };
    std::size_t best = 1;
    double highest = 4 * samples;
    for (std::size_t parts = 2; parts <= std::min<std::size_t>(slices / least_extent, 255); ++parts) {
      if (slices % parts != 0) continue;
      double jumps = 0;
      for (std::size_t at = slices / parts; at < slices; at += slices / parts)
        jumps += cost_at(at) - (cost_at(at - 1) + cost_at(at + 1)) / 2;
      // So both a part of the true bounds, and false ones among them, score less.
      const double score = jumps / std::sqrt(static_cast<double>(parts - 1));
      if (score > highest) highest = score, best = parts;
    }
    return best;
  }

 private:
  static constexpr std::size_t least_extent = 4;
  static constexpr std::size_t most_extent = 1024;

  struct Best {
    std::size_t lag = 0;
    std::uint32_t cost = UINT32_MAX;
  };

  /// That tells a row from a diagonal, unless the field is periodic.
  CAIRN_KERNEL bool starts_with_jumps(std::size_t length, std::size_t unit) const {
    constexpr std::size_t looks = 32;
    const auto step_to = [&](std::size_t at) CAIRN_KERNEL {
      const U step = get<U>(&elements_[at * sizeof(U)]) - get<U>(&elements_[(at - unit) * sizeof(U)]);
      return std::min<U>(step, -step);
    };
    int votes = 0;
    for (std::size_t look = 0; look < looks; ++look) {
      const std::size_t at = (1 + mix(look) % (count_ / length - 1)) * length + mix(~look) % unit;
      const U first = step_to(at), inner = step_to(at + length / unit / 2 * unit);
      votes += (first > inner) - (first < inner);
    }
    return votes > int{looks} * 9 / 16;
  }

  /// In smooth data any short distance is cheap. But only along a new axis is it cheaper than half of it.
  template <class... Lags>
  CAIRN_KERNEL std::uint32_t offer(Best& best, std::size_t lag, std::size_t unit, Lags... known) const {
    const CloseSampler<U> sampler(elements_, (std::max(lag, count_ / 16) + ... + known));
    const auto cost_at = [&](std::size_t at)
                             CAIRN_KERNEL { return sampler.cost(at) + sampler.cost(known..., at); };
    const std::uint32_t doubt =
        (count_ % lag == 0 ? 0 : samples) + (starts_with_jumps(lag, unit) ? 0 : 4 * samples);
    const std::uint32_t cost = cost_at(lag);
    // Several planes can look a little better than one.
    const std::uint32_t lead = best.lag != 0 && lag % best.lag == 0 ? 2 * samples : 0;
    if (cost + doubt + lead < best.cost && cost + samples / 2 + doubt / 4 < cost_at(lag / unit / 2 * unit))
      best = {lag, cost + doubt};
    return cost;
  }

  ByteView elements_;
  std::size_t count_;
};

}  // namespace

std::optional<FoundArray> find_array(ByteView raw, std::uint64_t skipped) {
  // Fewer bytes gain less from a shape than they lose by frames of their own.
  if (raw.size() < 96 * KiB) return std::nullopt;
  const auto grid = with_isa(best_isa(), [&]() CAIRN_KERNEL { return guess_floats(raw); });
  if (!grid) return std::nullopt;
  const auto axes = [&]<class U>(U) {
    return with_isa(best_isa(), [&]() CAIRN_KERNEL {
      const ShapeSearch<U> search(raw.subspan(grid->head));
      const std::size_t cell = search.cell();
      const auto [row, plane] = search.row_and_plane(cell);
      return std::array{cell, row, plane, cell == 1 && skipped == 0 ? search.variables(plane) : 1};
    });
  };
  const auto [cell, row, plane, variables] = grid->width == 8 ? axes(std::uint64_t{}) : axes(std::uint32_t{});
  if (plane == 1) return std::nullopt;
  const std::size_t into_plane = (skipped + grid->head) / grid->width % plane;
  const std::size_t head = grid->head + (plane - into_plane) % plane * grid->width;
  const std::size_t planes = (raw.size() - head) / grid->width / plane / variables;
  return FoundArray{
      head,
      {grid->width == 8 ? Type::f64 : Type::f32, {variables, planes, plane / row, row / cell, cell}},
      variables * planes * plane * grid->width};
}

std::optional<Prospect> find_grid(ByteView raw, const FrameHint& hint, Isa isa, LastSearch* last) {
  LastSearch none;
  if (last == nullptr || hint.type != Type::bytes) last = &none;
  std::optional<Grid> grid;
  if (hint.type == Type::bytes) {
    grid = with_isa(isa, [&]() CAIRN_KERNEL { return guess_elements(raw); });
    if (!grid) return std::nullopt;
  } else {
    const std::size_t row = std::min<std::size_t>(hint.row_elements, raw.size());
    grid = {static_cast<std::uint8_t>(size_of(hint.type)), 0, static_cast<std::uint32_t>(row),
            static_cast<std::uint32_t>(std::min(row * hint.plane_rows, raw.size()))};
  }
  return with_width(grid->width, [&]<class U>(U) {
    return with_isa(isa, [&]() CAIRN_KERNEL { return complete_grid<U>(raw, *grid, *last); });
  });
}

/// Made at load: a child that was forked during a first use would wait for it for ever.
const auto entropy_terms = [] {
  constexpr double total = min_survey_bytes;
  std::array<float, min_survey_bytes + 1> all{};
  // The second part makes up for the bytes that a small sample misses.
  for (std::size_t seen = 1; seen < all.size(); ++seen)
    all[seen] = seen / total * std::log2(total / seen) + 0.72 / total;
  return all;
}();

double entropy_share(ByteView raw) {
  constexpr std::size_t window = min_survey_bytes / places;
  std::array<std::uint16_t, 256> counts{};
  const std::size_t step = (raw.size() - window) / (places - 1);
  for (std::size_t i = 0; i < window; ++i) {
    for (std::size_t place = 0; place < places; ++place)
      ++counts[static_cast<std::size_t>(raw[place * step + i])];
  }
  float entropy = 0;
  for (const std::uint16_t count : counts) entropy += entropy_terms[count];
  return entropy / 8;
}

double repeated_share(ByteView raw) {
  constexpr int slot_bits = 11;
  constexpr std::uint64_t golden = 0x9e3779b97f4a7c15;
  const std::size_t words = raw.size() / 8;
  const std::size_t stride = std::size_t{1} << std::ilogb(std::sqrt(words) / 3);
  const std::size_t taken = words / stride;
  // The words are fetched in a loop of their own, so that their cache misses overlap.
  std::array<std::uint64_t, 1 << slot_bits> hashes;
  require(taken <= hashes.size(), "a frame's samples fit their table");
  for (std::size_t i = 0; i < taken; ++i) {
    const std::size_t word = i * stride + (((i * i * golden) >> 32) & (stride - 1));
    hashes[i] = mix(get<std::uint64_t>(&raw[8 * word]));
  }
  std::array<std::uint32_t, 1 << slot_bits> slots{};  // A hash, whose lowest bit says that it was met twice.
  std::size_t repeats = 0;
  std::size_t pairs = 0;
  for (const std::uint64_t hash : std::span(hashes).first(taken)) {
    const std::uint32_t tag = static_cast<std::uint32_t>(hash) | 2;
    std::uint32_t& slot = slots[hash >> (64 - slot_bits)];
    const bool met = (slot | 1) == (tag | 1);
    repeats += met;
    pairs += met & ~slot & 1;
    slot = (tag & ~1U) | met;
  }
  // A value with few copies is seldom sampled twice, so the pairs that were caught stand for many more.
  const double copies = 1 + 2.0 * static_cast<double>(pairs * stride) / static_cast<double>(taken);
  return std::max(static_cast<double>(repeats) / static_cast<double>(taken), 1 - 1 / copies);
}

double narrow_share(ByteView raw, const FrameHint& hint) {
  if (raw.size() < min_survey_bytes || is_complex(hint.type)) return 0;
  // Whole numbers, and floats that were widened or rounded, do better than their samples say.
  const std::size_t width = size_of(hint.type);
  std::size_t round = 0;
  for (std::size_t i = 0; i < samples; ++i) {
    const std::byte* value = &raw[(1 + mix(i) % (raw.size() / width - 1)) * width];
    round += (*value & std::byte{0x1f}) == std::byte{0} && std::memcmp(value, value - width, width) != 0;
  }
  const auto prospect = find_grid(raw, hint);
  if (!prospect || round > samples / 8) return 0;
  return std::min(prospect->share, zstd_share(entropy_share(raw), repeated_share(raw)));
}

}  // namespace cairn::format::codec
