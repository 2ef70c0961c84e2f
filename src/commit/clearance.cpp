#include "commit/clearance.hpp"

#include "archive/archive.hpp"
#include "commit/archive_loss.hpp"

namespace cairn::commit {
namespace {

// A look holds for this many times as long as it took, so writers spend little of their time on waiting.
constexpr int life_in_looks = 10;
constexpr Millis shortest_life = 250ms;
constexpr Millis longest_life = 30s;
constexpr Millis wanted_for = 5s;
constexpr Millis longest_silence = 3s;
// A look that gets some answers in each try, and then fails, must not hold writers for ever.
constexpr unsigned most_tries = 4;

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

bool Clearance::archive_is_silent() const { return state_.now - answered_ > longest_silence; }

bool Clearance::is_stuck(const Look& look) const {
  return look.spread && (archive_is_silent() || state_.now - look.answered > longest_silence);
}

bool Clearance::is_needed_for_room(TxnId txn) const {
  return std::ranges::any_of(state_.roster.up_nodes(), [&](NodeId node) {
    return state_.roster.facts(node).evicting.next.contains(txn);
  });
}

Millis Clearance::time_for(TxnId txn) {
  Millis time = shortest_life;
  for (bool first = true; const Subject& subject : subjects_for(txn)) {
    Look& look = looks_[subject];
    look.asked = state_.now;
    const bool unseen = is_stuck(look) && is_needed_for_room(txn);
    const Millis left = std::max(look.good_until - state_.now, unseen ? shortest_life : 0ms);
    time = std::exchange(first, false) ? left : std::min(time, left);
  }
  return time;
}

void Clearance::start_looks() {
  for (auto& [subject, look] : looks_) {
    if (look.spread || look.asked < look.renew_at) continue;
    const Record& record = state_.ledger.at(subject.first);
    const CheckTask task{{.root = record.root, .stretch = {0, stretches_in(record)}},
                         subject.second ? CheckTask::Scope::look : CheckTask::Scope::own_look};
    look.began = look.answered = state_.now;
    look.tries = 0;
    look.spread.emplace(record.root, 0, 1, [task, &tries = look.tries](const Portion&) {
      ++tries;
      return Task(task);
    });
    look.spread->advance(state_.tasks, state_.now);
  }
}

void Clearance::hear(const std::set<TxnId>& answered) {
  for (const TxnId txn : answered) {
    answered_ = state_.now;
    for (auto look = looks_.lower_bound({txn, false}); look != looks_.upper_bound({txn, true}); ++look) {
      if (look->second.tries <= most_tries) look->second.answered = state_.now;
    }
  }
}

void Clearance::collect(bool may_record) {
  std::erase_if(looks_,
                [this](const auto& entry) { return !state_.ledger.at(entry.first.first).archived(); });
  // In an outage one look goes on unasked, to notice its end.
  bool needs_one = archive_is_silent();
  std::erase_if(looks_, [&](const auto& entry) {
    const Look& look = entry.second;
    if (look.spread && std::exchange(needs_one, false)) return false;
    return state_.now > std::max(look.asked + wanted_for, look.good_until);
  });
  bool any_runs = false;
  for (auto& [subject, look] : looks_) {
    if (look.spread) collect(subject.first, look, may_record);
    any_runs |= look.spread.has_value();
  }
  if (!any_runs) answered_ = state_.now;
}

void Clearance::collect(TxnId txn, Look& look, bool may_record) {
  const bool done = look.spread->advance(state_.tasks, state_.now);
  // An archive that lacks the cluster's log is not out. It may well lack the packs too.
  if (look.spread->trouble().code == Errc::not_found) answered_ = look.answered = state_.now;
  if (!done && !archive::in_cold_storage(look.spread->trouble())) {
    if (!look.spread->trouble().ok() || is_stuck(look)) look.began = state_.now;
    return;
  }
  answered_ = look.answered = state_.now;
  if (!look.spread->findings().lacking.empty()) {
    if (!may_record) return;
    record_findings(state_, txn, look.spread->findings(), false);
  }
  const Millis life = std::clamp(life_in_looks * (state_.now - look.began), shortest_life, longest_life);
  look.good_until = state_.now + life;
  look.renew_at = state_.now + life / 2;
  look.spread.reset();
}

}  // namespace cairn::commit
