// Chooses the ID of a job's next version. The choice is not stored: every rank's question has the same
// answer, because only the run's owner commits, and it commits nothing until all its ranks have asked.
#pragma once

#include "commit/open_versions.hpp"
#include "commit/queries.hpp"

namespace cairn::commit {

/// Aborts the open versions whose steps this rank has skipped. Throws Aborted if another rank has skipped
/// this one's, and Refused if the job does not own the run, or the IDs are used up.
VersionId next_id(const Ledger& ledger, OpenVersions& versions, const query::NextId& query);

}  // namespace cairn::commit
