#include "commit/versions/loss.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

void lose(CoordinatorState& state, Record record, std::string_view reason) {
  if (record.is_aside()) return skip(state, record);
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

}  // namespace

void skip(CoordinatorState& state, Record record) {
  require(record.may_be_skipped(), "no version is skipped whose upload may have begun");
  record.state = State::pruned;
  record.passage = Passage::aside;
  record.swept = true;
  record.expired = state.wall;
  ++record.revision;
  state.announce(record);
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
    if (spared.contains(one) && record.readable() && !record.is_aside()) {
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
