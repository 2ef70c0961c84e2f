#include "commit/drain/eviction_leases.hpp"

#include <algorithm>

#include "commit/core/look_portions.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

// While nodes go on asking, a look holds for this many times as long as it took, so writers seldom wait.
constexpr int life_in_looks = 10;
// Many nodes end a large look quickly, but it costs the archive no less.
constexpr std::uint64_t packs_per_ms_of_life = 10;
constexpr Millis shortest_life = 250ms;
constexpr Millis longest_life = 30s;
// No eviction comes later than this after the archive's last answer.
constexpr Millis fresh_for = 1s;
constexpr std::uint64_t glanced_segments = 4096;
// It serves only the evictions that it was made for: after this long with no question, the next need a new
// one.
constexpr Millis longest_pause = timing::node_silence;
constexpr Millis wanted_for = 5s;
// A silent look starts on more nodes, and the last of them gets as long to answer as the first.
constexpr Millis second_try_after = 1s;
constexpr unsigned most_side_by_side = 3;
constexpr Millis stuck_after = 5s;
constexpr Millis stuck_retry = 1s;
// A look that gets some answers in each try, and then fails, must not keep its place in line for ever.
constexpr unsigned most_tries = 6;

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

// A slow glance could not follow on without a gap, so it begins as late as it can.
void EvictionLeases::Look::refresh(Millis now, Millis took) {
  untold = true;
  fresh_until = now + fresh_for;
  glance_at = took < fresh_for / 2 ? now + fresh_for / 2 : fresh_until;
}

// The run's next version need not be an heir, as after a job has gone back.
std::vector<const Record*> EvictionLeases::nearest_heirs(const Record& base) {
  const Ledger& ledger = state_.ledger;
  const auto add_heirs = [&](TxnId txn, std::vector<TxnId>& line) {
    const auto& heirs = ledger.run(ledger.at(txn).run).heirs;
    for (auto [entry, end] = heirs.equal_range(txn); entry != end; ++entry) line.push_back(entry->second);
  };
  // A pruned or aborted version gets no new heir and never comes back, so each is walked through only once.
  const auto has_ended = [&](TxnId txn) {
    return ledger.at(txn).state == State::pruned || ledger.at(txn).state == State::aborted;
  };
  std::vector<TxnId> line;
  const auto known = heirs_.find(base.txn);
  known != heirs_.end() ? void(line = known->second.txns) : add_heirs(base.txn, line);
  for (std::size_t next = 0; next < line.size(); ++next) {
    if (has_ended(line[next])) add_heirs(line[next], line);
  }
  std::erase_if(line, has_ended);
  if (has_ended(base.txn)) heirs_[base.txn] = {line, state_.now};

  std::vector<const Record*> nearest;
  for (std::size_t next = 0; next < line.size(); ++next) {
    const Record& heir = ledger.at(line[next]);
    if (is_watched(ledger, heir)) nearest.push_back(&heir);
    // One with a loss may lack its index, and then a look at it tells nothing of what its heirs borrow.
    if (!heir.archived()) add_heirs(heir.txn, line);
  }
  return nearest;
}

// A version whose own packs are there lacks nothing that the buffer has under its name. Otherwise, those
// who may borrow from it decide.
std::vector<EvictionLeases::Subject> EvictionLeases::subjects_for(TxnId txn) {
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
  std::vector<const Record*> heirs = nearest_heirs(*record);
  heirs.insert(heirs.end(), {&ledger.at(next->second), fallback_of(ledger, record->run), newest});
  for (const Record* heir : heirs) {
    if (heir != nullptr && heir->base && heir->version > record->version && is_watched(ledger, *heir))
      subjects.emplace_back(heir->txn, true);
  }
  return subjects;
}

EvictionLeases::Lease EvictionLeases::ask(TxnId txn) {
  Lease lease{shortest_life};
  for (bool first = true; const Subject& subject : subjects_for(txn)) {
    Look& look = looks_[subject];
    if (const auto& loss = state_.ledger.at(subject.first).loss; look.loss != loss) look = {.loss = loss};
    look.asked = state_.now;
    // Behind a busy catalog, a node that waits may never ask in time.
    if (std::exchange(look.untold, false))
      look.fresh_until = std::max(look.fresh_until, state_.now + shortest_life);
    const Millis left = std::max(std::min(look.good_until, look.fresh_until) - state_.now, 0ms);
    lease.time = std::exchange(first, false) ? left : std::min(lease.time, left);
    lease.stuck |= look.stuck && left == 0ms;
  }
  return lease;
}

void EvictionLeases::start_looks() {
  for (auto& [subject, look] : looks_) {
    glance_if_due(subject, look);
    if (!look.parts.empty() || look.asked < look.renew_at) continue;
    look.began = look.answered = state_.now;
    look.trouble = {};
    look.parts.resize(look_parts(state_.ledger.at(subject.first), state_.roster.up_nodes().size()));
    try_if_due(subject, look);
  }
}

void EvictionLeases::glance_if_due(const Subject& subject, Look& look) {
  if (!look.glance.running.empty() || look.asked < look.glance_at ||
      look.good_until <= std::max(look.fresh_until, state_.now))
    return;
  const Record& record = state_.ledger.at(subject.first);
  const std::uint64_t segments = std::max(segments_of(record), record.totals.bytes / limits::segment_bytes);
  const format::Stretch first{0, static_cast<std::uint32_t>(1 + segments / glanced_segments)};
  look.glance.add(state_, {.portion = {.root = record.root, .stretch = first},
                           .scope = subject.second ? CheckTask::Scope::look : CheckTask::Scope::own_look,
                           .glances = true});
}

// Whatever is amiss is left to a new look.
void EvictionLeases::collect_glance(Look& look) {
  if (look.glance.running.empty()) return;
  const Millis took = state_.now - look.glance.last_began;
  const std::optional<TaskResult> result = look.glance.take_result();
  if (!result) {
    if (took > stuck_after) look.renew_at = 0ms;
    if (took > longest_life) look.glance.running.clear();
  } else if (result->status.ok() && result->packs.lacking.empty()) {
    look.refresh(state_.now, took);
  } else {
    look.good_until = look.renew_at = 0ms;
    if (result->status.ok()) look.parts.clear();
  }
}

void EvictionLeases::try_if_due(const Subject& subject, Look& look) {
  const Millis rest = look.stuck ? stuck_retry : timing::task_retry;
  const auto parts = static_cast<std::uint32_t>(look.parts.size());
  for (std::uint32_t part = 0; part < parts; ++part) {
    Tries& tries = look.parts[part];
    const bool due = tries.running.empty()
                         ? tries.count == 0 || state_.now - tries.last_began >= rest
                         : tries.running.size() < most_side_by_side &&
                               state_.now - std::max(tries.last_began, look.answered) >= second_try_after;
    if (tries.findings || !due) continue;
    // The parts add up only if all are of the same archive, so a node with an older copy must fail.
    tries.add(state_, {.portion = look_portion(state_.ledger.at(subject.first), part, parts),
                       .scope = subject.second ? CheckTask::Scope::look : CheckTask::Scope::own_look,
                       .log_end = parts > 1 ? state_.ledger.cluster().log_position : 0});
  }
}

void EvictionLeases::hear(const std::set<TxnId>& answered) {
  for (const TxnId txn : answered) {
    for (auto entry = looks_.lower_bound({txn, false}); entry != looks_.upper_bound({txn, true}); ++entry) {
      Look& look = entry->second;
      const auto hopeful = [](const Tries& part) { return part.findings || part.count <= most_tries; };
      if (std::ranges::all_of(look.parts, hopeful)) look.answered = state_.now;
    }
  }
}

void EvictionLeases::collect(bool may_record) {
  // A node that waits asks again only when it has had its answer, which a busy catalog delays.
  const bool awaited = !looks_.empty() && state_.roster.any_waits_to_evict();
  std::erase_if(looks_, [&](const auto& entry) {
    const auto& [subject, look] = entry;
    const Record& record = state_.ledger.at(subject.first);
    return record.loss != look.loss || !is_watched(state_.ledger, record) ||
           state_.now >
               look.asked + (!look.parts.empty() || !look.glance.running.empty() || (awaited && look.untold)
                                 ? wanted_for
                                 : longest_pause);
  });
  std::erase_if(heirs_, [this](const auto& entry) { return state_.now > entry.second.asked + wanted_for; });
  for (auto& [subject, look] : looks_) {
    collect_glance(look);
    if (!look.parts.empty()) collect(subject, look, may_record);
  }
}

void EvictionLeases::collect(const Subject& subject, Look& look, bool may_record) {
  for (Tries& part : look.parts) {
    while (auto result = part.take_result()) {
      if (!result->status.ok()) {
        look.trouble = result->status;
        look.began = state_.now;
        continue;
      }
      part.findings = std::move(result->packs);
      part.ended = look.answered = state_.now;
      part.running.clear();
    }
  }
  const auto has_ended = [](const Tries& part) { return part.findings.has_value(); };
  // What was seen before a long silence may have gone since. But one slow pack is silent in every round.
  const auto is_stale = [&](const Tries& part) {
    return part.ended + (look.repeated ? longest_life : 0ms) < look.last_silent;
  };
  if (std::ranges::all_of(look.parts, has_ended) && std::ranges::any_of(look.parts, is_stale)) {
    look.parts = std::vector<Tries>(look.parts.size());
    look.repeated = true;
  }
  if (!std::ranges::all_of(look.parts, has_ended)) {
    const bool silent = state_.now - look.answered > stuck_after;
    look.stuck |= silent;
    if (silent) look.last_silent = state_.now;
    // The time that it has lost must not lengthen its life.
    const auto rests = [](const Tries& part) { return part.running.empty(); };
    if (silent || std::ranges::all_of(look.parts, rests)) look.began = state_.now;
    return try_if_due(subject, look);
  }
  PackFindings findings;
  for (const Tries& part : look.parts) findings.add(part.findings.value());
  if (!findings.lacking.empty()) {
    if (!may_record) return;
    record_findings(state_, subject.first, findings, false);
    look.loss = state_.ledger.at(subject.first).loss;
  }
  const Millis by_size(packs_of(state_.ledger.at(subject.first)) / packs_per_ms_of_life);
  const Millis life =
      std::clamp(std::max(life_in_looks * (state_.now - look.began), by_size), shortest_life, longest_life);
  look.asked = state_.now;
  look.good_until = state_.now + life;
  look.renew_at = state_.now + life / 2;
  look.stuck = look.repeated = false;
  look.parts.clear();
  // The first answers of a look with many rounds may be old by now.
  if (findings.lacking.empty() && findings.requests > CheckTask::packs_at_once &&
      state_.now - look.began > fresh_for)
    return glance_if_due(subject, look);
  look.glance.running.clear();
  look.refresh(state_.now, state_.now - look.began);
}

void EvictionLeases::describe(Health& health) const {
  const auto stuck = std::ranges::find_if(looks_, [](const auto& entry) { return entry.second.stuck; });
  if (stuck == looks_.end() || !state_.roster.any_waits_to_evict()) return;
  const Status& trouble = stuck->second.trouble;
  health.problems.push_back(fmt::format(
      "nodes need room, and evict only what they can see in the archive; for {}: {}",
      name_of(state_.ledger.at(stuck->first.first)), trouble.ok() ? "it does not answer" : trouble.message));
}

}  // namespace cairn::commit
