#include "commit/versions/readers.hpp"

namespace cairn::commit {

Readers::Readers(CoordinatorState& state) : state_(state) {
  // An earlier coordinator's readers have as long to be heard as any.
  for (const auto& [name, run] : state.ledger.runs()) {
    for (const TxnId txn : run.being_read) readers_[{txn, 0}] = {name, timing::reading_life};
  }
}

void Readers::note(const query::Reading& reading) {
  const Record* record = state_.ledger.find(reading.txn);
  if (record == nullptr || record->run != reading.run) return;
  const Reader reader{reading.run, state_.now + timing::reading_life};
  const auto noted = readers_.insert_or_assign({reading.txn, reading.call}, reader).first;
  reading.ended ? void(forget(noted)) : state_.ledger.set_being_read(reading.run, reading.txn, true);
}

bool Readers::are_in_doubt(const std::string& run) const {
  const auto was_heard = [&](const auto& one) { return one.first.second != 0 && one.second.run == run; };
  return !state_.ledger.run(run).being_read.empty() && std::ranges::none_of(readers_, was_heard);
}

void Readers::advance() {
  if (state_.now - checked_ < timing::node_silence) return;
  checked_ = state_.now;
  for (auto reader = readers_.begin(); reader != readers_.end();)
    reader = reader->second.until < state_.now ? forget(reader) : std::next(reader);
}

Readers::ByVersionAndCall::iterator Readers::forget(ByVersionAndCall::iterator reader) {
  const TxnId txn = reader->first.first;
  const std::string run = std::move(reader->second.run);
  const auto next = readers_.erase(reader);
  const auto other = readers_.lower_bound({txn, 0});
  if (other == readers_.end() || other->first.first != txn) state_.ledger.set_being_read(run, txn, false);
  return next;
}

}  // namespace cairn::commit
