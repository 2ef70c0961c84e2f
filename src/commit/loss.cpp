#include "commit/loss.hpp"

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

// Each comes before those that inherit from it.
std::vector<TxnId> with_heirs(const Ledger& ledger, const Record& base) {
  std::vector<TxnId> line{base.txn};
  for (std::size_t next = 0; next < line.size(); ++next) {
    const auto [first, end] = ledger.run(base.run).heirs.equal_range(line[next]);
    for (auto heir = first; heir != end; ++heir) line.push_back(heir->second);
  }
  return line;
}

}  // namespace

bool lost_for_good(const Ledger& ledger, const Record& record) {
  const auto ended = [&](TxnId txn) {
    const Record& one = ledger.at(txn);
    return one.state == State::aborted || (one.state == State::lost && one.published >= one.revision);
  };
  return record.state == State::lost && std::ranges::all_of(with_heirs(ledger, record), ended);
}

std::vector<Record> lose_with_heirs(CoordinatorState& state, OpenVersions& versions, TxnId txn,
                                    std::string_view reason, const std::set<TxnId>& spared) {
  const Record& base = state.ledger.at(txn);
  for (const TxnId one : spared) {
    const Record* heir = state.ledger.find(one);
    if (heir == nullptr || heir->state != State::committed || !heir->base || heir->base->txn != txn) continue;
    Record record = *heir;
    record.base = base.base;
    ++record.revision;
    state.announce(record);
  }
  const std::vector<TxnId> line = with_heirs(state.ledger, base);
  // Heirs go first, so that a crash leaves none without its base.
  const std::string inherited = fmt::format("it inherits from version {}, which is lost", base.version);
  std::vector<Record> lost;
  for (const TxnId one : std::views::reverse(line)) {
    const Record& record = state.ledger.at(one);
    if (record.state == State::open) versions.abort(one, Errc::aborted, inherited);
    if (record.state == State::committed) lose(state, record, one == txn ? reason : inherited);
    if (record.state == State::lost) lost.push_back(record);
  }
  return lost;
}

}  // namespace cairn::commit
