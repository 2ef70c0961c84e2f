// Whose packs the archive is known to lack.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// Those that may have written the packs that a version with a loss lacks.
std::set<TxnId> writers_of_loss(const Ledger& ledger, const Record& record);
/// Any version of the run may borrow the packs that another was found to lack.
std::map<TxnId, ArchiveLoss> losses_of(const Ledger& ledger, const std::string& run);
/// See CheckTask::corrupt.
std::set<TxnId> corrupt_writers(const Ledger& ledger, const std::string& run);

}  // namespace cairn::commit
