// Takes finished versions through index, protection and ID order to their commit.
#pragma once

#include "commit/repair/repair_plan.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// How many more nodes the worst-off segment could lose: its parity when whole, negative when it cannot be
/// read.
int spare_shards(const NodeSessions& roster, const Holding& holding);
/// Whether it can spare all that its parity allows.
bool is_whole(const NodeSessions& roster, const Holding& holding);
Protection weakest(const std::vector<Holding>& holdings);
/// Whether one failure domain has more of a segment's shards than its parity covers, as it may after the
/// domains have changed.
bool crowded(const NodeSessions& roster, const Holding& holding);

/// Returns the versions that it committed crowded, weaker than the setting, or with a shard that is or may be
/// missing.
std::vector<TxnId> decide(CoordinatorState& state, OpenVersions& versions, const RepairPlan& repair);

}  // namespace cairn::commit
