// How a new catalog learns of the unpersisted versions from the nodes, a page at a time.
#pragma once

#include "client/links.hpp"
#include "node/peer_protocol.hpp"

namespace cairn::node {

std::vector<commit::Testimony> page_of(const std::map<TxnId, commit::Testimony>& all,
                                       const protocol::GetTestimonies& request);

/// All that the nodes have, each once. A node that cannot be reached at all is left out. Throws if one fails
/// in any other way, since the versions that it did not name would be dropped.
std::vector<commit::Testimony> gather_testimonies(client::Links& links);

}  // namespace cairn::node
