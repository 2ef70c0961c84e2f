// A node's folder and disks are its alone. Each is locked while it runs, and has a mark that says whose it
// is. The folder's mark also lists the disks, so that a bare mount point is not taken for one that lost its
// shards, and is given none that a late mount would hide.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/config.hpp"
#include "base/file.hpp"
#include "base/ids.hpp"
#include "node/identity/mount_points.hpp"
#include "node/identity/start_rule.hpp"

namespace cairn::node {

/// Whether no node has used it. One that cannot be read is a failed disk, which the node reports.
bool is_blank(const std::filesystem::path& folder);

/// Safe on many threads, once it is marked.
class OwnDisks {
 public:
  /// Takes the locks. Throws Refused if another node has one.
  OwnDisks(const ClusterConfig& config, NodeId self);

  struct Claim {
    Marks marks = Marks::own;
    std::string why;  ///< A sentence, unless they are its own.
  };
  /// Whose the places are. It changes nothing.
  Claim claim() const;
  /// For a place that a release up to 0.6.0 has used, which does not name its cluster.
  Claim claim_of_earlier_release(const std::filesystem::path& place) const;
  /// The configuration without the unmounted disks. Empty if the node has no other.
  std::optional<ClusterConfig> usable_config() const;
  /// Marks what can be written.
  void mark();

  /// The last paths of the disks that the node has had, and did not find at its start.
  std::vector<std::string> missing() const;
  /// A sentence for each disk whose path leads to a bare mount point.
  std::vector<std::string> unmounted() const;
  /// Whether one of either kind has been mounted since. It reads the disks.
  bool missing_has_returned() const;
  /// Whether a path now leads to another folder with a lock than the one that was locked, as after a late
  /// mount. One that has only vanished does not count.
  bool covered() const;
  /// For when no version depends on them, or they are given up.
  void forget_missing();

 private:
  using DiskId = std::uint64_t;
  using Paths = std::map<DiskId, std::string>;
  using Mounts = std::map<std::string, std::string>;  ///< One part of the Mount of each disk's path.

  /// The paths of disks that a release up to 0.3.0 was the last to use. They have no ID or known mount point.
  struct Unseen {
    std::set<std::string> all;
    std::set<std::string> missing;  ///< Those that may have its shards.

    bool operator==(const Unseen&) const = default;
  };
  /// Stored, with the above: see base/serial.hpp before changing it.
  struct Mark {
    NodeId node = 0;
    DiskId id = 0;        ///< Random. 0 is no mark.
    std::string folder;   ///< The node's, when it last started.
    Paths disks;          ///< Only in that folder: those that may have its shards.
    Mounts mounts;        ///< Only there too.
    Unseen unseen;        ///< Likewise.
    Mounts sources;       ///< Those of `mounts`, which has the points.
    std::string cluster;  ///< Its line in the configuration. Releases up to 0.6.0 left it out.
    bool for_job = false;

    bool operator==(const Mark&) const = default;
  };
  struct Place {
    std::filesystem::path path;
    Descriptor lock;           ///< Empty if the disk cannot be written.
    std::optional<Mark> mark;  ///< Empty if it cannot be read.
  };

  static std::optional<Mark> read_mark(const std::filesystem::path& folder);
  static void write_mark(Place& place, const Mark& mark);
  Mount last_mount(const std::filesystem::path& disk) const;
  void note_mount(const std::filesystem::path& disk, const Mount& mount);
  bool is_unseen(const std::filesystem::path& disk) const;
  bool is_unmounted(const std::filesystem::path& disk) const;
  Claim claim_of(const Place& place) const;
  Mark mark_for(const Place& place) const;
  void mark_folder();

  const ClusterConfig& config_;
  const NodeId self_;
  Place folder_;
  std::vector<Place> disks_;  ///< But for the folder, and those that are unmounted.
  Paths found_;
  Mounts mounts_;
  Mounts sources_;
  std::set<std::string> unmounted_;
  mutable std::mutex marking_;
  mutable std::mutex mutex_;
  Paths missing_;
  Unseen unseen_;
};

}  // namespace cairn::node
