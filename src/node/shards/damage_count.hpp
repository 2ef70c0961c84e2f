// Sorts the damage that the store has found by the state of its version at the time, so that a bad shard
// has only those versions surveyed that it can belong to.
#pragma once

#include <algorithm>
#include <utility>

#include "store/shard_store.hpp"

namespace cairn::node {

struct DamageCount {
  std::uint64_t persisted = 0;
  std::uint64_t committed =
      0;  ///< And not persisted, or kept. What is in neither count may be of an open version.
  std::map<TxnId, std::uint64_t> sorted;

  /// Sorts what is new since the last call.
  void update(const store::Usage& usage, const std::function<bool(TxnId)>& is_committed) {
    for (const auto& [txn, count] : usage.damage_by_txn) {
      std::uint64_t& known = sorted[txn];
      if (count <= known) continue;
      const std::uint64_t fresh = count - std::exchange(known, count);
      const auto held = std::ranges::find(usage.txns, txn, &store::TxnUsage::txn);
      const bool evictable = held != usage.txns.end() && held->evictable;
      if (evictable && !held->kept) {
        persisted += fresh;
      } else if (evictable || is_committed(txn)) {
        committed += fresh;
      }
    }
  }
};

}  // namespace cairn::node
