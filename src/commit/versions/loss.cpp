#include "commit/versions/loss.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

void lose(CoordinatorState& state, Record record, std::string_view reason) {
  record.state = State::lost;
  record.ending =
      failure(Errc::lost, "{} is lost: {}", name_of(record), reason.substr(0, limits::reason_bytes));
  ++record.revision;
  state.announce(record);
}

// From here on it is treated as if the archive had lost the base's packs, and those that were kept for the
// base.
void borrow_on(CoordinatorState& state, Record record, const Record& base) {
  ArchiveLoss loss = record.loss.value_or(ArchiveLoss{.first = base.version, .last = base.version});
  loss.first = std::min({loss.first, base.version, base.loss ? base.loss->first : base.version});
  loss.last = std::max(loss.last, base.version);
  if (std::exchange(record.loss, loss) == loss) return;
  ++record.revision;
  state.announce(record);
}

// Each comes before those that inherit from it. The heirs of the `last` are left out.
std::vector<TxnId> with_heirs(const Ledger& ledger, const Record& base, const std::set<TxnId>& last = {}) {
  std::vector<TxnId> line{base.txn};
  for (std::size_t next = 0; next < line.size(); ++next) {
    if (last.contains(line[next])) continue;
    const auto [first, end] = ledger.run(ledger.at(line[next]).run).heirs.equal_range(line[next]);
    for (auto heir = first; heir != end; ++heir) line.push_back(heir->second);
  }
  return line;
}

}  // namespace

std::vector<const Record*> outliving(const Ledger& ledger, const Record& lost) {
  std::vector<const Record*> heirs;
  if (lost.state != State::lost) return heirs;
  for (const TxnId txn : with_heirs(ledger, lost)) {
    if (const Record& heir = ledger.at(txn); heir.readable() || heir.state == State::pruned)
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

std::vector<Record> lose_with_heirs(CoordinatorState& state, OpenVersions& versions, TxnId txn,
                                    std::string_view reason, const std::set<TxnId>& spared) {
  const Record& base = state.ledger.at(txn);
  const std::vector<TxnId> line = with_heirs(state.ledger, base, spared);
  // Heirs go first, so that a crash leaves none without its base.
  const std::string inherited = fmt::format("it inherits from version {}, which is lost", base.version);
  std::vector<Record> lost;
  for (const TxnId one : std::views::reverse(line)) {
    const Record& record = state.ledger.at(one);
    if (spared.contains(one) && record.readable()) {
      borrow_on(state, record, base);
      continue;
    }
    if (record.state == State::open) versions.abort(one, Errc::aborted, inherited);
    if (record.state == State::committed) lose(state, record, one == txn ? reason : inherited);
    if (record.state == State::lost) lost.push_back(record);
  }
  return lost;
}

}  // namespace cairn::commit
