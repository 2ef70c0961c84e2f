#include "commit/ledger/stored_bytes.hpp"

namespace cairn::commit {
namespace {

constexpr std::uint64_t most_loans = 64;

}  // namespace

// A version whose record does not say what it borrows needs no more than its pruned bases stored, nor than
// all of its data would take if it compressed like the first of them.
std::uint64_t bytes_of_pruned_bases(const Ledger& ledger, const Ledger::Run& run,
                                    const std::set<VersionId>& without) {
  const auto base_of = [&](const Record& heir) { return heir.base ? ledger.find(heir.base->txn) : nullptr; };
  std::set<TxnId> counted;
  std::map<VersionId, std::uint64_t> largest_loans;  // The heirs of one base mostly borrow the same bytes.
  std::uint64_t all = 0;
  for (const auto& [version, txn] : run.readable) {
    if (without.contains(version)) continue;
    const Record& heir = ledger.at(txn);
    std::uint64_t lent = 0;
    double compression = 1;
    VersionId first = heir.version;
    for (const Record* base = base_of(heir); base != nullptr && !base->readable(); base = base_of(*base)) {
      if (!counted.insert(base->txn).second && !heir.borrowed) break;
      const Totals& totals = base->totals;
      lent += totals.stored_bytes;
      first = base->version;
      if (!base->base && totals.stored_bytes < totals.bytes)
        compression = static_cast<double>(totals.stored_bytes) / static_cast<double>(totals.bytes);
    }
    if (heir.borrowed) {
      std::uint64_t borrowed = 0;
      for (const auto& [lender, bytes] : *heir.borrowed) {
        if (lender >= first && bytes > largest_loans[lender])
          borrowed += bytes - std::exchange(largest_loans[lender], bytes);
      }
      all += std::min(lent, borrowed);
      continue;
    }
    const auto whole =
        static_cast<std::uint64_t>(std::min(static_cast<double>(heir.totals.bytes) * compression, 0x1p62));
    all += std::min(lent, whole - std::min(whole, heir.totals.stored_bytes));
  }
  return all;
}

std::map<VersionId, std::uint64_t> sum_up_loans(const Ledger& ledger,
                                                const std::map<TxnId, std::uint64_t>& by_lender) {
  std::map<VersionId, std::uint64_t> loans;
  std::uint64_t all = 0;
  for (const auto& [txn, bytes] : by_lender) {
    const Record* lender = ledger.find(txn);
    loans[lender != nullptr ? lender->version : 0] += bytes;
    all += bytes;
  }
  for (auto loan = loans.begin(); loans.size() > most_loans && std::next(loan) != loans.end();) {
    const auto small = loan++;
    if (small->second > all / most_loans) continue;
    loan->second += small->second;
    loans.erase(small);
  }
  return loans;
}

bool may_have_data_of(const Record& record, VersionId writer) {
  if (writer >= record.version || !record.base) return writer == record.version;
  return !record.borrowed || record.borrowed->size() >= most_loans || record.borrowed->contains(writer);
}

std::uint64_t own_archive_bytes(const Record& record) {
  const bool lost = record.state == State::persisted && record.loss &&
                    record.loss->outlook == ArchiveLoss::Outlook::unreadable;
  return lost || record.is_aside() ? 0 : record.totals.stored_bytes;
}

Usage committed_usage(const Ledger& ledger, const Ledger::Run& run) {
  if (!run.pruned_base_bytes)
    run.pruned_base_bytes = run.heirs.empty() ? 0 : bytes_of_pruned_bases(ledger, run);
  Usage usage = run.own_usage;
  usage.archive_bytes += *run.pruned_base_bytes;
  return usage;
}

void for_runs_under(const Ledger& ledger, const Quota& quota,
                    const std::function<void(const std::string&)>& visit) {
  for (auto run = ledger.runs().lower_bound(quota.prefix);
       run != ledger.runs().end() && run->first.starts_with(quota.prefix); ++run) {
    if (covers(quota.prefix, run->first)) visit(run->first);
  }
}

Usage committed_usage(const Ledger& ledger, const Quota& quota) {
  const auto [entry, fresh] = ledger.quota_sums().try_emplace(quota.prefix);
  Usage& sum = entry->second;
  if (fresh)
    for_runs_under(ledger, quota,
                   [&](const std::string& run) { add(sum, committed_usage(ledger, ledger.run(run))); });
  return sum;
}

std::vector<const Quota*> quotas_over(const Ledger& ledger, const std::string& run) {
  std::vector<const Quota*> over;
  for (std::size_t length = 0; length <= run.size() && !ledger.quotas().empty(); ++length) {
    const std::string_view prefix = std::string_view(run).substr(0, length);
    if (!covers(prefix, run)) continue;
    if (const auto found = ledger.quotas().find(prefix); found != ledger.quotas().end())
      over.push_back(&found->second);
  }
  return over;
}

}  // namespace cairn::commit
