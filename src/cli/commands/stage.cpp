#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void stage(const Arguments& arguments) {
  const TimeLimit limit(arguments.timeout(), "the version is not wholly in the buffer yet");
  const Target target = find_target(arguments);
  const Progress progress("staging " + target.label());
  target.run.stage(target.version);
}

}  // namespace

Command stage_command() {
  return {"stage",
          "Bring a version back from the archive into the buffer",
          {run_parameter, version_parameter, {"--timeout TIME", "Exit 6 if it takes longer [no limit]"}},
          {"cairn stage supernova restart"},
          stage};
}

}  // namespace cairn::cli
