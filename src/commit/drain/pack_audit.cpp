#include "commit/drain/pack_audit.hpp"

#include <ranges>

#include "archive/archive.hpp"
#include "commit/core/look_portions.hpp"
#include "commit/repair/repair_plan.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

// Of each kind. Those that fail do not count, and those that are slow only for the larger bound.
constexpr std::size_t most_recent = 8;
constexpr std::size_t most_sound = 32;
constexpr Millis recent_for = 10s;
// So many samples that fail are tried until they pass, and twice as many with those of restart points.
constexpr std::size_t most_failing_samples = 8;
constexpr Millis failing_rest = 2s;
constexpr std::size_t most_rebuilt = 8;

constexpr Millis usual_rest = 10s;
constexpr Millis rest_after_loss = 1s;
// So the samples cost the archive at most 100 requests a second, however large the versions are.
constexpr Millis rest_per_request = 10ms;
constexpr std::size_t runs_per_round = 16;
constexpr std::size_t versions_per_round = 16;
constexpr std::uint64_t packs_per_sample = 1024;
constexpr std::size_t most_suspects = 16;
// A node that is down holds up a mend's verdict, and each try looks for every pack.
constexpr Millis mend_rest_with_node_down = 5s;

// An outcome counts for as long as its check took, or this.
constexpr Millis least_outcome_life = 5s;
constexpr Millis request_life = 1h;
constexpr Millis kept_period = 1s;

bool is_persisted(const Record& record) { return record.state == State::persisted; }

bool is_restart_point(const Ledger& ledger, const Record& record) {
  return newest_fit(ledger, ledger.run(record.run), is_persisted) == &record;
}

std::uint64_t samples_in(const Record& record) { return 1 + packs_of(record) / packs_per_sample; }

}  // namespace

Portion sample_of(const Record& record, std::uint64_t random) {
  const std::uint64_t samples = samples_in(record);
  return {record.root, static_cast<std::uint32_t>(random % samples), static_cast<std::uint32_t>(samples)};
}

PackAudit::PackAudit(CoordinatorState& state) : state_(state), kept_(kept_in_buffer(state.ledger)) {
  for (const auto& [txn, record] : state.ledger.records()) {
    if (!record.failed_reads.empty()) rereads_[txn];
  }
}

void PackAudit::advance() {
  const Ledger& ledger = state_.ledger;
  std::erase_if(borrowed_checked_, [&](TxnId txn) { return ledger.at(txn).state != State::committed; });
  collect();
  advance_rereads();
  check_fallbacks();
  review_losses();
  for (auto& [txn, point] : exposed_) point.has_kept_failing |= keeps_failing(txn);
  std::erase_if(exposed_, [this](const auto& entry) { return passes({entry.first, entry.second.call}); });
  // A node's clock that is ahead must not make later terms pass over other new disks.
  if (exposed_.empty() && ledger.cluster().emptied_seen_to < emptied_ && emptied_ <= state_.wall) {
    ClusterRecord cluster = ledger.cluster();
    cluster.emptied_seen_to = emptied_;
    state_.ledger.save(cluster);
  }
  check_draining_heirs();
  for (auto next = wanted_.begin(); next != wanted_.end();) {
    const Record& record = ledger.at(*next++);
    if (!is_persisted(record)) {
      wanted_.erase(record.txn);
    } else if (has_place(Scope::whole, record.loss.has_value()) && is_idle(record.txn)) {
      start_whole(record);
    }
  }
  // The newest are the likeliest to be in the buffer.
  for (const TxnId txn : ledger.at_risk() | std::views::reverse) {
    if (!has_place(Scope::whole, true)) break;
    const Record& record = ledger.at(txn);
    if (is_persisted(record) && record.draining_again() && is_idle(txn)) start_whole(record);
  }
  start_samples();
}

void PackAudit::tell_kept() {
  const Ledger& ledger = state_.ledger;
  // A later version that is persisted can end the need to keep one, and changes no revision.
  const bool due = !kept_.empty() && state_.now - kept_at_ >= kept_period;
  // Nor does the commit of an heir, which can begin it.
  const std::uint64_t order = ledger.unpersisted().empty() ? 0 : ledger.unpersisted().rbegin()->first;
  const bool committed = std::exchange(kept_order_, order) < order && !ledger.losses().empty();
  if (std::exchange(kept_revisions_, ledger.revisions()) == ledger.revisions() && !due && !committed) return;
  kept_at_ = state_.now;
  std::vector<TxnId> kept = kept_in_buffer(ledger);
  if (kept == kept_) return;
  kept_ = std::move(kept);
  for (NodeId node = 0; node < state_.roster.size(); ++node) tell_kept(node);
}

bool PackAudit::checked_borrowed(const Record& record) {
  if (!record.base || record.loss || borrowed_checked_.contains(record.txn)) return true;
  if (!running_.contains(record.txn) && has_place(Scope::borrowed, false))
    start(record, {.scope = Scope::borrowed});
  return false;
}

std::vector<VersionId> PackAudit::may_prune(const std::string& run, const std::vector<VersionId>& due) {
  const Ledger& ledger = state_.ledger;
  const Record* fallback = fallback_of(ledger, run);
  if (fallback == nullptr || fallback->loss) return due;
  // One that has just been persisted is in the buffer, but what it borrows may not be.
  const auto to_read = [&](bool fresh, const std::vector<VersionId>& pruned) {
    return (fresh ? first_without_spare : first_to_read)(ledger, run, pruned);
  };
  bool fresh = just_whole_.contains(fallback->txn);
  if (fresh && to_read(fresh, due) == reads_nothing) return due;
  std::vector<VersionId> allowed;
  if (const auto entry = settled_.find(run); entry != settled_.end()) {
    const Doubt& settled = entry->second;
    const Record& checked = ledger.at(settled.fallback);
    if (&checked == fallback) {
      allowed = due;
    } else if (checked.archived() && !checked.unfit && fallback->version > settled.newest) {
      // A quick run has persisted another by the end of each check.
      std::ranges::set_intersection(due, settled.pruned, std::back_inserter(allowed));
      fresh = true;
    }
    if (to_read(settled.fresh, allowed) < settled.reads_from) allowed.clear();
  }
  if (allowed != due) {
    const auto versions = ledger.run(run).readable | std::views::reverse;
    const auto newest =
        std::ranges::find_if(versions, [&](const auto& one) { return is_persisted(ledger.at(one.second)); });
    doubts_.try_emplace(
        run, Doubt{state_.random(), fallback->txn, newest->first, fresh, to_read(fresh, due), due});
  }
  return allowed;
}

void PackAudit::check_fallbacks() {
  just_whole_.clear();
  settled_.clear();
  const auto settle = [this](const std::string& run, const Doubt& doubt) {
    if (const Record& fallback = state_.ledger.at(doubt.fallback); fallback.archived()) {
      if (passes({.txn = fallback.txn, .call = doubt.call, .reads_from = doubt.reads_from})) {
        settled_.emplace(run, doubt);
      } else if (!keeps_failing(fallback.txn) || fallback_of(state_.ledger, run) == &fallback) {
        return false;
      }
    }
    checked_runs_.insert(run);
    return true;
  };
  for (auto entry = doubts_.begin(); entry != doubts_.end();)
    entry = settle(entry->first, entry->second) ? doubts_.erase(entry) : std::next(entry);
}

std::optional<Status> PackAudit::outcome(const query::CheckArchived& query) {
  if (const auto old = requests_.find({query.txn, query.call});
      old != requests_.end() && old->second.outcome && state_.now > old->second.good_until)
    requests_.erase(old);
  const auto [entry, fresh] =
      requests_.try_emplace({query.txn, query.call}, Request{query.reads, query.reads_from});
  entry->second.asked = state_.now;
  if (fresh) wanted_.insert(query.txn);
  const std::optional<Status> outcome = entry->second.outcome;
  if (outcome) requests_.erase(entry);
  return outcome;
}

bool PackAudit::passes(const query::CheckArchived& query) {
  if (!state_.ledger.at(query.txn).archived()) return true;
  if (const auto checked = outcome(query)) return checked->ok() || archive::in_cold_storage(*checked);
  requests_.at({query.txn, query.call}).patient = true;
  if (is_idle(query.txn)) wanted_.insert(query.txn);
  return false;
}

void PackAudit::describe(Health& health) const {
  describe_archive_losses(state_.ledger, health);
  describe_rereads(health);
  health.versions_awaiting_repair +=
      std::ranges::count(exposed_ | std::views::values, false, &Exposed::has_spares);
  std::size_t named = 0;
  for (const auto& [txn, check] : running_ | std::views::reverse) {
    if (!check.spread.fails()) continue;
    const Record& record = state_.ledger.at(txn);
    const Status trouble = check.spread.trouble();
    health.archive_fails |= check.scope != Scope::sample && !check.mends && stands_still(txn);
    // No upload has helped, or none gets in.
    health.archive_fails |=
        check.mends && record.loss && record.loss->corrupt && check.spread.keeps_failing();
    if (check.scope == Scope::sample) {
      if (trouble.code == Errc::unavailable && !check.spread.keeps_failing()) continue;
      health.problems.push_back(
          fmt::format("the archive does not show {}: {}", name_of(record), trouble.message));
      health.archive_fails |= check.spread.keeps_failing() && is_restart_point(state_.ledger, record);
    } else if (++named <= most_listed) {
      const char* checked =
          check.scope == Scope::whole ? "checked in the archive" : "checked for what it borrows";
      health.problems.push_back(fmt::format("{} cannot be {} yet, and is being retried; its last failure: {}",
                                            name_of(record), check.mends ? "drained again" : checked,
                                            trouble.message));
    }
  }
}

std::ranges::subrange<PackAudit::Requests::iterator> PackAudit::requests_for(TxnId txn) {
  return {requests_.lower_bound({txn, 0}), requests_.upper_bound({txn, UINT64_MAX})};
}

bool PackAudit::has_place(Scope scope, bool mends) {
  const Places& taken = places_[{scope, mends}];
  return taken.recent < most_recent && taken.sound < most_sound;
}

bool PackAudit::is_idle(TxnId txn) const {
  const auto running = running_.find(txn);
  return running == running_.end() || running->second.scope == Scope::sample;
}

void PackAudit::start(const Record& record, CheckTask task) {
  task.suspects = suspects_in(record.run);
  const bool sample = task.scope == Scope::sample;
  if (!sample && record.base) task.corrupt = corrupt_writers(state_.ledger, record.run);
  const Portion slice = sample_of(record, state_.random());
  // Every portion of a small table reads all of it, so only uploads are cut finely.
  const std::size_t nodes = state_.roster.up_nodes().size();
  const bool moves_data = task.mends || task.reads || task.reads_evicted || !task.corrupt.empty();
  const std::size_t parts =
      moves_data ? std::min(nodes, packs_of(record)) : std::min(nodes, samples_in(record));
  const std::uint64_t segments = std::max(task.scope == Scope::whole ? segments_of(record) : 0,
                                          record.base ? record.totals.bytes / limits::segment_bytes : 0);
  // With nothing to read or mend, a large version needs only a look, which can go by listings.
  const std::uint32_t lookers = look_parts(record, nodes);
  const bool looks = task.scope == Scope::whole && !moves_data && task.suspects.empty() && lookers > 1;
  const auto make = [=, &ledger = state_.ledger, txn = record.txn](const Portion& portion) {
    CheckTask part = task;
    part.portion = sample ? slice : portion;
    if (!looks) return part;
    return CheckTask{.portion = look_portion(ledger.at(txn), portion.part, portion.parts),
                     .scope = Scope::look,
                     .log_end = ledger.cluster().log_position};
  };
  Spread spread = sample || looks ? Spread(record.root, 0, looks ? lookers : 1, make)
                                  : Spread(record.root, segments, parts, make);
  running_.erase(record.txn);
  Places& taken = places_[{task.scope, task.mends}];
  ++taken.sound;
  ++taken.recent;
  running_
      .emplace(record.txn,
               Check{task.scope, task.mends, std::move(spread), state_.now, task.only_of != TxnId::none})
      .first->second.spread.advance(state_.tasks, state_.now);
}

void PackAudit::start_whole(const Record& record) {
  // An archive that has no log, or an older one, takes packs too, and yet could not give the version. So a
  // mend waits until the log has taken the loss.
  if (record.loss && record.published < record.revision) return;
  CheckTask task{.mends = record.loss.has_value(), .reads = record.loss && record.loss->corrupt};
  task.reads_exposed = exposed_.contains(record.txn);
  VersionId reads_from = reads_nothing;
  for (auto& [key, request] : requests_for(record.txn)) {
    task.reads |= request.reads && !request.outcome;
    if (!request.outcome) reads_from = std::min(reads_from, request.reads_from);
    if (!request.outcome) task.confirms_up_to = state_.ledger.cluster().log_position;
    request.started = true;
    request.began = state_.now;
  }
  task.reads_evicted = reads_from != reads_nothing;
  if (task.reads_evicted && record.borrowed) {
    const auto& attempts = state_.ledger.run(record.run).attempts;
    for (const auto& [lender, bytes] : *record.borrowed) {
      if (const auto tried = attempts.find(lender); lender < reads_from && tried != attempts.end())
        task.unread.insert(tried->second.back());
    }
  }
  wanted_.erase(record.txn);
  start(record, std::move(task));
}

void PackAudit::start_samples() {
  const auto is_sample = [](const auto& entry) {
    return entry.second.scope == Scope::sample && !entry.second.spread.fails();
  };
  if (!to_sample_.empty() || std::ranges::any_of(running_, is_sample)) {
    sampled_at_ = state_.now;
  } else if (state_.now - sampled_at_ >=
             std::max(least_rest_, static_cast<std::int64_t>(sample_requests_) * rest_per_request)) {
    sampled_at_ = state_.now;
    least_rest_ = usual_rest;
    sample_requests_ = 0;
    std::erase_if(requests_,
                  [&](const auto& entry) { return state_.now - entry.second.asked > request_life; });
    choose_samples();
  }
  for (; !to_sample_.empty() && has_place(Scope::sample, false); to_sample_.pop_front()) {
    const Record& record = state_.ledger.at(to_sample_.front());
    if (!is_persisted(record) || running_.contains(record.txn)) continue;
    // A sample reads only the suspects, so without them it cannot tell that wrong bytes have been put right.
    if (record.loss && record.loss->corrupt && !suspects_.contains(record.run)) {
      wanted_.insert(record.txn);
    } else {
      start(record, {.scope = Scope::sample});
    }
  }
}

// What the buffer has of a lost version changes as nodes come and go.
void PackAudit::review_losses() {
  const NodeSessions& roster = state_.roster;
  if (upheavals_ == roster.upheavals() || !roster.map().down_nodes().empty()) return;
  upheavals_ = roster.upheavals();
  for (const Record* record : only_buffered(state_.ledger)) {
    if (!record->draining_again()) wanted_.insert(record->txn);
  }
}

// New disks take persisted shards as surely as an eviction does, so the last to spare is followed by a
// read-back. Nodes must be able to restart in turn in an outage, so there the shards are rebuilt instead.
void PackAudit::guard_exposed(bool in_outage) {
  const Ledger& ledger = state_.ledger;
  const NodeSessions& roster = state_.roster;
  const Millis before = emptied_;
  if (std::exchange(exposed_upheavals_, roster.upheavals()) != roster.upheavals()) {
    for (const NodeId node : roster.up_nodes()) emptied_ = std::max(emptied_, roster.facts(node).emptied);
    // A dead node that retires takes its shards with it too.
    const auto retired = std::ranges::count_if(ledger.members(), &NodeRecord::retired);
    if (std::exchange(retired_, retired).value_or(retired) < retired)
      emptied_ = std::max(emptied_ + 1ms, state_.wall);
  }
  for (auto run = ledger.runs().begin(); emptied_ > before && run != ledger.runs().end(); ++run) {
    const Record* point = newest_fit(ledger, run->second, is_persisted);
    if (point != nullptr &&
        ledger.at(run->second.attempts.begin()->second.front()).times.decided < emptied_ &&
        (point->base || point->times.decided < emptied_))
      exposed_[point->txn] = {state_.random()};
  }
  const auto make = [](const Portion& portion) {
    return RepairTask{.portion = portion, .evictable = true, .sparing = true};
  };
  for (std::size_t running = 0; auto& [txn, point] : exposed_) {
    if (point.has_spares || !(in_outage || point.has_kept_failing) || ++running > most_rebuilt) continue;
    if (!point.repair) point.repair.emplace(ledger.at(txn), gatherers(roster), make);
    point.has_spares = point.repair->advance(state_.tasks, state_.now, failing_rest);
  }
}

// Its own check may be long past, or not come until its drain begins.
void PackAudit::check_draining_heirs() {
  const Ledger& ledger = state_.ledger;
  for (const Event& event : state_.events) {
    const auto* change = std::get_if<event::LossChanged>(&event);
    if (change == nullptr || !change->record.loss || change->record.draining_again()) continue;
    const Record* point = restart_point(ledger, ledger.run(change->record.run));
    if (point == nullptr || !point->base) continue;
    for (const TxnId lender : writers_of_loss(ledger, change->record)) {
      if (ledger.at(lender).times.persisted > 0ms) doubted_loans_.emplace(point->txn, lender);
    }
  }
  std::erase_if(doubted_loans_, [&](const auto& loan) {
    const Record& heir = ledger.at(loan.first);
    if (heir.state != State::committed || heir.loss) return true;
    if (running_.contains(heir.txn) || !has_place(Scope::borrowed, false)) return false;
    start(heir, {.scope = Scope::borrowed, .only_of = loan.second});
    return true;
  });
}

// Restart points come first. A purge by age takes the oldest first, so that does not wait for its turn.
void PackAudit::choose_samples() {
  const Ledger& ledger = state_.ledger;
  const auto choose = [this](const Record* record) {
    if (record != nullptr && std::ranges::count(to_sample_, record->txn) == 0)
      to_sample_.push_back(record->txn);
  };
  const auto choose_restart_point = [&](const std::string& run) {
    choose(newest_fit(ledger, ledger.run(run), is_persisted));
  };
  auto whole = ledger.persisted() | std::views::values |
               std::views::transform([&](TxnId txn) { return &ledger.at(txn); }) |
               std::views::filter(&Record::archived);
  if (!whole.empty()) choose_restart_point(whole.back()->run);

  auto run = ledger.runs().upper_bound(sampled_run_);
  for (std::size_t left = runs_per_round; run != ledger.runs().end() && left > 0; ++run, --left)
    choose_restart_point(sampled_run_ = run->first);
  if (run == ledger.runs().end()) sampled_run_.clear();

  if (!whole.empty()) choose(whole.front());
  auto next = ledger.persisted().upper_bound(sampled_up_to_);
  for (std::size_t left = versions_per_round; next != ledger.persisted().end() && left > 0; ++next, --left) {
    sampled_up_to_ = *next;
    choose(&ledger.at(next->second));
  }
  if (next == ledger.persisted().end()) sampled_up_to_ = {};
}

void PackAudit::collect() {
  places_.clear();
  failing_samples_ = 0;
  if (running_.empty()) return;
  const Millis mend_rest = state_.roster.map().down_nodes().empty() ? 0ms : mend_rest_with_node_down;
  for (auto entry = running_.begin(); entry != running_.end();) {
    auto& [txn, check] = *entry;
    const Record& record = state_.ledger.at(txn);
    const bool rests = check.scope != Scope::borrowed && check.spread.keeps_failing();
    const Millis rest = check.mends ? mend_rest : rests ? failing_rest : 0ms;
    bool ended = !record.readable();
    if (!ended && check.spread.advance(state_.tasks, state_.now, rest)) {
      conclude(record, check);
      ended = true;
    } else if (check.spread.fails()) {
      ended |= !goes_on(record, check);
    } else if (!ended) {
      Places& taken = places_[{check.scope, check.mends}];
      ++taken.sound;
      taken.recent += state_.now - check.began < recent_for ? 1 : 0;
    }
    entry = ended ? running_.erase(entry) : std::next(entry);
  }
}

bool PackAudit::goes_on(const Record& record, const Check& check) {
  if (check.scope == Scope::borrowed) return true;
  if (check.scope == Scope::whole) {
    // A client asks again for as long as it cares, and a new request needs a new check.
    const bool awaited = answer(record.txn, check.spread.trouble()) && !wanted_.contains(record.txn);
    return check.mends ? record.draining_again() : awaited;
  }
  const std::size_t most = most_failing_samples * (is_restart_point(state_.ledger, record) ? 2 : 1);
  if (failing_samples_ >= most || archive::in_cold_storage(check.spread.trouble())) return false;
  ++failing_samples_;
  return true;
}

void PackAudit::warn_heirs(const Record& record, const PackFindings& findings) {
  if (findings.corrupt || (!findings.lacking.empty() && !record.loss)) {
    std::set<format::PackId>& suspects = suspects_[record.run];
    if (suspects.size() > 3 * most_suspects) suspects.clear();
    std::ranges::copy(findings.lacking | std::views::take(most_suspects),
                      std::inserter(suspects, suspects.end()));
  }
  if (!findings.lacking.empty() && !record.loss) {
    least_rest_ = rest_after_loss;
    const Record* point = newest_fit(state_.ledger, state_.ledger.run(record.run), is_persisted);
    if (point != nullptr && point != &record && point->base && !point->loss)
      findings.corrupt ? void(wanted_.insert(point->txn)) : to_sample_.push_front(point->txn);
  }
}

void PackAudit::conclude(const Record& record, const Check& check) {
  const PackFindings& findings = check.spread.findings();
  warn_heirs(record, findings);
  if (findings.lacking.empty() && check.mends) suspects_.erase(record.run);
  switch (check.scope) {
    case Scope::sample:
      sample_requests_ += findings.requests;
      // Someone may have put the packs back.
      if (record.loss && findings.lacking.empty()) wanted_.insert(record.txn);
      break;
    case Scope::borrowed:
      if (!check.partial) borrowed_checked_.insert(record.txn);
      break;
    default:
      answer(record.txn, {});
  }
  record_findings(state_, record.txn, findings, check.mends);
}

bool PackAudit::answer(TxnId txn, const Status& status) {
  const bool failed = !status.ok() && !archive::in_cold_storage(status);
  bool awaited = false;
  bool answered = false;
  for (auto& [key, request] : requests_for(txn)) {
    if (!request.started || request.outcome) continue;
    if (failed && request.patient && state_.now - request.asked < least_outcome_life) {
      awaited = true;
      continue;
    }
    answered = true;
    request.outcome = status;
    request.good_until = state_.now + std::max(least_outcome_life, state_.now - request.began);
  }
  return awaited && !answered;
}

}  // namespace cairn::commit
