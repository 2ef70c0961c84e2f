// Starting a catalog from the archive.
#pragma once

#include "catalog/catalog.hpp"
#include "commit/ledger.hpp"
#include "node/registry.hpp"

namespace cairn::node {

/// Returns an incarnation for a new catalog, above `last` and all that the archive knows. Throws, and
/// reserves nothing, if no catalog could be filled from this archive.
Incarnation reserve_next_incarnation(archive::Archive& archive, Incarnation last,
                                     const std::stop_token& stop);

/// Enters this incarnation in the archive's log, which stops any earlier cluster, and fills the new catalog
/// from the log and the nodes' testimonies.
void found_catalog(Resources& node, Registry& registry, catalog::Catalog& catalog, Incarnation incarnation,
                   commit::Ledger& ledger, const std::stop_token& stop);

}  // namespace cairn::node
