// Beside its entry in the log, each persisted version has a copy of its record in an object of its own. So
// the loss of an entry costs no version whose packs are whole. A mark or a prune rewrites the copy, so it
// outlasts its entry too.
#pragma once

#include "archive/archive.hpp"
#include "commit/ledger/bootstrap.hpp"

namespace cairn::client {

std::string record_copy_name(TxnId txn);

/// Call it once the log has the payload, since a copy with no entry shows that the log has lost one.
/// Given `stale`, it does not throw for a copy that it cannot rewrite, but puts the cause there.
void write_record_copies(archive::Archive& archive, Incarnation incarnation,
                         const commit::LogPayload& payload, const archive::Patience& patience,
                         std::map<TxnId, std::string>* stale = nullptr);

/// Looks at the folders of packs of the versions that are not settled.
commit::Unlogged find_unlogged(archive::Archive& archive, const commit::Settled& settled,
                               const archive::Patience& patience);

}  // namespace cairn::client
