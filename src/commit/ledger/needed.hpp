#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// The readable versions whose files a restart from one that is `kept` may read, each with the reason for a
/// prune's report.
std::map<VersionId, std::string> needed_by(const Ledger& ledger, const Ledger::Run& run,
                                           const std::set<VersionId>& kept);
/// Whether its own list has the `in_doubt_mark`.
bool needs_only_in_doubt(const Record& record);

}  // namespace cairn::commit
