#include "commit/drain/evidence.hpp"

#include "archive/archive.hpp"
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
};

Terms terms_of(Kind kind) {
  switch (kind) {
    case Kind::borrowed:
    case Kind::verdict:
      return {0, for_good, for_good};
    case Kind::whole:
      return {1, 5s, for_good};
    default:
      return {};
  }
}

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

/// Whether the question still has a meaning.
bool stands(Kind kind, const Record& record) {
  switch (kind) {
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

Millis Evidence::ask(const Question& question) {
  Row& row = rows_[question];
  if (state_.now >= row.good_until) start(question, row);
  return std::max(row.good_until - state_.now, 0ms);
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
  return kind == Kind::verdict || taken == places_.end() ||
         (taken->second.recent < most_recent && taken->second.sound < most_sound);
}

bool Evidence::start(const Question& question) { return start(question, rows_[question]); }

bool Evidence::start(const Question& question, Row& row) {
  const Record& record = state_.ledger.at(question.txn);
  const bool mends = question.kind == Kind::whole && record.loss;
  if (row.check || !compared_ || !stands(question.kind, record) || !has_place(question.kind, mends))
    return false;
  // An archive that has no log, or an older one, takes packs too, and yet could not give the version. So a
  // mend waits until the log has taken the loss.
  if (mends && record.published < record.revision) return false;
  if (question.kind == Kind::sample && this->row({Kind::whole, record.txn}).check) return row.wanted = false;
  if (question.kind == Kind::whole) forget({Kind::sample, record.txn});
  row.task = task_for(question, row);
  for (Call& call : row.calls | std::views::values) call.started = true;
  row.wanted = false;
  row.began = state_.now;
  Places& taken = places_[{question.kind, mends}];
  ++taken.sound;
  ++taken.recent;
  row.check.emplace(spread_for(record, row.task)).advance(state_.tasks, state_.now);
  return true;
}

std::vector<Evidence::Ended> Evidence::advance(bool compared) {
  compared_ = compared;
  places_.clear();
  failing_samples_ = 0;
  std::vector<Ended> ended;
  for (auto entry = rows_.begin(); entry != rows_.end();) {
    auto& [question, row] = *entry;
    const bool meaningful = stands(question.kind, state_.ledger.at(question.txn));
    if (meaningful && row.check && compared && !collect(question, row, ended)) row.check.reset();
    std::erase_if(row.calls, [this](const auto& one) {
      return state_.now > (one.second.outcome ? one.second.good_until : one.second.asked + call_life);
    });
    const bool used = row.check || row.wanted || !row.calls.empty() || state_.now < row.good_until;
    entry = meaningful && used ? std::next(entry) : rows_.erase(entry);
  }
  for (auto& [question, row] : rows_) {
    if (row.wanted) start(question, row);
  }
  return ended;
}

bool Evidence::collect(const Question& question, Row& row, std::vector<Ended>& ended) {
  Spread& check = row.check.value();
  Millis rest = check.keeps_failing() && (question.kind == Kind::sample || question.kind == Kind::whole)
                    ? failing_rest
                    : 0ms;
  if (row.task.mends) rest = state_.roster.map().down_nodes().empty() ? 0ms : mend_rest_with_node_down;
  if (question.kind == Kind::reread && check.has_failed_with(Errc::lost)) rest = hopeless_rest;
  if (check.advance(state_.tasks, state_.now, rest)) return ended.push_back(conclude(question, row)), false;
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
  return !archive::in_cold_storage(row.trouble()) &&
         failing_samples_ < most_failing_samples * (is_point ? 2 : 1) && ++failing_samples_ > 0;
}

Evidence::Ended Evidence::conclude(const Question& question, Row& row) {
  const Record& record = state_.ledger.at(question.txn);
  Ended ended{question, row.check.value().findings(), record.loss.has_value(), row.task.failed_reads.size()};
  const PackFindings& findings = ended.findings;
  answer(row, {});
  if (question.kind != Kind::whole)
    row.good_until = state_.now + life_of(question.kind, state_.now - row.began);
  if (!record.readable()) return ended;
  if (findings.corrupt || (!findings.lacking.empty() && !record.loss)) {
    std::set<format::PackId>& suspects = suspects_[record.run];
    if (suspects.size() > 3 * most_suspects) suspects.clear();
    std::ranges::copy(findings.lacking | std::views::take(most_suspects),
                      std::inserter(suspects, suspects.end()));
  }
  if (findings.lacking.empty() && row.task.mends) suspects_.erase(record.run);
  const bool judged = row.task.mends || (question.kind == Kind::verdict && findings.unreadable);
  record_findings(state_, record.txn, findings, judged);
  return ended;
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
