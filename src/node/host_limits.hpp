#pragma once

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn::node {

/// Throws IoError, naming the limit, unless the host allows the threads and the address space that the node
/// cannot do without. Also sets how the process uses its heaps.
void check_host_limits(const ClusterConfig& config, NodeId self);

}  // namespace cairn::node
