// Whether the archive that this node's configuration names is the cluster's. Each node has a file of its own,
// and a new archive looks just like the right one after a purge, so one node cannot always tell.
#pragma once

#include "net/rpc.hpp"
#include "node/common/resources.hpp"
#include "node/identity/lineage.hpp"

namespace cairn::node {

/// Safe on many threads. The methods throw as the archive does.
class OwnArchive {
 public:
  OwnArchive(Resources& node, net::Router& router);

  /// Whether the archive's log has, or once had, an entry of this cluster.
  bool names_cluster(const archive::Patience& patience);
  /// Throws Unavailable unless three nodes, and most that answer, see an object that this one writes.
  void confirm_shared(const archive::Patience& patience);
  /// The same, unless the log already shows this cluster or one that has replaced it.
  void confirm(const archive::Patience& patience);
  /// The same, unless as many have, or once had, this node's url. A copy of the archive has the log too.
  /// Half are enough if this archive names the cluster, and the others' does not.
  void confirm_url(const archive::Patience& patience);
  /// For a recovery, which would forget the rest. Throws Refused if a node's archive has an entry of the log
  /// that this one lacks, or has another url and cannot be read. Then the same as confirm_url.
  void confirm_latest(const archive::Patience& patience);
  void stop() {
    lookups_.stop();
    tallies_.stop();
  }

 private:
  LogOwner owner(const archive::Patience& patience);

  Resources& node_;
  std::atomic<std::uint64_t> seen_founding_ = 0;
  std::atomic<bool> url_confirmed_ = false;
  std::atomic<bool> stranger_ = false;  ///< At the last look, its archive had no entry of this cluster.
  // Only `tallies_` touches these two.
  bool most_have_url_ = false;
  Instant tally_ends_;
  Pool lookups_{4};
  Pool tallies_{1};
};

}  // namespace cairn::node
