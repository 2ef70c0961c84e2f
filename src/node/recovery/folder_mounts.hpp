// A folder on a bare mount point looks like a wiped one, and the mount would hide whatever it took. It cannot
// remember anything itself, so its node's neighbours, the coordinator and the archive remember its mount.
// If it has served all the same, as a replaced disk does, the folder that a mount lays over it must wait.
#pragma once

#include <set>

#include "node/common/file_chores.hpp"
#include "node/hosts/relay_host.hpp"
#include "node/identity/mount_points.hpp"
#include "node/identity/own_archive.hpp"
#include "node/identity/standing.hpp"

namespace cairn::node {

/// Stored: see base/serial.hpp before changing it.
struct FolderMount {
  std::uint64_t moves = 0;  ///< Of two for one node, that with more is the later.
  std::string folder;
  std::string point;
  std::string source;

  Mount mount() const { return {point, source}; }
  bool operator==(const FolderMount&) const = default;
};
/// By the nodes' addresses. It lacks the folders that have always been on the root file system.
using MountTable = std::map<std::string, FolderMount>;

/// A job's buffer has folders that were just made, and so neither asks nor tells. Safe on many threads.
class FolderMounts {
 public:
  FolderMounts(Resources& node, OwnArchive& archive, const RelayHost& relay, net::Router& router);

  /// For before the node listens. If its folder is new or has moved, this asks its neighbours, and waits.
  void ask_if_new();
  /// Tells every node what the archive remembers of it. Throws as the archive does.
  void recall(const archive::Patience& patience);
  /// Asks the archive, since old contents below a mount point do not remember that mount. If this node's
  /// folder is bare, it tells the others, waits for the stop that follows, and throws.
  void demand_mounted(const archive::Patience& patience);
  /// While there is one, the node must not serve.
  std::optional<AwaitedMount> awaited() const;
  Replacements replacements() const;
  void stop();

 private:
  /// Stored, as above.
  struct Memory {
    std::optional<FolderMount> own;  ///< Where this very folder lay at its last start.
    MountTable known;

    bool operator==(const Memory&) const = default;
  };

  std::optional<AwaitedMount> awaited_locked() const;
  void learn(const MountTable& news);
  void outrank_old_folder();
  void look_for_record(const std::stop_token& stop);
  MountTable news_for(const std::string& address) const;
  void compare_with(const std::vector<NodeId>& nodes);
  std::vector<NodeId> untold() const;
  bool owes_nodes() const;
  void tell_nodes();
  MountTable read_archive(const archive::Patience& patience);
  bool owes_archive() const;
  void tell_archive(const std::stop_token& stop);
  Memory memory() const;

  Resources& node_;
  OwnArchive& archive_;
  const RelayHost& relay_;
  const std::string address_;
  const std::filesystem::path file_;
  bool is_new_ = false;  ///< The folder has never seen a coordinator.
  bool has_moved_ = false;
  std::atomic<bool> unrecorded_ = false;

  mutable std::mutex mutex_;
  bool must_outrank_ = false;
  Memory memory_;
  std::map<NodeId, FolderMount> told_;  ///< What each node has last heard of this one.

  std::atomic<bool> has_told_ = false;

  // Only `archiver_` uses these.
  bool has_read_ = false;
  bool has_written_ = false;  ///< A write may land after the next coordinator's, so its writer looks again.
  MountTable archived_;
  Instant review_;

  FileChores chores_;
  Watch teller_{node_.watches, 0ms, [this](const std::stop_token&) { tell_nodes(); },
                std::bind_front(&FolderMounts::owes_nodes, this)};
  Watch archiver_{node_.watches, 0ms, std::bind_front(&FolderMounts::tell_archive, this),
                  std::bind_front(&FolderMounts::owes_archive, this)};
  Watch recorded_{node_.watches, 1s, std::bind_front(&FolderMounts::look_for_record, this),
                  [this] { return unrecorded_ && !node_.config.job; }};
};

}  // namespace cairn::node
