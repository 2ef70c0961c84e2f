#include "commit/drain/eviction_leases.hpp"

#include "archive/archive.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

// A look holds for this many times as long as it took, so writers spend little of their time on waiting.
constexpr int life_in_looks = 10;
constexpr Millis shortest_life = 250ms;
constexpr Millis longest_life = 30s;
constexpr Millis wanted_for = 5s;
// A silent look starts on more nodes, and the last of them gets as long to answer as the first.
constexpr Millis second_try_after = 1s;
constexpr unsigned most_side_by_side = 3;
constexpr Millis longest_lone_silence =
    EvictionLeases::longest_silence + (most_side_by_side - 1) * second_try_after;
// A look that gets some answers in each try, and then fails, must not hold writers for ever.
constexpr unsigned most_tries = 6;
constexpr Millis probe_after = 500ms;
constexpr std::size_t most_probes = 8;
// Each question about a pruned version walks its heirs, and a line of them can be very long.
constexpr std::size_t most_walked = 32;

// The run's next version need not be an heir, as after a job has gone back.
std::vector<const Record*> nearest_heirs(const Ledger& ledger, const Record& base) {
  std::vector<const Record*> nearest;
  const auto& heirs = ledger.run(base.run).heirs;
  std::vector<TxnId> line{base.txn};
  for (std::size_t next = 0; next < line.size(); ++next) {
    for (auto [entry, end] = heirs.equal_range(line[next]);
         entry != end && line.size() + nearest.size() <= most_walked; ++entry) {
      const Record& heir = ledger.at(entry->second);
      if (is_watched(ledger, heir)) nearest.push_back(&heir);
      // One with a loss may lack its index, and then a look at it tells nothing of what its heirs borrow.
      if (!heir.archived()) line.push_back(heir.txn);
    }
  }
  return nearest;
}

}  // namespace

void EvictionLeases::Tries::add(CoordinatorState& state, const CheckTask& task) {
  std::vector<NodeId> idle = state.roster.up_nodes();
  for (const TaskScheduler::Handle& one : running) std::erase(idle, one->node());
  if (idle.empty()) return;
  if (last_node) {
    const auto next = std::ranges::upper_bound(idle, *last_node);
    last_node = next != idle.end() ? *next : idle.front();
  }
  TaskScheduler::Handle started = state.tasks.start(task, last_node);
  if (!started) return;
  last_node = started->node();
  last_began = state.now;
  ++count;
  running.push_back(std::move(started));
}

std::optional<TaskResult> EvictionLeases::Tries::take_result() {
  const auto ended = std::ranges::find_if(running, [](const auto& one) { return one->result().has_value(); });
  if (ended == running.end()) return std::nullopt;
  std::optional<TaskResult> result = (*ended)->result();
  running.erase(ended);
  return result;
}

// A version whose own packs are there lacks nothing that the buffer has under its name. Otherwise, those
// who may borrow from it decide.
std::vector<EvictionLeases::Subject> EvictionLeases::subjects_for(TxnId txn) const {
  const Ledger& ledger = state_.ledger;
  const Record* record = ledger.find(txn);
  if (record == nullptr) return {};
  if (record->archived()) return {{txn, false}};
  std::vector<Subject> subjects;
  if (is_watched(ledger, *record)) subjects.emplace_back(txn, false);
  const Ledger::Run& run = ledger.run(record->run);
  const auto next = run.readable.upper_bound(record->version);
  if (next == run.readable.end() || !run.heirs.contains(txn)) return subjects;
  const Record* newest =
      newest_fit(ledger, run, [](const Record& one) { return one.state == State::persisted; });
  std::vector<const Record*> heirs = nearest_heirs(ledger, *record);
  heirs.insert(heirs.end(), {&ledger.at(next->second), fallback_of(ledger, record->run), newest});
  for (const Record* heir : heirs) {
    if (heir != nullptr && heir->base && heir->version > record->version && is_watched(ledger, *heir))
      subjects.emplace_back(heir->txn, true);
  }
  return subjects;
}

bool EvictionLeases::archive_is_silent() const { return state_.now - answered_ > longest_silence; }

bool EvictionLeases::is_stuck(const Look& look) const {
  return look.tries && !look.findings &&
         (archive_is_silent() || state_.now - look.answered > longest_lone_silence);
}

bool EvictionLeases::is_needed_for_room(TxnId txn) const {
  return std::ranges::any_of(state_.roster.up_nodes(), [&](NodeId node) {
    return state_.roster.facts(node).evicting.next.contains(txn);
  });
}

Millis EvictionLeases::time_for(TxnId txn) {
  Millis time = shortest_life;
  for (bool first = true; const Subject& subject : subjects_for(txn)) {
    Look& look = looks_[subject];
    if (const auto& loss = state_.ledger.at(subject.first).loss; look.loss != loss) look = {.loss = loss};
    look.asked = state_.now;
    const bool unseen = (look.out_alone || archive_is_silent()) && is_stuck(look) && is_needed_for_room(txn);
    const Millis left = std::max(look.good_until - state_.now, unseen ? shortest_life : 0ms);
    time = std::exchange(first, false) ? left : std::min(time, left);
  }
  return time;
}

bool EvictionLeases::is_out_alone(TxnId txn) const {
  return std::ranges::any_of(subjects_for(txn), [this](const Subject& subject) {
    const auto look = looks_.find(subject);
    return look != looks_.end() && look->second.out_alone;
  });
}

void EvictionLeases::start_looks() {
  for (auto& [subject, look] : looks_) {
    if (look.tries || look.asked < look.renew_at) continue;
    look.began = look.answered = state_.now;
    look.trouble = {};
    look.tries = Tries{};
    try_if_due(subject, look);
  }
}

void EvictionLeases::try_if_due(const Subject& subject, Look& look) {
  Tries& tries = *look.tries;
  const bool due = tries.running.empty()
                       ? tries.count == 0 || state_.now - tries.last_began >= timing::task_retry
                       : tries.count < most_side_by_side && !archive_is_silent() &&
                             state_.now - std::max(tries.last_began, look.answered) >= second_try_after;
  if (!due) return;
  const Record& record = state_.ledger.at(subject.first);
  tries.add(state_, {{.root = record.root, .stretch = {0, stretches_in(record)}},
                     subject.second ? CheckTask::Scope::look : CheckTask::Scope::own_look});
}

// What a look met in an outage does not count against it afterwards.
void EvictionLeases::note_answer() {
  if (archive_is_silent()) {
    for (auto& [subject, look] : looks_) {
      look.answered = state_.now;
      if (look.tries) look.tries->count = 0;
    }
  }
  answered_ = state_.now;
}

void EvictionLeases::hear(const std::set<TxnId>& answered) {
  for (const TxnId txn : answered) {
    note_answer();
    for (auto entry = looks_.lower_bound({txn, false}); entry != looks_.upper_bound({txn, true}); ++entry) {
      Look& look = entry->second;
      if (look.tries && look.tries->count <= most_tries) look.answered = state_.now;
    }
  }
}

void EvictionLeases::collect(bool may_record) {
  std::erase_if(looks_, [this](const auto& entry) {
    const auto& [subject, look] = entry;
    const Record& record = state_.ledger.at(subject.first);
    return record.loss != look.loss || !is_watched(state_.ledger, record) ||
           state_.now > std::max(look.asked + wanted_for, look.good_until);
  });
  bool any_runs = false;
  for (auto& [subject, look] : looks_) {
    if (look.tries) collect(subject, look, may_record);
    any_runs |= look.tries && !look.findings;
  }
  probe(any_runs);
}

// A probe is a look at no stretch, for which a node makes one request that depends on no version. In an
// outage they go on without any other look, to notice its end.
void EvictionLeases::probe(bool any_looks) {
  if (!any_looks && probes_.count == 0) answered_ = state_.now;
  while (const auto result = probes_.take_result()) {
    if (result->status.ok() || result->status.code == Errc::not_found) note_answer();
  }
  if (state_.now - answered_ < probe_after) {
    probes_.running.clear();
    probes_.count = 0;
  } else if (probes_.running.size() < most_probes && state_.now - probes_.last_began >= probe_after) {
    probes_.add(state_, {{.stretch = {0, 0}}, CheckTask::Scope::own_look});
  }
}

void EvictionLeases::collect(const Subject& subject, Look& look, bool may_record) {
  while (auto result = look.tries->take_result()) {
    look.trouble = result->status;
    if (!look.trouble.ok() && !archive::in_cold_storage(look.trouble)) continue;
    note_answer();
    look.findings = std::move(result->packs);
    look.tries->running.clear();
  }
  if (!look.findings) {
    // An archive that lacks the cluster's log is not out. It may well lack the packs too.
    if (look.trouble.code == Errc::not_found) {
      note_answer();
      look.answered = state_.now;
    }
    if (!look.trouble.ok() || is_stuck(look)) look.began = state_.now;
    look.out_alone |= is_stuck(look) && !archive_is_silent();
    return try_if_due(subject, look);
  }
  if (!look.findings->lacking.empty()) {
    if (!may_record) return;
    record_findings(state_, subject.first, *look.findings, false);
    look.loss = state_.ledger.at(subject.first).loss;
  }
  const Millis life = std::clamp(life_in_looks * (state_.now - look.began), shortest_life, longest_life);
  look.good_until = state_.now + life;
  look.renew_at = state_.now + life / 2;
  look.out_alone = false;
  look.tries.reset();
  look.findings.reset();
}

}  // namespace cairn::commit
