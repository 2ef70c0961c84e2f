// Fills a new catalog from what outlived the last one.
#pragma once

#include "commit/ledger/proved_versions.hpp"

namespace cairn::commit {

/// Restores the versions, then marks the ledger as founded.
void found(Ledger& ledger, const Remains& remains, const Membership& members);

/// For a catalog whose disks were put back, so that it may lack any later change.
void allow_for_old_disks(Ledger& ledger);

}  // namespace cairn::commit
