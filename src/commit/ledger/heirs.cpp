#include "commit/ledger/heirs.hpp"

#include <algorithm>

namespace cairn::commit {

std::vector<TxnId> with_heirs(const Ledger& ledger, const Record& base, const std::set<TxnId>& last) {
  std::vector<TxnId> line{base.txn};
  for (std::size_t next = 0; next < line.size(); ++next) {
    if (last.contains(line[next])) continue;
    const auto [first, end] = ledger.run(ledger.at(line[next]).run).heirs.equal_range(line[next]);
    for (auto heir = first; heir != end; ++heir) line.push_back(heir->second);
  }
  return line;
}

std::vector<const Record*> outliving(const Ledger& ledger, const Record& lost) {
  std::vector<const Record*> heirs;
  if (lost.state != State::lost) return heirs;
  for (const TxnId txn : with_heirs(ledger, lost)) {
    if (const Record& heir = ledger.at(txn);
        heir.readable() || (heir.state == State::pruned && !heir.skipped()))
      heirs.push_back(&heir);
  }
  return heirs;
}

bool lost_for_good(const Ledger& ledger, const Record& record) {
  const auto ended = [&](TxnId txn) {
    const Record& one = ledger.at(txn);
    return one.state == State::aborted || one.swept ||
           (one.state == State::lost && one.published >= one.revision);
  };
  return record.state == State::lost && std::ranges::all_of(with_heirs(ledger, record), ended);
}

}  // namespace cairn::commit
