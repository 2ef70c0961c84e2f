// Remembers which nodes have had a folder, and gives this node's standing to those that start.
#pragma once

#include "node/common/file_chores.hpp"
#include "node/common/resources.hpp"
#include "node/identity/standing.hpp"

namespace cairn::node {

/// Safe on many threads.
class MetNodes {
 public:
  /// Make it before the folder gets a map. `standing` need not give the nodes or the members.
  MetNodes(Resources& node, net::Router& router, std::function<Standing()> standing);

  /// It does not wait.
  void note(const commit::ClusterMap& map);
  void stop() { chores_.stop(); }

 private:
  std::set<NodeId> met() const;

  Resources& node_;
  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::set<NodeId> met_;
  FileChores chores_;
};

}  // namespace cairn::node
