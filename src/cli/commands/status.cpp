#include "base/text.hpp"
#include "cli/admin/status_text.hpp"
#include "cli/common/json.hpp"
#include "cli/common/target.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

constexpr std::uint32_t runs_in_text = 10;

void status(const Arguments& arguments) {
  const bool json = arguments.has("--json");
  const Store store = connect(arguments);
  StatusOptions options;
  if (const auto run = arguments.text("RUN")) options.run = store.run(*run).name();
  options.runs = arguments.small_number("--runs").value_or(json ? options.runs : runs_in_text);
  options.timeline = arguments.small_number("--recent").value_or(options.run.empty() ? 0 : runs_in_text);

  const ClusterStatus found = with_progress("asking the nodes", [&] { return store.status(options); });
  json ? print_json(monitor::json_of(found)) : print_status(found);
  if (std::ranges::none_of(found.nodes, &NodeStatus::reachable)) fail(Errc::unavailable, "no node answers");
  if (!options.run.empty() && found.coordinator && found.activity.run_count == 0)
    fail(Errc::not_found, "no such run, among those that you may read: {}", quote(options.run));
}

}  // namespace

Command status_command() {
  return {"status",
          "Show the cluster's health, its backlog, and what each checkpoint waits for",
          {{"[RUN]", "Show only this run, with where its recent versions' time went"},
           {"--runs N", "How many runs to list, the most lately active first [10; 1000 in JSON]"},
           {"--recent N", "How many recent versions to list [10 with RUN]"},
           json_parameter},
          {"cairn status", "cairn status supernova", "cairn status --json | jq .healthy"},
          status};
}

}  // namespace cairn::cli
