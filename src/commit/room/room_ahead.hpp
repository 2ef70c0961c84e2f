// How much nodes are to keep free, so that the next versions of active runs need no eviction. Those then wait
// for no look at the archive, and get through an outage of it.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

class RoomAhead {
 public:
  /// Disk bytes, on each node.
  std::uint64_t free_bytes(const CoordinatorState& state, const OpenVersions& versions);

 private:
  std::uint64_t free_bytes_ = 0;
  TxnId last_commit_ = TxnId::none;  ///< When that was worked out.
  Millis good_until_{0};
};

/// What a version is to its run's next restart.
enum class RestartNeed : std::uint8_t { none, base, point };
RestartNeed restart_need(const Ledger& ledger, TxnId txn);

}  // namespace cairn::commit
