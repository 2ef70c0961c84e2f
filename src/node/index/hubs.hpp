// Among many nodes, a few hubs gather the keys of the homes beside them. Otherwise
// every range would call every home. See journal/index-hubs.md.
#pragma once

#include "client/cluster/links.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::node {

/// A hub's own source, and then those that it gathers.
using Neighbourhood = std::vector<commit::KeySource>;

/// Each source is alone unless they are many. The hubs stay the same from version to version, so that their
/// connections do, unless one lags far behind a neighbour.
std::vector<Neighbourhood> choose_hubs(std::vector<commit::KeySource> sources, std::uint64_t entries,
                                       std::size_t nodes);

constexpr std::size_t ranges_per_node = 4;

/// A node for each of `ranges`. Where it can be, it is no hub, so that a range whose builder is late can be
/// built elsewhere without it.
std::vector<NodeId> choose_builders(const std::vector<Neighbourhood>& hubs, std::size_t ranges);

/// How long a node may be silent when no other has its keys. The call fails no sooner than its ranks leave.
inline client::Wait index_wait(const client::Links& links) {
  return {.silence = silence_among(links.size(), client::silence_grace), .patient = true};
}

/// The nodes that this one will probably call for an index if all are homes. None, if it has no such part.
std::vector<NodeId> likely_callees(NodeId self, std::size_t nodes);

}  // namespace cairn::node
