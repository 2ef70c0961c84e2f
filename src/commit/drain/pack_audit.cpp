#include "commit/drain/pack_audit.hpp"

#include <ranges>

#include "commit/ledger/stored_bytes.hpp"
#include "commit/repair/repair_plan.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

using Kind = Evidence::Kind;

constexpr Millis failing_rest = 2s;
constexpr std::size_t most_rebuilt = 8;
constexpr Millis usual_rest = 10s;
constexpr Millis rest_after_loss = 1s;
// So the samples cost the archive at most 100 requests a second, however large the versions are.
constexpr Millis rest_per_request = 10ms;
constexpr std::size_t runs_per_round = 16;
constexpr std::size_t versions_per_round = 16;
// Each node dates a retirement by when it heard of it. A later term would take a date that is left over for
// news.
constexpr Millis retirement_heard_within = 10s;
constexpr Millis kept_period = 1s;
// Of one version. One that fails again has all of the version read, so more would tell nothing new.
constexpr std::size_t most_failed_reads = 16;

bool is_needed(const Ledger& ledger, const Record& writer) {
  const auto borrows = [&](TxnId txn) { return may_have_data_of(ledger.at(txn), writer.version); };
  return writer.readable() ||
         std::ranges::any_of(ledger.run(writer.run).readable | std::views::values | std::views::reverse,
                             borrows);
}

void forget_failed_reads(Ledger& ledger, Record record, std::size_t count) {
  record.failed_reads.erase(record.failed_reads.begin(),
                            record.failed_reads.begin() + static_cast<std::ptrdiff_t>(count));
  ledger.save(record);
}

/// The buffer has no copy to keep.
bool is_hopeless(const Evidence::Row& reread) {
  return reread.check && reread.check->has_failed_with(Errc::lost);
}

}  // namespace

void note_failed_read(Ledger& ledger, const format::SegmentRef& segment) {
  const Record* known = ledger.find(segment.id.pack.txn);
  if (known == nullptr || !segment.valid() || !known->root.valid() ||
      known->failed_reads.size() >= most_failed_reads || std::ranges::count(known->failed_reads, segment) > 0)
    return;
  Record record = *known;
  record.failed_reads.push_back(segment);
  ledger.save(record);
}

PackAudit::PackAudit(CoordinatorState& state, Evidence& evidence)
    : state_(state), evidence_(evidence), kept_(kept_in_buffer(state.ledger)) {}

void PackAudit::advance(const std::vector<Evidence::Ended>& ended) {
  for (const Evidence::Ended& one : ended) follow_up(one);
  start_rereads();
  check_exposed();
  check_draining_heirs();
  start_mends();
  start_samples();
}

void PackAudit::follow_up(const Evidence::Ended& ended) {
  const Record& record = state_.ledger.at(ended.subject);
  const PackFindings& findings = ended.findings;
  if (!findings.lacking.empty() && !ended.had_loss && record.readable()) {
    least_rest_ = rest_after_loss;
    // The restart point may borrow what was found lacking.
    const Record* point = persisted_point(state_.ledger, record.run);
    if (point != nullptr && point != &record && point->base && !point->loss)
      evidence_.want({findings.corrupt ? Kind::whole : Kind::sample, point->txn});
  }
  if (ended.kind == Kind::sample) {
    sample_requests_ += findings.requests;
    // Someone may have put the packs back.
    if (ended.had_loss && findings.lacking.empty()) evidence_.want({Kind::whole, record.txn});
  }
  // One that was pruned meanwhile can have no loss, so it is read again.
  if (ended.kind == Kind::reread && (record.readable() || !findings.corrupt))
    forget_failed_reads(state_.ledger, record, ended.task.failed_reads.size());
}

void PackAudit::start_rereads() {
  for (const std::set<TxnId> txns = state_.ledger.with_failed_reads(); const TxnId txn : txns) {
    const Record& writer = state_.ledger.at(txn);
    const Evidence::Row& row = evidence_.row({Kind::reread, txn});
    if (is_hopeless(row) && row.task.failed_reads != writer.failed_reads)
      evidence_.forget({Kind::reread, txn});
    if (!is_needed(state_.ledger, writer))
      forget_failed_reads(state_.ledger, writer, writer.failed_reads.size());
    evidence_.start({Kind::reread, txn});
  }
}

std::optional<Status> PackAudit::reread(TxnId txn) const {
  if (!state_.ledger.with_failed_reads().contains(txn)) return Status{};
  const Evidence::Row& row = evidence_.row({Kind::reread, txn});
  if (is_hopeless(row) && row.task.failed_reads == state_.ledger.at(txn).failed_reads) return Status{};
  return row.fails() ? std::optional(Status{Errc::unavailable, row.trouble().message}) : std::nullopt;
}

void PackAudit::start_mends() {
  const Ledger& ledger = state_.ledger;
  // What the buffer has of a lost version changes as nodes come and go.
  if (upheavals_ != state_.roster.upheavals() && state_.roster.map().down_nodes().empty()) {
    upheavals_ = state_.roster.upheavals();
    for (const Record* record : only_buffered(ledger)) {
      if (!record->draining_again()) evidence_.want({Kind::whole, record->txn});
    }
  }
  // The newest are the likeliest to be in the buffer.
  for (const TxnId txn : ledger.at_risk() | std::views::reverse) {
    if (!evidence_.has_place(Kind::whole, true)) break;
    if (ledger.at(txn).draining_again()) evidence_.start({Kind::whole, txn});
  }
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

// New disks take persisted shards as surely as an eviction does, so the last to spare is followed by a
// read-back. Nodes must be able to restart in turn in an outage, so there the shards are rebuilt instead.
void PackAudit::guard_exposed(bool in_outage) {
  const Ledger& ledger = state_.ledger;
  const NodeSessions& roster = state_.roster;
  const Millis before = emptied_;
  if (std::exchange(exposed_upheavals_, roster.upheavals()) != roster.upheavals() ||
      state_.now < heeds_until_) {
    for (const NodeId node : roster.up_nodes()) emptied_ = std::max(emptied_, roster.facts(node).emptied);
    // A dead node that retires takes its shards with it too.
    const auto retired = std::ranges::count_if(ledger.members(), &NodeRecord::retired);
    if (std::exchange(retired_, retired).value_or(retired) < retired) {
      emptied_ = std::max(emptied_ + 1ms, state_.wall);
      heeds_until_ = state_.now + retirement_heard_within;
    }
  }
  for (auto run = ledger.runs().begin(); emptied_ > before && run != ledger.runs().end(); ++run) {
    const Record* point = persisted_point(ledger, run->first);
    if (point != nullptr &&
        ledger.at(run->second.attempts.begin()->second.front()).times.decided < emptied_ &&
        (point->base || point->times.decided < emptied_))
      exposed_[point->txn] = {state_.random()};
  }
  // A save on an older base cannot commit without those shards, as the archive does not show what it borrows.
  for (auto point = exposed_.begin(); in_outage && point != exposed_.end(); ++point) {
    for (const auto& [version, txn] : ledger.run(ledger.at(point->first).run).open) {
      const auto& base = ledger.at(txn).base;
      if (base && ledger.at(base->txn).archived()) exposed_.try_emplace(base->txn, Exposed{state_.random()});
    }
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

void PackAudit::check_exposed() {
  for (auto& [txn, point] : exposed_)
    point.has_kept_failing |= evidence_.row({Kind::whole, txn}).keeps_failing();
  std::erase_if(exposed_, [this](const auto& entry) {
    return evidence_.passes({.query = {entry.first, entry.second.call}, .exposed = true});
  });
  // A node's clock that is ahead must not make later terms pass over other new disks.
  if (exposed_.empty() && state_.ledger.cluster().emptied_seen_to < emptied_ && emptied_ <= state_.wall) {
    ClusterRecord cluster = state_.ledger.cluster();
    cluster.emptied_seen_to = emptied_;
    state_.ledger.save(cluster);
  }
}

// Its own check may be long past, or not come until its drain begins.
void PackAudit::check_draining_heirs() {
  const Ledger& ledger = state_.ledger;
  for (const Event& event : state_.events) {
    const auto* change = std::get_if<event::LossChanged>(&event);
    if (change == nullptr || !change->record.loss || change->record.draining_again()) continue;
    const Record* point = restart_point(ledger, ledger.run(change->record.run));
    if (point == nullptr || !point->base || point->loss) continue;
    for (const TxnId lender : writers_of_loss(ledger, change->record)) {
      if (ledger.at(lender).times.persisted > 0ms) evidence_.want({Kind::borrowed, point->txn, lender});
    }
  }
}

void PackAudit::start_samples() {
  const auto is_sound = [](const auto& entry) { return entry.second.check && !entry.second.fails(); };
  if (!to_sample_.empty() || std::ranges::any_of(evidence_.rows(Kind::sample), is_sound)) {
    sampled_at_ = state_.now;
  } else if (state_.now - sampled_at_ >=
             std::max(least_rest_, static_cast<std::int64_t>(sample_requests_) * rest_per_request)) {
    sampled_at_ = state_.now;
    least_rest_ = usual_rest;
    sample_requests_ = 0;
    choose_samples();
  }
  for (; !to_sample_.empty() && evidence_.has_place(Kind::sample); to_sample_.pop_front()) {
    const Record& record = state_.ledger.at(to_sample_.front());
    // A sample reads only the suspects, so without them it cannot tell that wrong bytes have been put right.
    const bool reads = record.loss && record.loss->corrupt && !evidence_.has_suspects(record.run);
    if (!reads) evidence_.start({Kind::sample, record.txn});
    if (reads && !evidence_.row({Kind::whole, record.txn}).check) evidence_.want({Kind::whole, record.txn});
  }
}

// Restart points come first. A purge by age takes the oldest first, so that does not wait for its turn.
void PackAudit::choose_samples() {
  const Ledger& ledger = state_.ledger;
  const auto choose = [this](const Record* record) {
    if (record != nullptr && std::ranges::count(to_sample_, record->txn) == 0)
      to_sample_.push_back(record->txn);
  };
  auto whole = ledger.persisted() | std::views::values |
               std::views::transform([&](TxnId txn) { return &ledger.at(txn); }) |
               std::views::filter(&Record::archived);
  if (!whole.empty()) choose(persisted_point(ledger, whole.back()->run));

  auto run = ledger.runs().upper_bound(sampled_run_);
  for (std::size_t left = runs_per_round; run != ledger.runs().end() && left > 0; ++run, --left)
    choose(persisted_point(ledger, sampled_run_ = run->first));
  if (run == ledger.runs().end()) sampled_run_.clear();

  if (!whole.empty()) choose(whole.front());
  auto next = ledger.persisted().upper_bound(sampled_up_to_);
  for (std::size_t left = versions_per_round; next != ledger.persisted().end() && left > 0; ++next, --left) {
    sampled_up_to_ = *next;
    choose(&ledger.at(next->second));
  }
  if (next == ledger.persisted().end()) sampled_up_to_ = {};
}

bool PackAudit::doubts_archive() const {
  return !exposed_.empty() ||
         std::ranges::any_of(evidence_.rows(Kind::sample) | std::views::values, &Evidence::Row::fails);
}

void PackAudit::describe(Health& health) const {
  const Ledger& ledger = state_.ledger;
  describe_archive_losses(ledger, health);
  health.versions_awaiting_repair +=
      std::ranges::count(exposed_ | std::views::values, false, &Exposed::has_spares);
  for (std::size_t named = 0; const TxnId txn : ledger.with_failed_reads() | std::views::reverse) {
    if (ledger.at(txn).state == State::committed || ledger.at(txn).draining_again()) continue;
    const Evidence::Row& row = evidence_.row({Kind::reread, txn});
    health.archive_fails |= is_hopeless(row) || row.keeps_failing();
    if (++named > most_listed) continue;
    health.problems.push_back(fmt::format(
        "a read of {} from the archive has failed, {}{}{}", name_of(ledger.at(txn)),
        is_hopeless(row) ? "and the buffer has no copy" : "so it is not evicted until another succeeds",
        row.fails() ? ": " : "", row.trouble().message));
  }
  for (std::size_t named = 0; const Kind kind : {Kind::borrowed, Kind::whole}) {
    for (const auto& [question, row] : evidence_.rows(kind) | std::views::reverse) {
      if (!row.fails()) continue;
      const Record& record = ledger.at(question.txn);
      // With wrong bytes, no upload has helped, or none gets in.
      health.archive_fails |= row.task.mends ? record.loss && record.loss->corrupt && row.keeps_failing()
                                             : row.stands_still(state_.now);
      if (++named > most_listed) continue;
      const char* checked = kind == Kind::whole ? "checked in the archive" : "checked for what it borrows";
      health.problems.push_back(fmt::format("{} cannot be {} yet, and is being retried; its last failure: {}",
                                            name_of(record), row.task.mends ? "drained again" : checked,
                                            row.trouble().message));
    }
  }
  for (const auto& [question, row] : evidence_.rows(Kind::sample) | std::views::reverse) {
    if (!row.fails() || (row.trouble().code == Errc::unavailable && !row.keeps_failing())) continue;
    const Record& record = ledger.at(question.txn);
    health.problems.push_back(
        fmt::format("the archive does not show {}: {}", name_of(record), row.trouble().message));
    health.archive_fails |= row.keeps_failing() && persisted_point(ledger, record.run) == &record;
  }
}

}  // namespace cairn::commit
