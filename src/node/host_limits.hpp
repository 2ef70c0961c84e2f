#pragma once

#include "base/config.hpp"
#include "base/ids.hpp"
#include "base/thread_stock.hpp"

namespace cairn::node {

/// Throws IoError, naming the limit, unless the host allows the threads and the address space that the node
/// cannot do without. Also sets how the process uses its heaps. Returns the threads that the node's pools
/// are to share. Under a limit on address space there are none, since data may take all that a thread needs,
/// and so each pool keeps its own first.
[[nodiscard]] std::unique_ptr<SharedThreads> check_host_limits(const ClusterConfig& config, NodeId self);

}  // namespace cairn::node
