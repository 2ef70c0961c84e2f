#include "cli/admin/members.hpp"

#include <fmt/format.h>

#include "base/config_table.hpp"
#include "base/units.hpp"
#include "cli/admin/config_edit.hpp"
#include "cli/admin/setup.hpp"
#include "cli/common/output.hpp"

namespace cairn::cli {
namespace {

namespace fs = std::filesystem;
namespace query = commit::query;

// A path that ends in the model's number gets the new node's.
fs::path renumbered(const fs::path& path, NodeId model, NodeId node) {
  return path.filename() == fmt::format("node-{}", model) ? path.parent_path() / fmt::format("node-{}", node)
                                                          : path;
}

/// That which another node has beside the same port, if the host has it free. `cairn up` reserves such pairs.
std::optional<std::uint16_t> paired_http_port(const ClusterConfig& config, const Address& address) {
  const auto twin =
      std::ranges::find(config.nodes, address.port, [](const NodeConfig& node) { return node.address.port; });
  if (twin == config.nodes.end() || twin->http_port == 0) return std::nullopt;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    const Address& other = config.nodes[node].address;
    if (!config.nodes[node].retired && other.host == address.host &&
        (twin->http_port == other.port || twin->http_port == config.http_port_of(node)))
      return std::nullopt;
  }
  return twin->http_port;
}

NodeConfig described_node(const Arguments& arguments, const ClusterConfig& config,
                          std::optional<NodeId> replaces) {
  if (replaces >= config.nodes.size())
    fail(Errc::not_found, "there is no node {} in {}", *replaces, arguments.config_file());
  const NodeId model = replaces.value_or(active_nodes(membership_of(config.nodes)).back());
  NodeConfig like = config.nodes[model];
  // Paths that are relative stay so, and move with the file.
  const ConfigTable written = ConfigTable::load(arguments.config_file()).tables("node").at(model);
  like.folder = written.text("folder");
  like.disks.clear();
  if (written.has("disks"))
    written.each_text("disks", [&](const std::string& disk) { like.disks.emplace_back(disk); });
  const NodeId number = config.nodes.size();
  NodeConfig node{parse_address(*arguments.text("ADDRESS"), like.address.port),
                  renumbered(like.folder, model, number),
                  arguments.size("--capacity").value_or(like.capacity_bytes)};
  for (const fs::path& disk : like.disks) node.disks.push_back(renumbered(disk, model, number));
  set_folders(arguments, number, node);
  node.http_port = like.http_port == 0 ? like.http_port : paired_http_port(config, node.address);
  node.host = arguments.text("--host").value_or("");
  node.rack = arguments.text("--rack").value_or(replaces ? like.rack : "");
  const bool repeats = config.nodes.back().address == node.address && !config.nodes.back().retired;
  if (node.rack.empty() && !like.rack.empty() && !repeats)
    fail(Errc::invalid, "the other nodes name their racks, so give this one's with --rack");
  return node;
}

/// Repeating the command keeps the entry that the file has, so the flags must say what that does.
void refuse_other_flags(const Arguments& arguments, const NodeConfig& wanted, const NodeConfig& listed) {
  const auto parents = [](std::vector<fs::path> paths) {
    for (fs::path& path : paths) path = path.parent_path();
    return paths;
  };
  for (const auto& [flag, same] : {std::pair("--rack", wanted.rack == listed.rack),
                                   {"--host", wanted.host == listed.host},
                                   {"--capacity", wanted.capacity_bytes == listed.capacity_bytes},
                                   {"--folder", wanted.folder.parent_path() == listed.folder.parent_path()},
                                   {"--disk", parents(wanted.disks) == parents(listed.disks)}}) {
    if (same || !arguments.has(flag)) continue;
    fail(Errc::refused, "{} is already in {} with another {}; edit its entry there before the node starts",
         to_string(listed.address), arguments.config_file(), flag);
  }
}

}  // namespace

Members::Members(fs::path file, std::optional<Millis> timeout)
    : file_(std::move(file)), session_(load_client_config(file_), 1), patience_{timeout.value_or(60s)} {
  session_.require_cluster("changing the nodes");
}

Membership Members::current() {
  changes();
  return session_.links.map()->members;
}

std::vector<std::string> Members::changes() {
  return session_.ask(query::Health{}, patience_).health.changes;
}

bool Members::catch_up() {
  if (!ConfigTable::load(file_).has("node")) return false;
  const Membership members = current();
  const bool appended = finish_append(file_, members);
  return !mark_retired(file_, members).empty() || appended;
}

NodeId Members::add(const NodeConfig& node, std::optional<NodeId> replaces) {
  catch_up();
  const std::vector<NodeConfig> listed = load_cluster_config(file_).nodes;
  const auto enlist = [&](const NodeConfig& config, NodeId number) {
    query::Enlist order{number, record_of(config)};
    order.node.replaces = replaces;
    session_.ask(order, patience_);
  };
  const auto known = std::ranges::find_if(
      listed, [&](const NodeConfig& other) { return other.address == node.address && !other.retired; });
  const NodeId number = known - listed.begin();
  if (known == listed.end()) {
    append_node(file_, node, [&] { enlist(node, number); });
  } else {
    enlist(*known, number);
  }
  return number;
}

void Members::retire(const std::vector<NodeId>& nodes, Instant deadline) {
  const Instant drain_seen_by = std::min(deadline, after(30s));
  for (Commentary commentary;; std::this_thread::sleep_for(100ms)) {
    // Repeated, since a recovery may have forgotten it.
    const auto order = attempt([&] { return session_.ask(query::Retire{nodes}, patience_); });
    if (order.code() == Errc::buffer_full) {
      if (Clock::now() >= drain_seen_by) fail(Errc::refused, "{}", order.failure().message);
      commentary.note({order.failure().message});
      continue;
    }
    if (!order.ok()) raise(order.failure());
    const std::vector<std::string> reasons = changes();
    const auto map = session_.links.map();
    if (std::ranges::all_of(nodes, [&](NodeId node) { return map->members.at(node).retired(); })) break;
    if (Clock::now() >= deadline) {
      fail(Errc::unavailable, "it is not yet safe to switch off: {}. Run this again to go on waiting",
           fmt::join(reasons, "; "));
    }
    commentary.note(reasons);
  }
  catch_up();
}

void Commentary::note(const std::vector<std::string>& reasons) {
  if (Clock::now() < next_ || reasons == told_) return;
  next_ = after(5s);
  told_ = reasons;
  for (const std::string& reason : reasons) tell(reason);
}

std::vector<Parameter> with_node_parameters(std::vector<Parameter> own) {
  own.insert(own.end(), {{"ADDRESS", "The new node's HOST or HOST:PORT"},
                         {"--folder PATH", "Node I stores in PATH/node-I"},
                         {"--disk PATH...", "Its shards go to PATH/node-I instead; once for each disk"},
                         {"--capacity SIZE", "This node's disk bytes, parity included"},
                         {"--host NAME", "Its machine, if the address does not show that"},
                         {"--rack NAME", "Its rack"}});
  return own;
}

NodeId add_described_node(const Arguments& arguments, std::optional<NodeId> replaces) {
  const std::string file = arguments.config_file();
  const ClusterConfig config = load_cluster_config(file);
  const NodeConfig node = described_node(arguments, config, replaces);
  for (const NodeConfig& listed : config.nodes) {
    if (listed.address == node.address && !listed.retired) refuse_other_flags(arguments, node, listed);
  }
  const NodeId number = Members(file, arguments.timeout()).add(node, replaces);
  print_line("Node {} is {}, in the cluster and in {}.", number, to_string(node.address), printable(file));
  print_line("Copy that file to {}, and start the node there: cairn node --config cluster.toml --node {}",
             node.address.host, number);
  return number;
}

}  // namespace cairn::cli
