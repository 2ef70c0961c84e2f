// How a new catalog learns of the unpersisted versions from the nodes, a page at a time.
#pragma once

#include "client/cluster/links.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

std::vector<commit::NodeInventory> page_of(const std::map<TxnId, commit::NodeInventory>& all,
                                           const protocol::GetTestimonies& request);

/// All that the nodes have, each once. A node that cannot be reached at all is left out. Throws if one fails
/// in any other way, since the versions that it did not name would be dropped.
std::vector<commit::NodeInventory> gather_testimonies(client::Links& links);

}  // namespace cairn::node
