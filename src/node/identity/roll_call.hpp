// Silence is not death. A node that does not answer may be serving, or may return with its disk.
#pragma once

#include "client/cluster/links.hpp"
#include "node/identity/cluster_name.hpp"

namespace cairn::node {

/// Throws Refused unless every node answers or is named as stopped. `stake` is what would be lost otherwise.
void call_roll(client::Links& links, const std::set<NodeId>& stopped, std::string_view stake,
               const std::stop_token& stop);

/// Those in the folders of the nodes that answer.
std::set<ClusterName> folder_names(client::Links& links);
/// The highest of them.
Incarnation latest_incarnation(client::Links& links);

}  // namespace cairn::node
