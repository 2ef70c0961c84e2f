// Chooses the ID of a job's next version. Nothing is stored: every rank's question has the same answer,
// because only the run's owner commits, and it commits nothing until all its ranks have asked.
#pragma once

#include "commit/ledger.hpp"
#include "commit/queries.hpp"

namespace cairn::commit {

/// Throws Refused if the job does not own the run, or the IDs are used up.
VersionId next_id(const Ledger& ledger, const query::NextId& query);

}  // namespace cairn::commit
