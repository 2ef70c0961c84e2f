#include "base/units.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void persist(const Arguments& arguments) {
  const Millis limit = arguments.timeout().value_or(Millis::max());
  const TimeLimit hard_limit(arguments.timeout(), "the version is not known to be persisted");
  const Target target = find_target(arguments);
  const Progress progress("persisting " + target.label());
  const auto call = arguments.has("--first") ? &Run::persist_first : &Run::persist;
  if ((target.run.*call)(target.version, limit)) return;
  fail(Errc::unavailable, "{} is not persisted after {}; cairn status shows the drain's backlog",
       target.label(), format_duration(limit));
}

}  // namespace

Command persist_command() {
  return {"persist",
          "Wait until a version is in the archive",
          {run_parameter,
           version_parameter,
           {"--first", "Send it ahead of the run's older versions"},
           {"--timeout TIME", "Exit 6 if it takes longer [no limit]"}},
          {"cairn persist supernova newest --timeout 30m", "cairn persist supernova restart --first"},
          persist};
}

}  // namespace cairn::cli
