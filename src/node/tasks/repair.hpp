// Finds which of a version's shards are missing, and rebuilds them. Nothing is ever deleted.
#pragma once

#include "node/common/background.hpp"

namespace cairn::node {

/// What a node's repairs of one priority share.
struct Repairs {
  explicit Repairs(std::size_t memory_bytes)
      : gathering(memory_bytes / 8 * 7, 64), sending(memory_bytes / 8) {}

  Background gathering;
  Budget sending;  ///< Rebuilt shards on their way to their nodes.
};

/// Says who holds the portion's shards afterwards. Shards of nodes that are down or silent stay missing, but
/// for those that the margin needs and spares can take. A task that is both evictable and sparing guards a
/// restart point in an outage. It takes in all that the version borrows, passes if its index has left the
/// buffer, and fails unless the rest ends with a spare.
commit::TaskResult repair(Resources& node, Repairs& repairs, const commit::RepairTask& task,
                          const std::stop_token& stop);

}  // namespace cairn::node
