// `cairn recover`.
#pragma once

#include "catalog/catalog.hpp"
#include "node/relay_host.hpp"

namespace cairn::node {

/// Makes a new catalog if the old one is beyond help, then marks the versions that cannot be read as lost.
protocol::Recovered recover(Resources& node, catalog::Catalog& catalog, const RelayHost& relay,
                            const std::set<NodeId>& stopped);

}  // namespace cairn::node
