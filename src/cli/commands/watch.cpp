#include "base/units.hpp"
#include "cli/json.hpp"
#include "cli/output.hpp"
#include "cli/target.hpp"
#include "cli/waiting.hpp"

namespace cairn::cli {
namespace {

void watch(const Arguments& arguments) {
  std::optional<VersionId> last = arguments.number("--after");
  if (last && arguments.has("--all")) fail(Errc::invalid, "give --after or --all, not both");
  const auto count = arguments.number("--count");
  const Millis limit = arguments.timeout().value_or(Millis::max());
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  if (!last && !arguments.has("--all")) last = run.newest();

  for (std::uint64_t printed = 0; printed != count; ++printed) {
    last = with_progress("waiting for a version", [&] { return run.wait_next(last, limit); });
    if (!last)
      fail(Errc::unavailable, "run '{}' had no new version for {}", run.name(), format_duration(limit));
    if (arguments.has("--json")) {
      Json json = json_of(run.open(*last).info());
      json.erase("buffered");
      print_json(json);
    } else {
      print_line("{}", *last);
    }
    flush_out();
  }
}

}  // namespace

Command watch_command() {
  return {"watch",
          "Print each new version's ID as it commits",
          {run_parameter,
           {"--after ID", "Start above this ID [the newest]"},
           {"--all", "Start with the run's first version"},
           {"--count N", "Exit after this many [never]"},
           {"--json", "Print one JSON object a line"},
           archive_parameter,
           {"--timeout TIME", "Exit 6 after this long without a new version [no limit]"}},
          {"cairn watch supernova --timeout 1h | while read -r id; do ./analyse \"$id\"; done"},
          watch};
}

}  // namespace cairn::cli
