#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void outcome(const Arguments& arguments) {
  const VersionId version = *arguments.number("VERSION");
  const std::string job = arguments.text("--job").value_or("");
  if (job.empty()) fail(Errc::invalid, "give the writers' token as --job TOKEN");
  const auto attempt = arguments.small_number("--attempt");
  const Run run = connect(arguments).run(*arguments.text("RUN"));
  const VersionInfo info = with_progress("asking", [&] { return run.outcome(version, job, attempt); });

  if (arguments.has("--json")) {
    print_json(json_of(info));
  } else {
    print_line("{}", name_of(info.state));
  }
  const std::string reason = info.reason.empty() ? "" : ": " + info.reason;
  if (info.state == State::aborted) raise({Errc::aborted, info.reason});
  if (info.state == State::lost) fail(Errc::lost, "version {} was lost{}", version, reason);
  if (info.state == State::open || info.state == State::finished) {
    fail(Errc::outcome_unknown, "version {} has no outcome yet{}", version, reason);
  }
}

}  // namespace

Command outcome_command() {
  return {"outcome",
          "Tell how an attempt ended: exit 0 if committed, 4 if aborted, 6 if not yet known",
          {run_parameter,
           {"VERSION", "The ID that was written"},
           {"--job TOKEN", "The writers' token"},
           {"--attempt A", "Which attempt [the job's latest]"},
           json_parameter},
          {"cairn outcome supernova 9 --job launch-12"},
          outcome};
}

}  // namespace cairn::cli
