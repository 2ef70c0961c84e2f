// A job's buffer that ends cleanly leaves its catalog's records in the archive. The next one begins with
// them, as a recovery does that has all of the old catalog, and so it doubts nothing.
#pragma once

#include "catalog/catalog.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Throws Refused unless the catalog has been closed.
void leave_handover(Resources& node, catalog::Catalog& catalog);

/// What a job's new catalog begins with. It is empty if the last job was killed.
catalog::Records take_handover(archive::Archive& archive, const archive::Patience& patience);

}  // namespace cairn::node
