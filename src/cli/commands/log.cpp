#include <fmt/chrono.h>

#include "cli/common/json.hpp"
#include "cli/common/output.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"
#include "client/api/run_handle.hpp"

namespace cairn::cli {
namespace {

using commit::Deed;

Json json_of_deed(const Deed& deed) {
  const auto known = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  return {{"time", deed.time > 0ms ? Json(std::chrono::duration<double>(deed.time).count()) : Json()},
          {"action", deed.action},
          {"version", deed.version ? Json(*deed.version) : Json()},
          {"detail", deed.detail},
          {"credential", known(deed.by.credential)},
          {"user", known(deed.by.user)},
          {"host", known(deed.by.host)},
          {"batch_job", known(deed.by.batch_job)},
          {"job", known(deed.by.job)}};
}

std::string line_of_deed(const Deed& deed) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(deed.time).count();
  std::string line = fmt::format(
      "{:<20}  {}", seconds > 0 ? fmt::format("{:%FT%TZ}", fmt::gmtime(seconds)) : "-", deed.action);
  if (deed.version) line += fmt::format(" version {}", *deed.version);
  if (!deed.detail.empty()) line += ": " + deed.detail;
  const std::string who = deed.by.job.empty() ? describe(deed.by) : name_job(deed.by.job, deed.by);
  return printable(who.empty() ? line : line + "; by " + who);
}

void show_log(const Arguments& arguments) {
  // The handle of any run reaches the coordinator.
  const Run run = connect(arguments).run(arguments.text("RUN").value_or("-"));
  const commit::query::Deeds question{arguments.text("RUN").value_or("")};
  const std::vector<Deed> deeds =
      with_progress("asking", [&] { return client::RunHandle::of(run).context->ask(question).deeds; });
  JsonArray array;
  for (const Deed& deed : deeds)
    arguments.has("--json") ? array.add(json_of_deed(deed)) : print_line("{}", line_of_deed(deed));
  if (arguments.has("--json")) array.finish();
}

}  // namespace

Command log_command() {
  return {
      "log",
      "Show who saved, marked, pruned, deleted or took over, or changed a rule",
      {{"[RUN]", "The run's name [the cluster's credentials and quotas]"}, json_parameter, archive_parameter},
      {"cairn log supernova", "cairn log --json"},
      show_log};
}

}  // namespace cairn::cli
