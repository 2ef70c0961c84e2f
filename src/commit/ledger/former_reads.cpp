#include "commit/ledger/former_reads.hpp"

#include "commit/ledger/sources.hpp"

namespace cairn::commit {

void convert(Ledger& ledger, const std::string& name, const FormerStart& start) {
  const Ledger::Run& run = ledger.run(name);
  Reads reads{.job = start.job, .origin = start.origin, .user = start.user, .order = ledger.last_order()};
  if (const auto known = run.reads.find(reads.key()); known != run.reads.end()) reads = known->second;
  const auto add = [&](Reads::List& list, const std::optional<FormerRead>& read) {
    if (!read) return false;
    for (auto later = run.attempts.lower_bound(read->next); later != run.attempts.end(); ++later) {
      const Record* save = committed_as(ledger, run, later->first);
      if (save != nullptr && !save->copy && same_job(*save, start)) return false;
    }
    const Record* record = committed_as(ledger, run, read->version);
    Reads::add(list, read->txn == TxnId::none && record != nullptr ? record->txn : read->txn, reads.order);
    return true;
  };
  reads.torn |= add(reads.taken, start.restored) && start.partial;
  add(reads.seen, start.looked);
  add(reads.seen, start.last_look);
  // The earliest releases stored only the highest version.
  if (!start.no_version && !start.restored && !start.looked)
    add(start.restores ? reads.taken : reads.seen, {{start.version, start.version + 1, start.txn}});
  ledger.save(name, reads);
}

}  // namespace cairn::commit
