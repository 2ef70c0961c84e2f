// Which nodes a read had better leave to parity, as their lines are far longer than the others'. See
// journal/restarts-follow-the-sum.md.
#pragma once

#include "commit/protocol/cluster_map.hpp"

namespace cairn::client {

/// Returns places in `waits`, which are those of a stripe's nodes, with the first to leave first. `price` is
/// how many shards must be read in place of one.
///
/// All readers act on the same map, so each leaves a node only by chance, which `seed` fixes. That chance is
/// such that the node's line ends with the others', and keeps the reads that cost most to move.
std::vector<std::size_t> long_lines(std::span<const commit::ReadWait> waits, double price,
                                    std::uint64_t seed);

}  // namespace cairn::client
