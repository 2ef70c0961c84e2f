// Gives up committed versions that can no longer be read.
#pragma once

#include "commit/ledger/heirs.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Prunes a version whose upload has not begun. The nodes drop it.
void skip(CoordinatorState& state, Record record);

/// Marks a committed version and all that inherit from it as lost, and aborts its open heirs. Those that are
/// `spared` live on with their heirs, and keep what they borrow. Returns the records of those that are lost,
/// now or from before, with the version's own last. One that was set aside is no loss, and is skipped.
std::vector<Record> lose_with_heirs(CoordinatorState& state, OpenVersions& versions, TxnId txn,
                                    std::string_view reason, const std::set<TxnId>& spared = {});

}  // namespace cairn::commit
