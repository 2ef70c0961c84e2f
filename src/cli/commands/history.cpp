#include <fmt/ranges.h>

#include <ranges>

#include "base/text.hpp"
#include "cli/common/output.hpp"
#include "cli/common/region_text.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "format/array/region.hpp"

namespace cairn::cli {
namespace {

/// One version's cells.
struct HistoryRow {
  const VersionInfo& version;
  Type type;
  const std::byte* values;
  std::span<const bool> covered;

  std::string text(std::size_t cell) const {
    return covered[cell] ? format_value(type, values + cell * size_of(type)) : "-";
  }

  /// Integers stay exact. JSON has no word for a complex or infinite number, so that is given as text.
  Json json(std::size_t cell) const {
    if (!covered[cell]) return nullptr;
    const std::string value = text(cell);
    if (value == "-0") return -0.0;  // It would be parsed as an integer.
    return Json::accept(value) ? Json::parse(value) : Json(value);
  }
};

template <class Number>
std::string text_or_dash(const std::optional<Number>& number) {
  return number ? fmt::format("{}", *number) : "-";
}

Box latest_bounds(const Run& run, const std::string& array, VersionId first, VersionId last) {
  const std::vector<VersionInfo> versions = run.versions();
  for (const VersionInfo& info : std::views::reverse(versions)) {
    if (info.version < first || info.version > last || info.abandoned ||
        (info.state != State::committed && info.state != State::persisted))
      continue;
    auto bounds = attempt([&] { return Box(run.open(info.version).array(array).info().bounds); });
    if (bounds.code() != Errc::not_found) return bounds.value();
  }
  fail(Errc::not_found, "none of those versions of run {} has an array {}", quote(run.name()), quote(array));
}

void print_history_json(const std::vector<HistoryRow>& rows, bool one_cell) {
  JsonArray list;
  for (const HistoryRow& row : rows) {
    Json values = Json::array();
    for (std::size_t cell = 0; cell < row.covered.size(); ++cell) values.push_back(row.json(cell));
    const VersionInfo& version = row.version;
    list.add({{"version", version.version},
              {"step", version.step ? Json(*version.step) : Json()},
              {"time", version.time ? Json(*version.time) : Json()},
              {one_cell ? "value" : "values", one_cell ? values[0] : values},
              {"unfit", version.unfit}});
  }
  list.finish();
}

void print_history_table(const std::vector<HistoryRow>& rows, const std::vector<std::string>& headings) {
  constexpr std::string_view line = "{:>10}  {:>10}  {:>12}  {}{}";
  print_line(line, "VERSION", "STEP", "TIME", fmt::join(headings, "\t"), "");
  std::vector<std::string> texts(headings.size());
  for (const HistoryRow& row : rows) {
    for (std::size_t cell = 0; cell < texts.size(); ++cell) texts[cell] = row.text(cell);
    print_line(line, row.version.version, text_or_dash(row.version.step), text_or_dash(row.version.time),
               fmt::join(texts, "\t"), row.version.unfit ? "  unfit" : "");
  }
}

std::vector<std::string> names_of_cells(const std::vector<Box>& regions) {
  std::vector<std::string> names;
  for (const Box& region : regions) {
    for_each_cell(format::region_of(region), [&](const format::Region::Corner& cell) {
      names.push_back(fmt::format("{}", fmt::join(std::span(cell).first(region.start.size()), ",")));
    });
  }
  return names;
}

void history(const Arguments& arguments) {
  const std::string array = *arguments.text("ARRAY");
  const std::vector<std::string>& places = arguments.all("REGION");
  const auto is_cell = [](const std::string& place) { return place.find(':') == std::string::npos; };
  const bool one_cell = places.size() == 1 && is_cell(places[0]);
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const auto ids = find_range(run, arguments);
  std::vector<Box> regions;
  std::optional<Box> bounds;
  for (const std::string& place : places) {
    if (is_cell(place)) {
      const Point cell = parse_cell(place);
      regions.push_back({cell, Point(cell.size(), 1)});
      continue;
    }
    if (!bounds)
      bounds =
          with_progress("reading versions", [&] { return latest_bounds(run, array, ids.first, ids.second); });
    regions.push_back(parse_region(place, *bounds));
  }

  // One cell may change its type from version to version.
  std::vector<Sample> samples;
  Series series;
  std::vector<HistoryRow> rows;
  if (one_cell) {
    samples = with_progress("reading versions",
                            [&] { return run.history(array, regions[0].start, ids.first, ids.second); });
    for (const Sample& sample : samples)
      rows.push_back({sample.version, sample.type, sample.bytes, {&sample.covered, 1}});
  } else {
    series = with_progress("reading versions",
                           [&] { return run.history_many(array, regions, ids.first, ids.second); });
    for (const VersionInfo& version : series.versions) {
      const std::size_t start = rows.size() * series.cells;
      rows.push_back({version,
                      series.type,
                      series.values.get() + start * size_of(series.type),
                      {series.covered.get() + start, series.cells}});
    }
  }
  if (std::ranges::all_of(rows,
                          [](const HistoryRow& row) { return std::ranges::count(row.covered, true) == 0; })) {
    fail(Errc::not_found, "none of {} versions of run {} has {} of an array {}", rows.size(),
         quote(run.name()), one_cell ? "the cell " + quote(places[0]) : "any of those cells", quote(array));
  }
  if (arguments.has("--json")) return print_history_json(rows, one_cell);
  print_history_table(rows, one_cell ? std::vector<std::string>{"VALUE"} : names_of_cells(regions));
}

}  // namespace

Command history_command() {
  return {
      "history",
      "Print cells or regions of an array in each version that is not abandoned",
      {run_parameter,
       {"ARRAY", "The array's name"},
       {"REGION...", "For each dimension a coordinate, or FROM:TO without TO, or : for the latest bounds"},
       {"--first VERSION", "The lowest ID or step:N [the oldest]"},
       {"--last VERSION", "The highest ID or step:N [the newest]"},
       json_parameter,
       archive_parameter},
      {"cairn history supernova level/2/density 17,40,3",
       "cairn history supernova pressure 5,5 9,0:4 --first 100 --json"},
      history};
}

}  // namespace cairn::cli
