// Who takes how much, open versions included, and what that leaves of quotas.
#pragma once

#include "commit/ledger/stored_bytes.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

Usage usage_of(const Ledger& ledger, const OpenVersions& versions, const Ledger::Run& run);
/// Those that limit some run which the caller may read.
std::vector<Quota> quotas_for(const Ledger& ledger, const Grant& caller);
/// What counts against each of those, also of runs that the caller may not read.
std::vector<PrefixUsage> quota_sums(const Ledger& ledger, const OpenVersions& versions, const Grant& caller);
Answer list_usage(const Ledger& ledger, const OpenVersions& versions, const Grant& caller,
                  const query::ListUsage& query);

/// Throws Invalid or Refused. One with no limit is removed.
void set_quota(Ledger& ledger, const Quota& quota);

/// "the buffer quota of 2 GiB for prefix "ada/"", for messages.
std::string name_buffer_quota(const Quota& quota);

/// How many more bytes the run may store.
std::uint64_t archive_headroom(const Ledger& ledger, const std::string& run);
/// BufferFull if a version of the run that stores so much would pass a quota. Open versions do not count
/// against each other: the first to commit gets the bytes. One that `waits` can have what rules are about to
/// free.
Status check_archive_quotas(const Ledger& ledger, const std::string& run, std::uint64_t stored_bytes,
                            bool waits = true);
/// The same for one that is about to commit. It sets OpenVersion::awaits_prunes.
Status check_archive_quotas(const Ledger& ledger, OpenVersion& version);
/// The same for any version at all, in both tiers.
Status check_quotas_allow_any(const Ledger& ledger, const std::string& run);
/// What a version borrows keeps dead bytes in the archive, until whole versions have pushed out all
/// borrowers. So those must still fit after it.
bool loan_could_fill_quota(const Ledger& ledger, const Record& record);

}  // namespace cairn::commit
