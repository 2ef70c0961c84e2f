// How a client finds out that the whole cluster has gone back to an older state. No node can, if every disk
// did.
#pragma once

#include "base/clock.hpp"
#include "base/ids.hpp"

namespace cairn::commit {

/// How far the catalog had come when a coordinator told a client something.
struct HighWater {
  Incarnation incarnation = 0;
  std::uint64_t coordinator = 0;  ///< Random for each term. Terms themselves repeat after a roll-back.
  std::uint64_t revisions = 0;    ///< Of all versions: it rises with each mark, loss and prune.
  /// These tell the latest commit from any that a cluster makes after a roll-back.
  TxnId last_commit = TxnId::none;
  Millis decided{0};
  std::uint64_t order = 0;    ///< Of that commit.
  std::uint64_t reviser = 0;  ///< The coordinator that made the last of those revisions, or 0.

  /// Of two marks of one coordinator.
  bool later_than(const HighWater& other) const { return order > other.order || revisions > other.revisions; }
  bool operator==(const HighWater&) const = default;
};

}  // namespace cairn::commit
