// Checks a segment's shards against each other, since a shard's own checksum cannot show wrong parity.
#pragma once

#include "node/common/resources.hpp"

namespace cairn::node {

/// Serves VerifyShards. A shard that is found wrong is replaced on its node.
void serve_shard_checks(Resources& node, Pool& pool, net::Router& router);

}  // namespace cairn::node
