#pragma once

#include <stop_token>

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn::node {

/// Runs one buffer node until `stop` is requested, logging through spdlog. Throws if it cannot start.
void serve(const ClusterConfig& config, NodeId self, const std::stop_token& stop);

}  // namespace cairn::node
