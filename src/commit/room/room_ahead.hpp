// How much nodes are to keep free, so that the next versions of active runs need no eviction. Those then wait
// for no look at the archive, and get through an outage of it.
#pragma once

#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

class RoomAhead {
 public:
  /// Disk bytes, on each node.
  std::uint64_t free_bytes(const CoordinatorState& state, const OpenVersions& versions);
  /// As of that call: the restart points of active or restarting runs, and the versions that they borrow
  /// from. Only a writer or `stage` may take their room.
  const std::set<TxnId>& spared() const { return spared_; }
  /// Those of them whose runs have a job, or are being restored.
  const std::set<TxnId>& restarting() const { return restarting_; }
  /// On each node, what the versions that are open, or else the next of the active runs, will take in all.
  std::uint64_t writers_bytes() const { return writers_bytes_; }

 private:
  std::set<TxnId> spared_;
  std::set<TxnId> restarting_;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t writers_bytes_ = 0;
  std::pair<TxnId, std::uint64_t> basis_;  ///< The last commit and the readings, when that was worked out.
  Millis good_until_{0};
};

/// What a version is to its run's next restart.
enum class RestartNeed : std::uint8_t { none, base, point };
/// Whether it is its run's restart point, or among the nearest bases of that.
bool may_serve_restart(const Ledger& ledger, TxnId txn);

}  // namespace cairn::commit
