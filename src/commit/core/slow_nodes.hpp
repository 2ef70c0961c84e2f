// The coordinator's part in finding slow nodes. Each node judges itself, beside the usual pace.
#pragma once

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// By node. Null for one that is down.
using LiveFacts = std::vector<const NodeFacts*>;

/// The medians, for the ways that at least three nodes and half of all have used.
Paces usual_paces(const LiveFacts& nodes);

/// Puts the nodes' verdicts in the map, for at most a third of them. More would leave too few for the work.
void mark_slow_nodes(const LiveFacts& nodes, ClusterMap& map);

}  // namespace cairn::commit
