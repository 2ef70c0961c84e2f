// Starting a catalog from the archive.
#pragma once

#include "catalog/catalog.hpp"
#include "commit/ledger/ledger.hpp"
#include "node/identity/map_store.hpp"
#include "node/identity/own_archive.hpp"

namespace cairn::node {

/// Enters this incarnation in the archive's log, which stops any earlier cluster, and fills the new catalog
/// from the log and the nodes' testimonies.
void found_catalog(Resources& node, OwnArchive& own_archive, MapStore& registry, catalog::Catalog& catalog,
                   Incarnation incarnation, commit::Ledger& ledger, const std::stop_token& stop);

}  // namespace cairn::node
