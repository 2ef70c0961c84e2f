#include "cli/admin/members.hpp"
#include "cli/common/output.hpp"

namespace cairn::cli {
namespace {

void add(const Arguments& arguments) {
  add_described_node(arguments, std::nullopt);
  print_line("`cairn wait` then returns when it serves.");
}

}  // namespace

Command add_command() {
  return {"add",
          "Add a node to a running cluster; what is left out is as for the last node",
          with_node_parameters({}),
          {"cairn add b7 --config /etc/cairn/cluster.toml",
           "cairn add b8 --rack r4 --disk /nvme0/cairn --disk /nvme1/cairn --config cluster.toml"},
          add};
}

}  // namespace cairn::cli
