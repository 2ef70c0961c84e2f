// Gives all ranks of a job one version to read, without making the job the run's owner.
#pragma once

#include "commit/lookups.hpp"

namespace cairn::commit {

/// The newest fit version when the job's first rank asked, or none. Throws Refused if another is the
/// newest by now, rather than give the ranks two, or a later launch under the same token an old one.
TxnId peek(Ledger& ledger, const Lookups& lookups, const query::Peek& query);
/// Throws Refused if a newer version is fit by now than the one that the owner's restart picked.
void confirm_pick(const Ledger& ledger, const std::string& run, const std::string& job, TxnId pick);
/// For a job that commits: its ranks have all got their answers, and next time they need a new one.
void forget_peeks(Ledger& ledger, const std::string& run, const std::string& job);

}  // namespace cairn::commit
