// Among many nodes, a few hubs gather the keys of the homes beside them, and build the ranges. Otherwise
// every range would call every home. See journal/index-hubs.md.
#pragma once

#include "commit/protocol/messages.hpp"

namespace cairn::node {

/// A hub's own source, and then those that it gathers.
using Neighbourhood = std::vector<commit::KeySource>;

/// Each source is alone unless they are many. The hubs stay the same from version to version, so that their
/// connections do, unless one lags far behind a neighbour.
std::vector<Neighbourhood> choose_hubs(std::vector<commit::KeySource> sources, std::uint64_t entries,
                                       std::size_t nodes);

/// The nodes that this one will probably call for an index if all are homes. None, if it will not build.
std::vector<NodeId> likely_callees(NodeId self, std::size_t nodes);

}  // namespace cairn::node
