// Chooses the ID of a job's next version. The choice is not stored: every rank's question has the same
// answer, because only the run's owner commits, and it commits nothing until all its ranks have asked.
#pragma once

#include "commit/protocol/queries.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

struct NextChoice {
  VersionId id = 0;
  /// Open versions that this rank has passed, so that they can never be whole, and the reason to abort each.
  std::map<TxnId, std::string> passed;
};

/// Throws Aborted if another rank has skipped this one's step, and Refused if the IDs are used up.
NextChoice next_id(const Ledger& ledger, const OpenVersions& versions, const query::NextId& query);

}  // namespace cairn::commit
