#pragma once

#include "base/file.hpp"
#include "base/ids.hpp"
#include "cli/local/process.hpp"

namespace cairn::cli::local {

/// The names inside a local cluster's folder. While one lives, another `up` or `down` on that folder waits.
class Folder {
 public:
  explicit Folder(const std::filesystem::path& dir);

  const std::filesystem::path& path() const { return dir_; }
  std::filesystem::path cluster_file() const { return dir_ / "cluster.toml"; }
  std::filesystem::path client_file() const { return dir_ / "client.toml"; }
  std::filesystem::path throttle_file() const { return dir_ / "archive.toml"; }
  std::filesystem::path objects() const { return dir_ / "archive"; }
  /// The name of a node's folder, and of its process.
  static std::string node_name(NodeId node);

  Process node(NodeId node) const { return {dir_, node_name(node)}; }
  Process object_service() const { return {dir_, "archive"}; }
  /// The nodes that have a folder or a .pid file, whatever the configuration says.
  std::vector<Process> recorded_nodes() const;
  bool holds_node_data() const;

 private:
  std::filesystem::path dir_;
  Descriptor lock_;
};

}  // namespace cairn::cli::local
