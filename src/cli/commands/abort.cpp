#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void abort_version(const Arguments& arguments) {
  const Target target = find_target(arguments);
  const Progress progress("aborting " + target.label());
  target.run.abort(target.version, arguments.text("--reason").value_or("aborted with cairn abort"));
}

}  // namespace

Command abort_command() {
  return {
      "abort",
      "Abort an open version",
      {run_parameter, {"VERSION", "The open version's ID"}, {"--reason TEXT", "What its writers are told"}},
      {"cairn abort supernova 9 --reason 'wrong input deck'"},
      abort_version};
}

}  // namespace cairn::cli
