#include "node/common/resources.hpp"

namespace cairn::node {

namespace fs = std::filesystem;

std::vector<fs::path> shard_folders(const NodeConfig& node) {
  const fs::path usual = node.folder / "shards";
  if (node.disks.empty()) return {usual};
  std::vector<fs::path> folders;
  bool listed = !exists(usual);
  for (const fs::path& disk : node.disks) {
    std::error_code unreadable;
    listed |= equivalent(folders.emplace_back(disk / "shards"), usual, unreadable);
  }
  if (!listed) {
    fail(Errc::invalid, "the shards in {} would be left behind; add {} to the node's disks, or delete them",
         usual.string(), node.folder.string());
  }
  return folders;
}

Resources::Resources(const ClusterConfig& cluster, NodeId node)
    : config(cluster),
      self(node),
      archive(archive::open(config.archive)),
      store(shard_folders(own()), own().capacity_bytes, config.scrub_bytes_per_s),
      session(config.for_nodes(), 2) {}

}  // namespace cairn::node
