// Has a node carry out `cairn recover`.
#pragma once

#include <cairn/status.hpp>

#include <set>

#include "client/cluster/protocol.hpp"
#include "client/cluster/session.hpp"

namespace cairn::client {

/// Fails with Refused if any node that answers misses a disk.
struct RequireDisks {
  static constexpr std::uint16_t type = 50;
  using Reply = Done;
  bool gone = false;  ///< The nodes are first to give those disks up.
};

/// The operator's word to every node that waits on a blank folder. It does not wait for them.
void admit_blank_folders(Links& links);

/// The request has the administrator's words. Its `which` is ignored.
RecoverReport recover(Session& session, const Patience& patience, protocol::Recover request = {});
/// Call it once the user has the report. Until then, each recovery repeats it.
void confirm_report(Session& session, const Patience& patience);

}  // namespace cairn::client
