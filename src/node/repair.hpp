// Finds which of a version's shards are missing, and rebuilds them. Nothing is ever deleted.
#pragma once

#include "node/background.hpp"

namespace cairn::node {

/// Answers other nodes' surveys.
void serve_inventory(Resources& node, Pool& pool, net::Router& router);

/// Returns who holds the portion's shards afterwards. Shards of nodes that are down stay missing.
std::vector<commit::Holding> repair(Resources& node, Background& background, const commit::Portion& portion,
                                    const std::stop_token& stop);

/// Whether every segment can be read from the nodes that are up, or from the archive. Throws if it cannot
/// tell.
bool can_be_read(Resources& node, const commit::Record& record);

}  // namespace cairn::node
