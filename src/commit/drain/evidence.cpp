#include "commit/drain/evidence.hpp"

#include "archive/archive.hpp"
#include "commit/core/look_portions.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

using Kind = Evidence::Kind;

constexpr Millis for_good = std::chrono::years(100);

struct Terms {
  /// A check counts for so many times as long as it took, within those bounds.
  int life_in_checks = 0;
  Millis least_life{0};
  Millis most_life{0};
  Millis unasked = for_good;  ///< One that is under way is dropped after so long with no question.
};

Terms terms_of(Kind kind) {
  switch (kind) {
    case Kind::own_look:
    case Kind::look:  // So that writers seldom wait.
      return {10, 250ms, 30s, 5s};
    case Kind::read_back:  // A writer that has given up will be back, and must not find it at its start
                           // again.
      return {1, 5s, for_good, 6h};
    case Kind::borrowed:
    case Kind::verdict:
      return {0, for_good, for_good};
    case Kind::whole:  // For each of its calls.
      return {1, 5s, for_good};
    default:
      return {};
  }
}

// No eviction comes later than this after the archive's last answer.
constexpr Millis fresh_for = 1s;
// Many nodes end a large look quickly, but it costs the archive no less.
constexpr std::uint64_t packs_per_ms_of_life = 10;
constexpr Millis silent_after = 5s;
constexpr Millis stuck_retry = 1s;
// A look that gets some answers in each try, and then fails, must not keep its place in line for ever.
constexpr unsigned most_hopeful_tries = 6;
constexpr std::uint64_t slow_bytes_per_ms = KiB;

// Of each kind. Those that fail do not count, and those that are slow only for the larger bound.
constexpr std::size_t most_recent = 8;
constexpr std::size_t most_sound = 32;
constexpr Millis recent_for = 10s;
// So many samples that fail are tried until they pass, and twice as many with those of restart points.
constexpr std::size_t most_failing_samples = 8;
constexpr Millis failing_rest = 2s;
// A node that is down holds up a mend's verdict, and each try looks for every pack.
constexpr Millis mend_rest_with_node_down = 5s;
constexpr Millis hopeless_rest = 10s;
constexpr Millis call_life = 1h;
constexpr std::size_t most_suspects = 16;
constexpr Millis probe_period = 2s;
constexpr Millis probe_patience = 5s;

Millis life_of(Kind kind, Millis took) {
  const Terms terms = terms_of(kind);
  return std::clamp(terms.life_in_checks * took, terms.least_life, terms.most_life);
}

bool is_look(Kind kind) { return kind <= Kind::look; }

// A slow glance could not follow on without a gap, so it begins as late as it can.
void refresh(Evidence::Row& look, Millis now, Millis took) {
  look.glance.reset();
  look.untold = true;
  look.fresh_until = now + fresh_for;
  look.glance_at = took < fresh_for / 2 ? now + fresh_for / 2 : look.fresh_until;
}

// A check that has found an index lacking has seen nothing of the rest.
bool is_outdated(const Ledger& ledger, Kind kind, const Evidence::Row& row) {
  const bool goes_by_loss = is_look(kind) || (kind == Kind::read_back && !row.check);
  return goes_by_loss && row.subject != TxnId::none && row.loss != ledger.at(row.subject).loss;
}

/// Whether the question still has a meaning.
bool stands(const Ledger& ledger, const Evidence::Question& question) {
  const Record& record = ledger.at(question.txn);
  switch (question.kind) {
    case Kind::own_look:
    case Kind::look:
      return is_watched(ledger, record);
    case Kind::read_back:
      return true;
    case Kind::reread:  // While an upload is under way, nothing is evicted anyway.
      return !record.failed_reads.empty() && record.state != State::committed && !record.draining_again();
    case Kind::borrowed:
      return record.state == State::committed;
    case Kind::verdict:  // Another check may have found the loss first, but a mend's verdict can be hours
                         // away.
      return record.state == State::persisted && (!record.loss || record.draining_again());
    default:
      return record.state == State::persisted;
  }
}

}  // namespace

const Evidence::Row& Evidence::row(const Question& question) const {
  static const Row none;
  const auto found = rows_.find(question);
  return found == rows_.end() ? none : found->second;
}

Millis Evidence::left(const Question& question, const format::Reach* part) const {
  const Row& row = this->row(question);
  if (question.kind <= Kind::read_back && row.subject != TxnId::none &&
      row.loss != state_.ledger.at(row.subject).loss)
    return 0ms;
  if (row.part && (part == nullptr || !row.part->covers(*part))) return 0ms;
  return std::max(
      (is_look(question.kind) ? std::min(row.good_until, row.fresh_until) : row.good_until) - state_.now,
      0ms);
}

Millis Evidence::ask(const Question& question, const format::Reach* part) {
  Row& row = rows_[question];
  const bool looks = is_look(question.kind);
  if (is_outdated(state_.ledger, question.kind, row)) row = {};
  row.asked = state_.now;
  // Behind a busy catalog, a node that waits may never ask in time.
  if (std::exchange(row.untold, false))
    row.fresh_until = std::max(row.fresh_until, state_.now + terms_of(question.kind).least_life);
  if (looks) glance_if_due(question, row);
  if (part != nullptr) row.asked_parts.add(*part);
  if (looks ? state_.now >= row.renew_at : left(question, part) == 0ms) start(question, row, part != nullptr);
  return left(question, part);
}

std::optional<Status> Evidence::outcome(const Call& call) {
  Row& row = rows_[{Kind::whole, call.query.txn}];
  const auto [entry, fresh] = row.calls.try_emplace(call.query.call, call);
  Call& known = entry->second;
  known.asked = state_.now;
  row.wanted |= fresh || (call.patient && !known.outcome && !row.check);
  const std::optional<Status> outcome = known.outcome;
  if (outcome) row.calls.erase(entry);
  return outcome;
}

bool Evidence::passes(Call call) {
  if (!state_.ledger.at(call.query.txn).archived()) return true;
  call.patient = true;
  const std::optional<Status> checked = outcome(call);
  return checked && (checked->ok() || archive::in_cold_storage(*checked));
}

bool Evidence::has_place(Kind kind, bool mends) const {
  const auto taken = places_.find({kind, mends});
  return kind <= Kind::read_back || kind == Kind::verdict || taken == places_.end() ||
         (taken->second.recent < most_recent && taken->second.sound < most_sound);
}

bool Evidence::start(const Question& question) { return start(question, rows_[question]); }

bool Evidence::start(const Question& question, Row& row, bool in_part) {
  const Ledger& ledger = state_.ledger;
  const Record& record = ledger.at(question.txn);
  const bool mends = question.kind == Kind::whole && record.loss;
  if (row.check || !may_check(question.kind) || !stands(ledger, question) || !has_place(question.kind, mends))
    return false;
  // An archive that has no log, or an older one, takes packs too, and yet could not give the version. So a
  // mend waits until the log has taken the loss.
  if (mends && record.published < record.revision) return false;
  if (question.kind == Kind::sample && this->row({Kind::whole, record.txn}).check) return row.wanted = false;
  if (question.kind == Kind::whole) forget({Kind::sample, record.txn});
  const TxnId subject =
      question.kind == Kind::read_back ? restart_point(ledger, ledger.run(record.run))->txn : record.txn;
  const bool counts = std::exchange(row.subject, subject) == subject && state_.now < row.good_until;
  row.task = task_for(question, row);
  if (in_part) row.task.within = row.asked_parts;
  // Nodes need slightly different parts. What is added to one counts no longer than that does.
  if (in_part && counts && row.part) row.task.beyond = *row.part;
  if (question.kind == Kind::read_back && row.task.beyond.ends.empty()) row.good_until = 0ms;
  for (Call& call : row.calls | std::views::values) call.started = true;
  row.wanted = false;
  row.began = row.sound_since = row.answered = state_.now;
  row.first_part.reset();
  row.loss = ledger.at(row.subject).loss;
  Places& taken = places_[{question.kind, mends}];
  ++taken.sound;
  ++taken.recent;
  row.check.emplace(spread_for(question, row)).advance(state_.tasks, state_.now);
  return true;
}

bool Evidence::is_needed(const Question& question, const Row& row, bool awaited) const {
  const Ledger& ledger = state_.ledger;
  if (!stands(ledger, question) || is_outdated(ledger, question.kind, row)) return false;
  const Millis unasked = state_.now - row.asked;
  const Terms terms = terms_of(question.kind);
  // A look serves only the evictions that it was made for, so after a pause the next need a new one.
  if (is_look(question.kind)) {
    const bool goes_on = row.check || row.glance || (awaited && row.untold);
    return unasked <= (goes_on ? terms.unasked : timing::node_silence);
  }
  if (question.kind == Kind::read_back && row.check)
    return ledger.at(row.subject).readable() &&
           unasked <= (row.keeps_failing() ? silent_after : terms.unasked);
  return row.check || row.wanted || !row.calls.empty() || state_.now < row.good_until;
}

std::vector<Evidence::Ended> Evidence::advance(Trust trust) {
  trust_ = trust;
  places_.clear();
  failing_samples_ = 0;
  // A node that waits asks again only when it has had its answer, which a busy catalog delays.
  const bool awaited =
      !rows_.empty() && is_look(rows_.begin()->first.kind) && state_.roster.any_waits_to_evict();
  std::vector<Ended> ended;
  for (auto entry = rows_.begin(); entry != rows_.end();) {
    auto& [question, row] = *entry;
    std::erase_if(row.calls, [this](const auto& one) {
      return state_.now > (one.second.outcome ? one.second.good_until : one.second.asked + call_life);
    });
    if (!is_needed(question, row, awaited)) {
      entry = rows_.erase(entry);
      continue;
    }
    if (row.glance) collect_glance(row);
    if (row.check && may_check(question.kind) && !collect(question, row, ended)) row.check.reset();
    ++entry;
  }
  for (auto& [question, row] : rows_) {
    if (row.wanted) start(question, row);
  }
  return ended;
}

void Evidence::hear(const std::set<TxnId>& answered) {
  for (const TxnId txn : answered) {
    for (const Kind kind : {Kind::own_look, Kind::look}) {
      const auto look = rows_.find({kind, txn});
      if (look != rows_.end() && look->second.check && look->second.check->most_tries() <= most_hopeful_tries)
        look->second.answered = state_.now;
    }
  }
}

void Evidence::glance_if_due(const Question& question, Row& row) {
  if (row.glance || state_.now < row.glance_at || row.good_until <= std::max(row.fresh_until, state_.now))
    return;
  row.glance = state_.tasks.start(glance_for(question.kind, state_.ledger.at(question.txn)));
  row.glance_at = state_.now;
}

// Whatever is amiss is left to a new look.
void Evidence::collect_glance(Row& row) {
  const Millis took = state_.now - row.glance_at;
  const std::optional<TaskResult>& result = row.glance->result();
  if (result && result->status.ok() && result->packs.lacking.empty()) return refresh(row, state_.now, took);
  if (result || took > silent_after) row.renew_at = 0ms;
  if (result) row.good_until = 0ms;
  if (result && result->status.ok()) row.check.reset();
  if (result || took > terms_of(Kind::look).most_life) row.glance.reset();
}

bool Evidence::advance_look(const Question& question, Row& row) {
  Spread& check = row.check.value();
  const std::uint32_t done = check.done();
  check.race_from(row.answered);
  const bool ended =
      check.advance(state_.tasks, state_.now, row.stuck ? stuck_retry - timing::task_retry : 0ms);
  if (check.done() > done) row.first_part = row.first_part.value_or(state_.now), row.answered = state_.now;
  if (!ended) {
    if (state_.now - row.answered > silent_after)
      row.stuck = true, row.sound_since = row.last_silent = state_.now;
    return false;
  }
  // What was seen before a long silence may have gone since. But one slow pack is silent in every round.
  if (row.first_part.value() + (row.repeated ? terms_of(Kind::look).most_life : 0ms) >= row.last_silent)
    return true;
  row.repeated = true;
  row.check.reset();
  return start(question, row), false;
}

bool Evidence::advance_read_back(const Question& question, Row& row) {
  Spread& check = row.check.value();
  if (check.keeps_failing()) row.sound_since = state_.now;
  // Parts that lag far behind the first may be on a node whose mount hangs.
  if (check.done() > 0 && !row.first_part) {
    row.first_part = state_.now;
    const std::uint64_t part_bytes = state_.ledger.at(question.txn).totals.stored_bytes / check.lanes();
    check.move_on_after(silent_after + 3 * (state_.now - row.began) + Millis(part_bytes / slow_bytes_per_ms));
  }
  // Nobody can read what is in cold storage, and the look still sees that it is there.
  return check.advance(state_.tasks, state_.now) || archive::in_cold_storage(check.trouble());
}

Millis Evidence::rest_of(Kind kind, const Row& row) const {
  if (row.task.mends) return state_.roster.map().down_nodes().empty() ? 0ms : mend_rest_with_node_down;
  if (kind == Kind::reread) return row.check.value().has_failed_with(Errc::lost) ? hopeless_rest : 0ms;
  return row.keeps_failing() && (kind == Kind::sample || kind == Kind::whole) ? failing_rest : 0ms;
}

bool Evidence::collect(const Question& question, Row& row, std::vector<Ended>& ended) {
  const bool done = is_look(question.kind) ? advance_look(question, row)
                    : question.kind == Kind::read_back
                        ? advance_read_back(question, row)
                        : row.check.value().advance(state_.tasks, state_.now, rest_of(question.kind, row));
  const Spread& check = row.check.value();
  row.sound_since = std::max(row.sound_since, check.retried());
  if (done && (trust_ != Trust::none || check.findings().lacking.empty()))
    return ended.push_back(conclude(question, row)), false;
  if (check.fails()) return goes_on(question, row);
  Places& taken = places_[{question.kind, row.task.mends}];
  ++taken.sound;
  taken.recent += state_.now - row.began < recent_for ? 1 : 0;
  return true;
}

bool Evidence::goes_on(const Question& question, Row& row) {
  const Record& record = state_.ledger.at(question.txn);
  if (question.kind == Kind::whole) {
    // A client asks again for as long as it cares, and a new call needs a new check.
    const bool awaited = answer(row, row.trouble()) && !row.wanted;
    return row.task.mends ? record.draining_again() : awaited;
  }
  if (question.kind != Kind::sample) return true;
  const bool is_point = persisted_point(state_.ledger, record.run) == &record;
  if (archive::in_cold_storage(row.trouble()) ||
      failing_samples_ >= most_failing_samples * (is_point ? 2 : 1))
    return false;
  ++failing_samples_;
  return true;
}

Evidence::Ended Evidence::conclude(const Question& question, Row& row) {
  const Record& record = state_.ledger.at(row.subject);
  const Ended ended{question.kind, record.txn, row.task, row.check.value().findings(),
                    record.loss.has_value()};
  if (record.readable()) note(question, ended);
  const bool same_loss = std::exchange(row.loss, record.loss) == record.loss;
  answer(row, {});
  const Millis took = state_.now - row.sound_since;
  row.part = row.task.within;
  const Millis most = row.task.beyond.ends.empty() ? Millis::max() : same_loss ? row.good_until : 0ms;
  if (question.kind != Kind::whole)
    row.good_until = std::min(most, state_.now + life_of(question.kind, took));
  if (!is_look(question.kind)) return ended;

  const Millis by_size =
      std::min(Millis(packs_of(record) / packs_per_ms_of_life), terms_of(Kind::look).most_life);
  row.good_until = std::max(row.good_until, state_.now + by_size);
  row.renew_at = (state_.now + row.good_until) / 2;
  row.asked = state_.now;
  row.stuck = row.repeated = false;
  // The first answers of a look with many rounds may be old by now.
  const PackFindings& findings = ended.findings;
  const bool aged =
      findings.lacking.empty() && findings.requests > CheckTask::packs_at_once && took > fresh_for;
  aged ? glance_if_due(question, row) : refresh(row, state_.now, took);
  return ended;
}

void Evidence::note(const Question& question, const Ended& ended) {
  const Record& record = state_.ledger.at(ended.subject);
  const PackFindings& findings = ended.findings;
  if (findings.corrupt || (!findings.lacking.empty() && !record.loss)) {
    std::set<format::PackId>& suspects = suspects_[record.run];
    if (suspects.size() > 3 * most_suspects) suspects.clear();
    std::ranges::copy(findings.lacking | std::views::take(most_suspects),
                      std::inserter(suspects, suspects.end()));
  }
  if (findings.lacking.empty() && ended.task.mends) suspects_.erase(record.run);
  const bool judged = ended.task.mends || (question.kind == Kind::verdict && findings.unreadable);
  record_findings(state_, record.txn, findings, judged);
  if (question.txn != record.txn && state_.ledger.at(question.txn).state == State::persisted &&
      !findings.unreadable)
    record_findings(state_, question.txn, findings, false);
}

bool Evidence::answer(Row& row, const Status& status) const {
  const bool failed = !status.ok() && !archive::in_cold_storage(status);
  bool awaited = false;
  bool answered = false;
  for (Call& call : row.calls | std::views::values) {
    if (!call.started || call.outcome) continue;
    if (failed && call.patient && state_.now - call.asked < terms_of(Kind::whole).least_life) {
      awaited = true;
      continue;
    }
    answered = true;
    call.outcome = status;
    call.good_until = state_.now + life_of(Kind::whole, state_.now - row.began);
  }
  return awaited && !answered;
}

void Evidence::probe(bool doubted) {
  const bool ended = probe_ && probe_->result();
  if (!doubted || (ended && probe_->result()->status.ok())) answered_ = state_.now;
  // The next node may have a way to the archive.
  if (ended || !doubted || state_.now - probed_ > probe_patience) probe_.reset();
  if (probe_ || !doubted || state_.now - probed_ < probe_period) return;
  probed_ = state_.now;
  // It has its own turn, so that it takes no node's from a task that is being retried.
  const std::vector<NodeId> up = state_.roster.up_nodes();
  if (up.empty()) return;
  probe_ = state_.tasks.start(
      SweepTask{.stage = SweepTask::Stage::look, .log_end = state_.ledger.cluster().log_position},
      up[probes_++ % up.size()]);
}

bool Evidence::unanswered() const { return state_.now - answered_ > probe_period + probe_patience; }

}  // namespace cairn::commit
