#include <atomic>
#include <cfenv>
#include <cstring>

#include "base/text.hpp"
#include "client/api/run_handle.hpp"
#include "client/read/array_reader.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/cell_type.hpp"

namespace cairn {
namespace {

// A cell takes a few round trips, one after another, and hardly any CPU time.
constexpr unsigned versions_at_once = 16;

/// The host may trap a signalling NaN or flush tiny values to zero, so its modes are set aside.
double as_double(const Sample& sample) {
  std::fenv_t hosts;
  std::fegetenv(&hosts);
  std::fesetenv(FE_DFL_ENV);
  const volatile double wide = format::with_cell_type(sample.type, [&](auto value) {
    std::memcpy(&value, sample.bytes, sizeof value);
    return static_cast<double>(value);
  });
  std::fesetenv(&hosts);
  return wide;
}

/// An array may come and go, or change its dimensions. A name or a cell that fits no version is a mistake.
struct Fit {
  std::atomic<bool> found = false;
  std::atomic<std::size_t> other_dimensions = 0;
};

/// Empty if the version has been pruned.
std::optional<Sample> read_sample(const std::shared_ptr<client::VersionReader>& version,
                                  std::string_view name, const Box& cell, Fit& fit) try {
  Sample sample{version->info()};
  if (const auto array = client::ArrayReader::open(version, name)) {
    sample.type = array->info().type;
    if (const std::size_t dimensions = array->info().bounds.count.size(); dimensions != cell.count.size()) {
      fit.other_dimensions = dimensions;
      return sample;
    }
    fit.found = true;
    const RegionRequest request{cell, {sample.bytes, sample.type}};
    sample.covered = array->read({&request, 1}).front().empty();
    sample.value = as_double(sample);
  }
  return sample;
} catch (const NotFound&) {
  return std::nullopt;
}

}  // namespace

std::vector<Sample> Run::history(std::string_view array, const Point& at, VersionId first,
                                 VersionId last) const {
  const Box cell{at, Point(at.size(), 1)};
  format::region_of(cell);
  commit::check_array_name(array);
  ParallelFor crew(versions_at_once);
  std::vector<Sample> history;
  Fit fit;
  commit::query::Versions next{name(), first == 0 ? std::nullopt : std::optional(first - 1)};
  while (!next.after || *next.after < last) {
    std::vector<commit::Record> records = handle_->context->ask(next).records;
    if (records.empty()) break;
    next.after = records.back().version;
    std::erase_if(records, [last](const commit::Record& record) {
      return record.version > last || !record.readable() || record.abandoned;
    });
    for (const commit::Record& record : records) {
      // An archive alone refuses to open a version of which it has only the place.
      if (record.state == State::committed && handle_->context->session.archive)
        handle_->context->ask(commit::query::Open{name(), record.version});
      // The run may have gone back since the last page.
      while (record.fork && record.fork->version == record.version && !history.empty() &&
             history.back().version.version > record.parent)
        history.pop_back();
    }
    std::vector<std::optional<Sample>> samples(records.size());
    crew.for_each(records.size(), [&](std::size_t i, unsigned) {
      samples[i] = read_sample(std::make_shared<client::VersionReader>(handle_->context, records[i], false),
                               array, cell, fit);
    });
    for (auto& sample : samples) {
      if (sample) history.push_back(std::move(*sample));
    }
  }
  if (!fit.found && fit.other_dimensions != 0) {
    fail(Errc::invalid, "the array {} has {} dimensions, but the cell has {}", quote(array),
         fit.other_dimensions.load(), at.size());
  }
  if (!fit.found && !history.empty())
    fail(Errc::not_found, "none of {} versions of run {} has an array {}", history.size(), quote(name()),
         quote(array));
  return history;
}

}  // namespace cairn
