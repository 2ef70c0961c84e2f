#include "cli/admin/members.hpp"
#include "cli/common/output.hpp"

namespace cairn::cli {
namespace {

void replace(const Arguments& arguments) {
  const NodeId old = *arguments.small_number("NODE");
  add_described_node(arguments, old);
  print_line("It then takes over. `cairn retire {0}` returns when node {0} may be switched off.", old);
}

}  // namespace

Command replace_command() {
  return {"replace",
          "Add a node that takes over from another, dead or alive; what is left out is as for that one",
          with_node_parameters({{"NODE", "The number of the node that is to go"}}),
          {"cairn replace 3 b7 --config /etc/cairn/cluster.toml"},
          replace};
}

}  // namespace cairn::cli
