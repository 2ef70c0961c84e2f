// Space that a node holds in its folder for when another program fills the file system. Nothing may be
// evicted without a coordinator, and there is none unless the catalog can be written.
#pragma once

#include "base/config.hpp"

namespace cairn::node {

/// Gives up the reserve if the file system, or the quota, has next to nothing left.
void free_reserve_if_full(const NodeConfig& node);

/// Holds the reserve where there is space, and does the above while no coordinator answers.
void tend_reserve(const NodeConfig& node, bool in_touch);

}  // namespace cairn::node
