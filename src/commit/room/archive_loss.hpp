// What follows from the records of versions that the archive cannot give. See ArchiveLoss.
#pragma once

#include "commit/core/state.hpp"
#include "commit/ledger/line.hpp"
#include "commit/ledger/losses.hpp"
#include "commit/protocol/queries.hpp"
#include "commit/room/room.hpp"

namespace cairn::commit {

/// Status names so many versions that have one kind of problem.
constexpr std::size_t most_listed = 20;

/// Records what a check of the version has found. `mended` says that it also uploaded what it could.
void record_findings(CoordinatorState& state, TxnId txn, const PackFindings& findings, bool mended);

/// The transactions that no node may evict, since the buffer may have the only copy of their packs.
std::vector<TxnId> kept_in_buffer(const Ledger& ledger);

/// Whether the archive is looked at for this version's sake before an eviction. One with a loss may lose
/// more.
bool is_watched(const Ledger& ledger, const Record& record);

/// The versions that only the buffer may have, and that are worth keeping there.
std::vector<const Record*> only_buffered(const Ledger& ledger);

/// The stored size of those among them that had been persisted. The archive may lack only a part of it.
std::uint64_t bytes_to_drain_again(const Ledger& ledger);

/// Counts what the buffer keeps for them as unpersisted.
Room with_kept(const CoordinatorState& state, Room room);

/// The version that the run would go on from if the buffer were lost. Nothing of the run is deleted until
/// that has been found whole. It has a loss only if all that are persisted have one, and is null if there is
/// none.
const Record* fallback_of(const Ledger& ledger, const std::string& run);
/// From which version on a writer's packs may be needed by every fit version that stays in the archive, but
/// not by all of `pruned`, which are in order. It leaves out the own packs of a version that stays alone.
VersionId first_without_spare(const Ledger& ledger, const std::string& run,
                              const std::vector<VersionId>& pruned);
/// That, or 0 if no second fit version stays. It is the `reads_from` of the fallback's check.
VersionId first_to_read(const Ledger& ledger, const std::string& run, const std::vector<VersionId>& pruned);

void describe_archive_losses(const Ledger& ledger, Health& health);

}  // namespace cairn::commit
