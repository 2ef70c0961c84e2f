// Records changes in cluster.toml, and in the client.toml beside it. Comments, owners and
// modes stay as they are, and commands that change one file take turns.
#pragma once

#include <functional>

#include "base/membership.hpp"

namespace cairn::cli {

/// Adds the node's table at the end. `agreed` runs once the new text is known to load, and may throw to leave
/// the file as it was.
void append_node(const std::filesystem::path& cluster_file, const NodeConfig& node,
                 const std::function<void()>& agreed);

/// Completes an append that was interrupted after the cluster had agreed. Returns whether there was one.
bool finish_append(const std::filesystem::path& cluster_file, const Membership& members);

/// Marks the nodes that have retired. Returns those that were not yet marked.
std::vector<NodeId> mark_retired(const std::filesystem::path& cluster_file, const Membership& members);

}  // namespace cairn::cli
