// Starting a catalog from the archive, and `cairn recover`.
#pragma once

#include "catalog/keeper.hpp"
#include "commit/ledger.hpp"
#include "node/relay_host.hpp"

namespace cairn::node {

/// Enters this incarnation in the archive's log, which stops any earlier cluster, and fills the new catalog
/// from the log and the nodes' testimonies.
void found_catalog(Resources& node, Registry& registry, catalog::Catalog& catalog, Incarnation incarnation,
                   commit::Ledger& ledger, const std::stop_token& stop);

/// Makes a new catalog if the old one is beyond help, then marks the versions that cannot be read as lost.
RecoverReport recover(Resources& node, catalog::Keeper& keeper, const RelayHost& relay);

}  // namespace cairn::node
