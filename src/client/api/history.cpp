#include <atomic>
#include <cstdlib>

#include "base/text.hpp"
#include "client/api/run_handle.hpp"
#include "client/cells/to_doubles.hpp"
#include "client/read/array_reader.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/cell_type.hpp"

namespace cairn {
namespace {

// A few cells take a few round trips, one after another, and hardly any CPU time.
constexpr std::size_t most_versions_at_once = 128;
constexpr std::size_t least_versions_at_once = 8;
// A frame as it comes, and decoded.
constexpr std::size_t least_bytes_of_version = 2 * limits::frame_bytes;

/// One array in each of a run's versions, from the first to the last that was asked for.
class ArrayHistory {
 public:
  /// Gets a version's place, its array, and how many such calls may run at once.
  using Read = std::function<void(std::size_t, const client::ArrayReader&, unsigned)>;
  using Fits = std::function<bool(const ArrayInfo&)>;

  ArrayHistory(std::shared_ptr<client::Context> context, const std::string& run, std::string_view array,
               VersionId first, VersionId last)
      : context_(std::move(context)), array_(array) {
    commit::check_array_name(array);
    commit::query::Versions next{run, first == 0 ? std::nullopt : std::optional(first - 1)};
    while (!next.after || *next.after < last) {
      std::vector<commit::Record> page = context_->ask(next).records;
      if (page.empty()) break;
      next.after = page.back().version;
      for (commit::Record& record : page) {
        if (record.version <= last && record.readable() && !record.abandoned) add(std::move(record));
      }
    }
  }

  const std::vector<commit::Record>& records() const { return records_; }

  /// Reads about `cells` in each version whose array `fits` a cell of these dimensions. Returns the places of
  /// all versions but those that were pruned meanwhile.
  std::vector<std::size_t> read_each(std::size_t dimensions, std::size_t cells, const Fits& fits,
                                     const Read& read) const {
    const std::size_t affordable =
        context_->options.memory_bytes / std::max(least_bytes_of_version, cells * sizeof(double));
    const unsigned at_once = std::clamp<std::size_t>(
        records_.size(), 1, std::clamp(affordable, least_versions_at_once, most_versions_at_once));
    std::vector<std::uint8_t> pruned(records_.size());
    std::atomic<const commit::Record*> with_complex = nullptr;
    std::atomic<const commit::Record*> with_pairs = nullptr;
    std::atomic<bool> misses_a_form = false;
    std::atomic<bool> found = false;
    std::atomic<std::size_t> other_dimensions = 0;
    ParallelFor(at_once).for_each(records_.size(), [&](std::size_t place, unsigned) {
      try {
        const auto array = client::ArrayReader::open(
            std::make_shared<client::VersionReader>(context_, records_[place], false), array_);
        if (!array) return;
        const ArrayInfo& info = array->info();
        const bool of_pairs = (info.type == Type::f32 || info.type == Type::f64) &&
                              info.bounds.start[0] == 0 && info.bounds.count[0] == 2;
        if (of_pairs) with_pairs = &records_[place];
        if (is_complex(info.type)) with_complex = &records_[place];
        if (!fits(info)) {
          const std::size_t own = info.bounds.count.size();
          if (of_pairs ? own == dimensions + 1 : is_complex(info.type) && own + 1 == dimensions)
            misses_a_form = true;
          other_dimensions = own;
          return;
        }
        found = true;
        read(place, *array, at_once);
      } catch (const NotFound&) {
        pruned[place] = 1;
      }
    });
    std::vector<std::size_t> kept;
    for (std::size_t place = 0; place < pruned.size(); ++place) {
      if (pruned[place] == 0) kept.push_back(place);
    }
    if (misses_a_form && with_complex != nullptr && with_pairs != nullptr) {
      fail(Errc::invalid,
           "the array {} has complex cells in version {}, but pairs of reals in version {}; read them apart",
           quote(array_), with_complex.load()->version, with_pairs.load()->version);
    }
    // An array may come and go, or change its dimensions. A name or a cell that fits no version is a mistake.
    if (!found && other_dimensions != 0) {
      fail(Errc::invalid, "the array {} has {} dimensions, but the cell has {}", quote(array_),
           other_dimensions.load(), dimensions);
    }
    if (!found && !kept.empty()) {
      fail(Errc::not_found, "none of {} versions of run {} has an array {}", kept.size(),
           quote(records_[0].run), quote(array_));
    }
    return kept;
  }

 private:
  void add(commit::Record record) {
    // An archive alone refuses to open a version of which it has only the place.
    if (record.state == State::committed && context_->session.archive)
      context_->ask(commit::query::Open{record.run, record.version});
    if (record.fork && record.fork->version == record.version) {
      // The run may have gone back since the last page.
      while (!records_.empty() && records_.back().version > record.parent) records_.pop_back();
      // The copy that a rewind makes takes its original's place.
      if (!records_.empty() && record.step && records_.back().step == record.step) records_.pop_back();
    }
    records_.push_back(std::move(record));
  }

  const std::shared_ptr<client::Context> context_;
  const std::string array_;
  std::vector<commit::Record> records_;
};

/// Throws Invalid unless the regions have the same dimensions, and their cells could be in memory.
std::size_t cells_in_all(const std::vector<Box>& regions) {
  constexpr std::uint64_t most = std::uint64_t{1} << 48;
  if (regions.empty()) fail(Errc::invalid, "a history needs at least one cell or region");
  std::uint64_t cells = 0;
  for (const Box& box : regions) {
    const format::Region region = format::region_of(box);
    if (region.dimensions != regions[0].start.size()) {
      fail(Errc::invalid, "the regions {} and {} differ in dimensions",
           describe(format::region_of(regions[0])), describe(region));
    }
    cells += bytes_in(region, 1).value_or(most);
    if (cells >= most) fail(Errc::invalid, "the regions have too many cells to be in memory");
  }
  return cells;
}

/// Its pages stay untouched, so the threads that fill them share that cost.
template <class T>
std::shared_ptr<T[]> zeroed_rows(std::size_t rows, std::size_t row_bytes) {
  void* memory = std::calloc(std::max<std::size_t>(rows, 1), std::max<std::size_t>(row_bytes, 1));
  if (memory == nullptr)
    fail(Errc::invalid, "{} versions of {} bytes do not fit in memory; ask for fewer", rows, row_bytes);
  return {static_cast<T*>(memory), [](T* rows_of) { std::free(rows_of); }};
}

void mark_covered(const Box& box, const std::vector<Box>& gaps, Order order, bool* flags) {
  const format::Region region = format::region_of(box);
  std::fill_n(flags, *bytes_in(region, 1), true);
  for (const Box& gap : gaps) {
    // With strides of zero, one flag stands for all of the gap's.
    std::byte uncovered{0};
    const client::CellMap cells(region, order, sizeof(bool), format::region_of(gap), &uncovered, {});
    cells.gather(0, std::as_writable_bytes(std::span(flags, cells.end())));
  }
}

void read_row(const client::ArrayReader& array, const std::vector<Box>& regions, Order order,
              unsigned sharers, const Series& series, std::size_t row) {
  std::vector<RegionRequest> requests;
  std::vector<std::size_t> starts{row * series.cells};
  for (const Box& region : regions) {
    void* place = series.values.get() + starts.back() * size_of(series.type);
    requests.push_back({region, {place, series.type, strides_of(region.count, series.type, order)}});
    starts.push_back(starts.back() + *bytes_in(format::region_of(region), 1));
  }
  const auto gaps = array.read(requests, sharers);
  for (std::size_t i = 0; i < regions.size(); ++i)
    mark_covered(regions[i], gaps[i], order, series.covered.get() + starts[i]);
}

}  // namespace

std::vector<Sample> Run::history(std::string_view array, const Point& at, VersionId first,
                                 VersionId last) const {
  format::region_of({at, Point(at.size(), 1)});
  // As if the complex numbers had been saved as pairs of reals, which they may be in other versions.
  const auto names_part = [&](const ArrayInfo& info) {
    return is_complex(info.type) && at.size() == info.bounds.start.size() + 1 && (at[0] == 0 || at[0] == 1);
  };
  const auto fits = [&](const ArrayInfo& info) {
    return info.bounds.start.size() == at.size() || names_part(info);
  };
  const ArrayHistory history(handle_->context, name(), array, first, last);
  std::vector<Sample> samples(history.records().size());
  const auto read = [&](std::size_t place, const client::ArrayReader& reader, unsigned sharers) {
    Sample& sample = samples[place];
    sample.type = reader.info().type;
    const bool of_part = names_part(reader.info());
    const Point cell(at.begin() + (of_part ? 1 : 0), at.end());
    const RegionRequest request{{cell, Point(cell.size(), 1)}, {sample.bytes, sample.type}};
    sample.covered = reader.read({&request, 1}, sharers).front().empty();
    if (of_part) {
      sample.type = parts_of(sample.type);
      if (at[0] == 1) std::copy_n(&sample.bytes[size_of(sample.type)], size_of(sample.type), sample.bytes);
    }
    client::to_doubles(sample.type, sample.bytes, {&sample.value, 1});
  };
  std::vector<Sample> kept;
  for (const std::size_t place : history.read_each(at.size(), 1, fits, read))
    kept.emplace_back(std::move(samples[place])).version = commit::describe(history.records()[place]);
  return kept;
}

Series Run::history_many(std::string_view array, const std::vector<Box>& regions, VersionId first,
                         VersionId last, Order order) const {
  Series series{.cells = cells_in_all(regions)};
  const ArrayHistory history(handle_->context, name(), array, first, last);
  const std::vector<commit::Record>& records = history.records();
  series.covered = zeroed_rows<bool>(records.size(), series.cells);
  series.values = zeroed_rows<std::byte>(0, 0);
  std::mutex mutex;
  std::optional<VersionId> typed_by;
  const auto agree_on = [&](Type type, VersionId version) {
    const std::lock_guard lock(mutex);
    if (!typed_by) {
      series.values = zeroed_rows<std::byte>(records.size(), series.cells * size_of(type));
      series.type = type;
      typed_by = version;
    }
    if (type == series.type) return;
    fail(Errc::invalid,
         "the array {} has cells of type {} in version {}, but {} in version {}; read them apart",
         quote(array), name_of(series.type), *typed_by, name_of(type), version);
  };
  const auto read = [&](std::size_t place, const client::ArrayReader& reader, unsigned sharers) {
    agree_on(reader.info().type, records[place].version);
    read_row(reader, regions, order, sharers, series, place);
  };
  const std::size_t dimensions = regions[0].start.size();
  const auto fits = [&](const ArrayInfo& info) { return info.bounds.start.size() == dimensions; };
  for (const std::size_t place : history.read_each(dimensions, series.cells, fits, read)) {
    const auto close_up = [place, row = series.versions.size()](auto* rows, std::size_t width) {
      if (row < place) std::copy_n(rows + place * width, width, rows + row * width);
    };
    close_up(series.values.get(), series.cells * size_of(series.type));
    close_up(series.covered.get(), series.cells);
    series.versions.push_back(commit::describe(records[place]));
  }
  return series;
}

const void* Series::place_of(std::size_t version, std::size_t cell, Type wanted) const {
  if (version >= versions.size() || cell >= cells) {
    fail(Errc::invalid, "a series of {} versions and {} cells has no place {}, {}", versions.size(), cells,
         version, cell);
  }
  if (!format::alike(type, wanted))
    fail(Errc::invalid, "the series has cells of type {}, not {}", name_of(type), name_of(wanted));
  const std::size_t place = version * cells + cell;
  return covered.get()[place] ? values.get() + place * size_of(type) : nullptr;
}

}  // namespace cairn
