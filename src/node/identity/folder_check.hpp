// Before a node uses anything on its disks, it makes sure that they are this cluster's. The archive decides.
// While that cannot tell, the other nodes do.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/result.hpp"
#include "base/threads.hpp"
#include "commit/protocol/records.hpp"
#include "node/identity/cluster_name.hpp"

namespace cairn::node {

class FolderCheck {
 public:
  /// The node's folder must be locked, and its catalog closed.
  FolderCheck(const ClusterConfig& config, NodeId self);

  /// Waits until the disks may be used, and returns false if it is stopped first, or others have `replaced`
  /// them. Throws Refused if one belongs to another cluster than the archive.
  bool pass(const std::stop_token& stop, const std::function<bool()>& replaced);

 private:
  using Names = std::map<ClusterName, std::filesystem::path>;  ///< With a place that has each.

  ClusterName own_name() const;
  bool archive_confirms(Millis wait, const std::stop_token& stop);
  void ask_archive(const std::stop_token& stop);
  bool await_nodes(const std::stop_token& stop, const std::function<bool()>& replaced);

  const ClusterConfig& config_;
  const NodeId self_;
  Names names_;
  commit::Ancestors ancestors_;  ///< Of the catalog in the folder, if there is one.

  /// The archive lacks the name, but may be an old copy. Only most of all nodes outweigh that.
  std::atomic<bool> archive_differs_ = false;
  std::atomic<bool> archive_is_empty_ = false;
  std::atomic<bool> archive_is_backup_ = false;
  std::mutex mutex_;
  std::condition_variable_any answered_;
  std::optional<Status> verdict_;  ///< Unavailable while the archive cannot tell.
  std::jthread asker_;             ///< A directory may hang, so the node does not wait for this.
};

}  // namespace cairn::node
