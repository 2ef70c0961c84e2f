#include "cli/local/resize.hpp"

#include "cli/admin/members.hpp"
#include "cli/local/settings.hpp"

namespace cairn::cli::local {
namespace {

bool stores_below(const NodeConfig& node, const std::filesystem::path& folder) {
  const auto below = [&](const std::filesystem::path& path) {
    return std::ranges::mismatch(folder, weakly_canonical(path)).in1 == folder.end();
  };
  return !node.retired && (below(node.folder) || std::ranges::any_of(node.disks, below));
}

}  // namespace

bool change_nodes(const Folder& folder, std::optional<std::uint64_t> nodes, Ports& ports, Instant deadline) {
  Members members(folder.cluster_file(), until(deadline));
  bool changed = members.catch_up();
  const Membership before = members.current();
  const std::vector<NodeId> active = active_nodes(before);
  const std::size_t wanted = nodes.value_or(active.size());
  if (wanted < active.size()) members.retire({active.begin() + wanted, active.end()}, deadline);

  const std::vector<NodeConfig> listed = load_cluster_config(folder.cluster_file()).nodes;
  for (std::size_t added = 0; active.size() + added < wanted; ++added) {
    members.add(new_node(listed.size() + added, listed.at(active.back()).capacity_bytes, ports),
                std::nullopt);
  }
  for (NodeId node = 0; node < listed.size(); ++node) {
    if (!listed[node].retired) continue;
    stop({folder.node(node)});
    const std::filesystem::path own = folder.path() / Folder::node_name(node);
    if (std::ranges::none_of(listed, [&](const NodeConfig& other) { return stores_below(other, own); }))
      std::filesystem::remove_all(own);
  }
  return changed || wanted != active.size();
}

}  // namespace cairn::cli::local
