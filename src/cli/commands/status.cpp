#include "base/units.hpp"
#include "cli/json.hpp"
#include "cli/output.hpp"
#include "cli/target.hpp"
#include "cli/waiting.hpp"

namespace cairn::cli {
namespace {

std::uint64_t sum(const ClusterStatus& status, std::uint64_t NodeStatus::* field) {
  std::uint64_t total = 0;
  for (const NodeStatus& node : status.nodes) total += node.*field;
  return total;
}

Json json_of(const NodeStatus& node) {
  return {{"node", node.node},
          {"address", node.address},
          {"reachable", node.reachable},
          {"serving", node.serving},
          {"problem", node.problem},
          {"needs_operator", node.needs_operator},
          {"catalog_member", node.catalog_member},
          {"capacity_bytes", node.capacity_bytes},
          {"used_bytes", node.used_bytes},
          {"unpersisted_bytes", node.unpersisted_bytes},
          {"archive_bytes_read", node.archive_bytes_read},
          {"archive_bytes_written", node.archive_bytes_written}};
}

Json json_of(const ClusterStatus& status) {
  Json nodes = Json::array();
  for (const NodeStatus& node : status.nodes) nodes.push_back(json_of(node));
  return {{"healthy", status.healthy},
          {"coordinator", status.coordinator ? Json(*status.coordinator) : Json()},
          {"problems", status.problems},
          {"open_versions", status.open_versions},
          {"unpersisted_versions", status.unpersisted_versions},
          {"versions_awaiting_repair", status.versions_awaiting_repair},
          {"drain_backlog_bytes", status.drain_backlog_bytes},
          {"buffer",
           {{"capacity_bytes", sum(status, &NodeStatus::capacity_bytes)},
            {"used_bytes", sum(status, &NodeStatus::used_bytes)},
            {"unpersisted_bytes", sum(status, &NodeStatus::unpersisted_bytes)}}},
          {"archive",
           {{"bytes_read", sum(status, &NodeStatus::archive_bytes_read)},
            {"bytes_written", sum(status, &NodeStatus::archive_bytes_written)},
            {"reads", sum(status, &NodeStatus::archive_reads)}}},
          {"nodes", nodes}};
}

void print_nodes(const ClusterStatus& status) {
  std::size_t width = 0;
  for (const NodeStatus& node : status.nodes) width = std::max(width, node.address.size());
  constexpr std::string_view row = "{:>4}  {:<{}}  {:<11}  {:>10}  {:>10}{}";
  print_line(row, "NODE", "ADDRESS", width, "STATE", "USED", "CAPACITY", "");
  for (const NodeStatus& node : status.nodes) {
    std::string notes;
    if (node.catalog_member) notes += "  catalog";
    if (status.coordinator == node.node) notes += "  coordinator";
    const auto size = [&](std::uint64_t bytes) { return node.reachable ? format_size(bytes) : "-"; };
    const char* idle = node.reachable ? "not serving" : "unreachable";
    print_line(row, node.node, printable(node.address), width, node.serving ? "serving" : idle,
               size(node.used_bytes), size(node.capacity_bytes), notes);
  }
}

void print_text(const ClusterStatus& status) {
  const auto size = [&](auto field) { return format_size(sum(status, field)); };
  print_line("Cluster:   {}", status.healthy ? "healthy" : "not healthy");
  for (const std::string& problem : status.problems) print_line("Problem:   {}", printable(problem));
  print_line("Buffer:    {} used of {}, {} unpersisted", size(&NodeStatus::used_bytes),
             size(&NodeStatus::capacity_bytes), size(&NodeStatus::unpersisted_bytes));
  if (status.coordinator) {
    print_line("Versions:  {} open, {} unpersisted ({} to drain), {} awaiting repair", status.open_versions,
               status.unpersisted_versions, format_size(status.drain_backlog_bytes),
               status.versions_awaiting_repair);
  }
  print_line("Archive:   {} written and {} read by the running nodes\n",
             size(&NodeStatus::archive_bytes_written), size(&NodeStatus::archive_bytes_read));
  print_nodes(status);
}

void status(const Arguments& arguments) {
  const Store store = connect(arguments);
  const ClusterStatus found = with_progress("asking the nodes", [&] { return store.status(); });
  if (arguments.has("--json")) {
    print_json(json_of(found));
  } else {
    print_text(found);
  }
  if (std::ranges::none_of(found.nodes, &NodeStatus::reachable)) fail(Errc::unavailable, "no node answers");
}

}  // namespace

Command status_command() {
  return {"status",
          "Show the cluster's health, its nodes and its backlog",
          {json_parameter},
          {"cairn status", "cairn status --json | jq .healthy"},
          status};
}

}  // namespace cairn::cli
