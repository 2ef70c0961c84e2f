// What the committed versions of runs take in each tier, by their records.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// For Record::borrowed. Among many lenders, the least are counted with the next.
std::map<VersionId, std::uint64_t> sum_up_loans(const Ledger& ledger,
                                                const std::map<TxnId, std::uint64_t>& by_lender);
/// True also if the record does not name each of its lenders.
bool may_have_data_of(const Record& record, VersionId writer);

/// Without what it borrows. A version that is shown as lost takes none.
std::uint64_t own_archive_bytes(const Record& record);
/// What the run's readable versions, but for those, borrow from pruned ones.
std::uint64_t bytes_of_pruned_bases(const Ledger& ledger, const Ledger::Run& run,
                                    const std::set<VersionId>& without = {});
Usage committed_usage(const Ledger& ledger, const Ledger::Run& run);
/// Of all runs that one of the ledger's quotas covers.
Usage committed_usage(const Ledger& ledger, const Quota& quota);

std::vector<const Quota*> quotas_over(const Ledger& ledger, const std::string& run);
void for_runs_under(const Ledger& ledger, const Quota& quota,
                    const std::function<void(const std::string&)>& visit);

}  // namespace cairn::commit
