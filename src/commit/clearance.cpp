#include "commit/clearance.hpp"

#include "archive/archive.hpp"
#include "commit/archive_loss.hpp"
#include "commit/pack_audit.hpp"

namespace cairn::commit {
namespace {

// A look holds for this many times as long as it took, so writers spend little of their time on waiting.
constexpr int life_in_looks = 10;
constexpr Millis shortest_life = 250ms;
constexpr Millis longest_life = 30s;
constexpr Millis wanted_for = 5s;

}  // namespace

// A version whose own packs are there lacks nothing that the buffer has under its name. Otherwise, those
// who may borrow from it decide.
std::vector<Clearance::Subject> Clearance::subjects_for(TxnId txn) const {
  const Ledger& ledger = state_.ledger;
  const Record* record = ledger.find(txn);
  if (record == nullptr) return {};
  if (record->archived()) return {{txn, false}};
  const Ledger::Run& run = ledger.run(record->run);
  const auto next = run.readable.upper_bound(record->version);
  if (next == run.readable.end() || !run.heirs.contains(txn)) return {};
  std::vector<Subject> subjects;
  for (const Record* heir : {&ledger.at(next->second), fallback_of(ledger, record->run)}) {
    if (heir != nullptr && heir->archived() && heir->base && heir->version > record->version)
      subjects.emplace_back(heir->txn, true);
  }
  return subjects;
}

Millis Clearance::time_for(TxnId txn) {
  Millis time = shortest_life;
  for (bool first = true; const Subject& subject : subjects_for(txn)) {
    Look& look = looks_[subject];
    look.asked = state_.now;
    const Millis left = std::max(look.good_until - state_.now, 0ms);
    time = std::exchange(first, false) ? left : std::min(time, left);
  }
  return time;
}

void Clearance::start_looks() {
  for (auto& [subject, look] : looks_) {
    if (look.spread || look.asked < look.renew_at) continue;
    const Record& record = state_.ledger.at(subject.first);
    const CheckTask task{sample_of(record, state_.random()),
                         subject.second ? CheckTask::Scope::sample : CheckTask::Scope::own_sample};
    look.spread.emplace(record.root, 0, 1, [task](const Portion&) { return Task(task); });
    look.spread->advance(state_.tasks, state_.now);
    look.began = state_.now;
  }
}

void Clearance::collect() {
  std::erase_if(looks_, [this](const auto& entry) {
    const auto& [subject, look] = entry;
    return !state_.ledger.at(subject.first).archived() ||
           state_.now > std::max(look.asked + wanted_for, look.good_until);
  });
  for (auto& [subject, look] : looks_) {
    if (look.spread) collect(subject.first, look);
  }
}

void Clearance::collect(TxnId txn, Look& look) {
  const bool done = look.spread->advance(state_.tasks, state_.now);
  if (!done && !archive::in_cold_storage(look.spread->trouble())) {
    if (!look.spread->trouble().ok()) look.began = state_.now;
    return;
  }
  const Millis life = std::clamp(life_in_looks * (state_.now - look.began), shortest_life, longest_life);
  look.good_until = state_.now + life;
  look.renew_at = state_.now + life / 2;
  record_findings(state_, txn, look.spread->findings(), false);
  look.spread.reset();
}

}  // namespace cairn::commit
