// Finds which of a version's shards are missing, and rebuilds them. Nothing is ever deleted.
#pragma once

#include "node/background.hpp"

namespace cairn::node {

/// Returns who holds the portion's shards afterwards. Shards of nodes that are down stay missing.
std::vector<commit::Holding> repair(Resources& node, Background& background, const commit::Portion& portion,
                                    const std::stop_token& stop);

}  // namespace cairn::node
