// Which of a segment's missing shards a repair rebuilds, and where it puts them. See journal/dying-nodes.md.
#pragma once

#include "commit/protocol/holding_set.hpp"
#include "commit/protocol/stripes.hpp"

namespace cairn::commit {

struct Gap {
  std::uint8_t index = 0;
  std::uint8_t from = 0;  ///< The slot that stands for the shard so far.
  std::uint8_t slot = 0;
  NodeId node = 0;
  bool borrowed = false;  ///< The slot is a spare, or its node's second. No room is kept there for the shard.
};

enum class Mend : std::uint8_t {
  margin,     ///< As few shards as a commit needs.
  all,        ///< Every shard whose own slot's node is up, and on spares as many more as the margin needs.
  own_slots,  ///< The same without the spares, which a writer may still be using.
};

inline Mend extent_of(const RepairTask& task) {
  return task.sparing ? Mend::margin : task.open != TxnId::none ? Mend::own_slots : Mend::all;
}

/// `found` has the shards that are in place, and `slots` gives by index where each of those lies. A node that
/// is `silent` gets none.
std::vector<Gap> choose_gaps(
    const ClusterMap& map, const format::SegmentRef& segment, Holding found,
    const std::map<std::uint8_t, std::uint8_t>& slots, Mend mend,
    const std::function<bool(NodeId)>& silent = [](NodeId) { return false; });

/// Notes that the gap's node has stored its shard. Call it in the order of the gaps.
void fill_gap(Holding& holding, const Gap& gap, BootId boot);

}  // namespace cairn::commit
