// A folder on a bare mount point looks like one on a new disk, and the mount would hide whatever it took.
// Parity covers two such folders. So a node that has had a folder starts on a blank one by itself only if all
// other such nodes but one answer and have theirs. One that has started so counts as blank until the archive
// knows that, or two nodes whose own folders cannot be hidden with it.
#pragma once

#include <set>

#include "node/common/file_chores.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Whether the message is the operator's word to a node that waits to start.
bool orders_recovery(const net::Peer& peer, const net::Incoming& in);

/// A folder that has replaced another with no operator has it, until the archive knows that.
inline std::filesystem::path unrecorded_file(const std::filesystem::path& folder) {
  return folder / "unrecorded";
}

/// In counts of FolderMount::moves.
struct Replacements {
  std::optional<std::uint64_t> unrecorded;     ///< The node's own folder, while it has that file.
  std::map<std::string, std::uint64_t> known;  ///< Those that it has heard of, by address.
};

/// Gives the operator's word in advance. It does nothing to a folder that a node has used.
void allow_blank_folder(const std::filesystem::path& folder);

/// Returns once the node may start on its folder, or at the stop. Until then it writes nothing there, and
/// refuses every call with the reason.
void await_folder(const ClusterConfig& config, NodeId self, const std::stop_token& stop);

/// Remembers which nodes have had a folder, and tells those that start on a blank one. Safe on many threads.
class MetNodes {
 public:
  /// Make it before the folder gets a map.
  MetNodes(Resources& node, net::Router& router, std::function<bool()> in_touch,
           std::function<Replacements()> replacements);

  /// Call it often. It does not wait.
  void note_map();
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
