#include "base/units.hpp"
#include "cli/admin/members.hpp"
#include "cli/common/output.hpp"
#include "cli/common/waiting.hpp"

namespace cairn::cli {
namespace {

void retire(const Arguments& arguments) {
  std::vector<NodeId> nodes;
  for (const std::string& word : arguments.all("NODE"))
    nodes.push_back(*Arguments({{"NODE", {word}}}).small_number("NODE"));
  Members members(arguments.config_file(), arguments.timeout());
  with_progress("retiring",
                [&] { members.retire(nodes, after(arguments.timeout().value_or(Millis::max()))); });
  for (const NodeId node : nodes) print_line("Node {} has retired, and may be switched off.", node);
  print_line("New versions survive the loss of any one {}.", name_of(domains_of(members.current()).kind));
}

}  // namespace

Command retire_command() {
  return {"retire",
          "Take nodes out of a running cluster, and return when they may be switched off",
          {{"NODE...", "Their numbers, as cairn status shows them"},
           {"--timeout TIME", "Exit 6 if it takes longer; they go on retiring [no limit]"}},
          {"cairn retire 3 --config /etc/cairn/cluster.toml"},
          retire};
}

}  // namespace cairn::cli
