#include "cli/local/resize.hpp"

#include "cli/members.hpp"
#include "cli/setup.hpp"

namespace cairn::cli::local {

bool change_nodes(const Folder& folder, std::optional<std::uint64_t> nodes, Ports& ports, Instant deadline) {
  Members members(folder.cluster_file(), until(deadline));
  bool changed = !members.catch_up().empty();
  const Membership before = members.current();
  const std::vector<NodeId> active = active_nodes(before);
  const std::size_t wanted = nodes.value_or(active.size());
  if (wanted < active.size()) members.retire({active.begin() + wanted, active.end()}, deadline);

  const std::vector<NodeConfig> listed = load_cluster_config(folder.cluster_file()).nodes;
  for (std::size_t added = 0; active.size() + added < wanted; ++added) {
    const NodeConfig& like = listed.at(active.back());
    const Address address{like.address.host, ports.claim(ports_per_node)};
    members.add(new_node(address, Folder::node_name(listed.size() + added), like.capacity_bytes),
                std::nullopt);
  }
  for (NodeId node = 0; node < listed.size(); ++node) {
    if (!listed[node].retired) continue;
    stop({folder.node(node)});
    std::filesystem::remove_all(folder.path() / Folder::node_name(node));
  }
  return changed || wanted != active.size();
}

}  // namespace cairn::cli::local
