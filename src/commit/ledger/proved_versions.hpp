// Which versions a new catalog takes over from the remains.
#pragma once

#include "commit/ledger/remains.hpp"

namespace cairn::commit {

/// Saves the versions that the log, the notes or the ledger's survivors prove to have committed. It may be
/// repeated after a crash. A version that a gap may have marked, or hidden a newer one than, gets the safe
/// marks. Returns the names of the committed versions that it gives up.
std::set<std::string> restore_versions(Ledger& ledger, const Remains& remains);

/// The next entry that the new catalog must append before it serves, if there is one. These name the
/// unpersisted versions that it has restored, which the nodes' notes show as its own only some time later.
/// The restored versions must be durable first, so that whoever repeats the founding has them too.
std::optional<LogPayload> next_adoption(const Ledger& ledger, const Remains& remains, Incarnation own);

/// Records that are not whole may end with a commit that no quorum had, and that the others went on to abort.
/// These are the last commits, from the first for which nothing else speaks.
std::set<TxnId> unproved_commits(const Survivors& survivors, const Remains& remains);

}  // namespace cairn::commit
