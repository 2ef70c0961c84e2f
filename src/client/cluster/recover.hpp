// Has a node carry out `cairn recover`.
#pragma once

#include <cairn/status.hpp>

#include <set>

#include "client/cluster/session.hpp"

namespace cairn::client {

/// Fails with Refused if any node that answers misses a disk.
struct RequireDisks {
  static constexpr std::uint16_t type = 50;
  struct Latest {
    Incarnation incarnation = 0;  ///< Of those that the nodes know.
  };
  using Reply = Latest;
  bool gone = false;  ///< The nodes are first to give those disks up.
};

/// The operator's word to every node that waits on a blank folder. It does not wait for them.
void admit_blank_folders(Links& links);

/// Says in the report that the catalog is new, and what that may have cost.
void report_new_catalog(const commit::Health& health, RecoverReport& report);

/// `stopped` are silent nodes that the administrator knows not to be running. `disks_gone` says that the
/// disks which nodes miss will not return.
RecoverReport recover(Session& session, const Patience& patience, const std::set<NodeId>& stopped = {},
                      bool disks_gone = false);

}  // namespace cairn::client
