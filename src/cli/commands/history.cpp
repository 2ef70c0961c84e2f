#include "base/text.hpp"
#include "cli/common/output.hpp"
#include "cli/common/region_text.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

/// Integers stay exact. JSON has no word for a complex or infinite number, so that is given as text.
Json value_of(const Sample& sample) {
  if (!sample.covered) return nullptr;
  const std::string text = format_value(sample.type, sample.bytes);
  if (text == "-0") return -0.0;  // It would be parsed as an integer.
  return std::isfinite(sample.value) && !is_complex(sample.type) ? Json::parse(text) : Json(text);
}

template <class Number>
std::string text_or_dash(const std::optional<Number>& number) {
  return number ? fmt::format("{}", *number) : "-";
}

void history(const Arguments& arguments) {
  const std::string array = *arguments.text("ARRAY");
  const Point cell = parse_cell(*arguments.text("CELL"));
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const auto ids = find_range(run, arguments);
  const auto samples =
      with_progress("reading versions", [&] { return run.history(array, cell, ids.first, ids.second); });
  if (std::ranges::none_of(samples, &Sample::covered)) {
    fail(Errc::not_found, "none of {} versions of run {} has the cell {} of an array {}", samples.size(),
         quote(run.name()), quote(*arguments.text("CELL")), quote(array));
  }
  if (arguments.has("--json")) {
    JsonArray list;
    for (const Sample& sample : samples) {
      const VersionInfo& version = sample.version;
      list.add({{"version", version.version},
                {"step", version.step ? Json(*version.step) : Json()},
                {"time", version.time ? Json(*version.time) : Json()},
                {"value", value_of(sample)},
                {"unfit", version.unfit}});
    }
    return list.finish();
  }
  constexpr std::string_view row = "{:>10}  {:>10}  {:>12}  {}{}";
  print_line(row, "VERSION", "STEP", "TIME", "VALUE", "");
  for (const Sample& sample : samples) {
    print_line(row, sample.version.version, text_or_dash(sample.version.step),
               text_or_dash(sample.version.time),
               sample.covered ? format_value(sample.type, sample.bytes) : "-",
               sample.version.unfit ? "  unfit" : "");
  }
}

}  // namespace

Command history_command() {
  return {"history",
          "Print one cell of an array in each version that is not abandoned",
          {run_parameter,
           {"ARRAY", "The array's name"},
           {"CELL", "Its coordinates, with commas between them"},
           {"--first VERSION", "The lowest ID or step:N [the oldest]"},
           {"--last VERSION", "The highest ID or step:N [the newest]"},
           json_parameter,
           archive_parameter},
          {"cairn history supernova level/2/density 17,40,3",
           "cairn history supernova pressure 5,5 --first 100 --json"},
          history};
}

}  // namespace cairn::cli
