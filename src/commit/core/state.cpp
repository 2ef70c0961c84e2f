#include "commit/core/state.hpp"

#include "commit/core/roll_back.hpp"
#include "commit/ledger/heirs.hpp"

namespace cairn::commit {

void CoordinatorState::change(const Record& record) {
  if (ledger.at(record.txn).state != record.state) events.emplace_back(event::Changed{record});
  if (ledger.at(record.txn).revision != record.revision && record.revision > 1) note_reviser(*this);
  ledger.save(record);
}

void CoordinatorState::announce(const Record& record) {
  change(record);
  const std::optional<Fate> fate = fate_of(record.txn);
  for (NodeId node = 0; node < roster.size(); ++node) {
    if (fate) roster.ruling(node).fates.push_back(*fate);
    if (!fate || (record.state == State::persisted && record.revision > record.published))
      roster.ruling(node).committed.push_back({settings.incarnation, record});
  }
}

void CoordinatorState::set_passage(TxnId txn, Passage passage) {
  Record record = ledger.at(txn);
  const Passage before = std::exchange(record.passage, passage);
  if (before == passage) return;
  before == Passage::aside || passage == Passage::aside ? announce(record) : ledger.save(record);
}

std::optional<Fate> CoordinatorState::fate_of(TxnId txn) const {
  const Record* record = ledger.find(txn);
  if (record == nullptr) {
    // A recovery ended all that it did not take in. Otherwise, a missing record proves nothing.
    if (incarnation_of(txn) < settings.incarnation) return Fate{txn};
    return std::nullopt;
  }
  if (record->state == State::open || record->state == State::committed) return std::nullopt;
  // Once its heirs are persisted, the nodes are told what to keep for them.
  const std::vector<const Record*> heirs = outliving(ledger, *record);
  if (std::ranges::count(heirs, State::committed, &Record::state) > 0) return std::nullopt;
  return Fate{txn,
              record->state == State::persisted || (record->state == State::pruned && !record->skipped()) ||
                  !heirs.empty(),
              record->order,
              record->base || ledger.run(record->run).heirs.contains(txn),
              settings.incarnation,
              record->published};
}

}  // namespace cairn::commit
