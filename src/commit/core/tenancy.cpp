#include "commit/core/tenancy.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

using archive::counter_period;
using archive::holder_lease;
using Kind = ArchiveErrand::Kind;

static_assert(counter_period + Tenancy::outage_after < holder_lease, "an outage holds up no commit");

// One node's silence is not the archive's, so two more are asked well before it counts as an outage.
constexpr Millis ask_another_after = 500ms;
constexpr std::size_t nodes_asked_at_once = 3;
// After so many, on as many nodes, the archive cannot be written or is not this cluster's.
constexpr unsigned most_failed_refusals = 3;
// Three times what a recovery takes from its claim to its verdict.
constexpr Millis longest_contest = 60s;
// A term may end between its count and its raise, and so may the next.
constexpr std::uint64_t most_counts_under_way = 2;

}  // namespace

Tenancy::Tenancy(std::optional<archive::Counter> own, Ledger& ledger)
    : own_(std::move(own)), ledger_(ledger), quiet_(!ledger.cluster().halted.empty()) {
  if (!own_) standing_ = Standing::level;
}

bool Tenancy::runs(Kind kind) const {
  return std::ranges::count(running_ | std::views::values, kind, &Running::kind) > 0;
}

void Tenancy::order(ArchiveErrand errand, bool elsewhere) {
  running_.emplace(++last_ticket_, Running{errand.kind, now_, errand.claims});
  orders_.push_back({last_ticket_, elsewhere, std::move(errand)});
}

void Tenancy::save(const Tally& tally) {
  if (ledger_.cluster().tally == tally) return;
  ClusterRecord cluster = ledger_.cluster();
  cluster.tally = tally;
  ledger_.save(cluster);
}

bool Tenancy::advance(Moment now, bool doubted, ReplyGate& outbox) {
  if (!own_) return true;
  now_ = now;
  const bool halted = !ledger_.cluster().halted.empty();
  quiet_ &= halted;
  if (!quiet_ && !superseded_) {
    look_if_due();
    strict() ? unanswered_.clear() : ride_out_outage(doubted || halted);
    if (!doubted && !halted && standing_ != Standing::behind) raise_if_due(outbox);
  }
  outbox.add(ledger_.take_changes());
  const bool holds = !superseded_ && now_.lived < std::max(lease_end_, outage_end_);
  quiet_ |= halted && holds && !outbox.writing();
  return holds || quiet_;
}

void Tenancy::look_if_due() {
  const bool hurries = silent_looks_ > 0 && silent_looks_ < nodes_asked_at_once;
  const Millis period =
      hurries ? std::clamp(2 * round_trip_, ask_another_after, counter_period) : counter_period;
  if (last_look_ && now_.lived < last_look_->lived + period) return;
  last_look_ = now_;
  unanswered_.push_back(now_);
  order({Kind::look, ledger_.cluster().tally.void_claims, *own_},
        std::exchange(move_on_, false) || silent_looks_ > 0);
  ++silent_looks_;
}

// A successor begins its wait again after an outage, and so outlasts such a lease.
void Tenancy::ride_out_outage(bool doubted) {
  bool unraised = (now_.awake > raised_ + holder_lease && now_.lived < lease_end_) ||
                  (!standing_ && now_.lived < outage_end_);
  // The archive has shown a claim, so it is only slow.
  if (runs(Kind::refuse_claims) && !ignores_claims()) unanswered_.clear();
  for (; !unanswered_.empty() && now_.awake >= unanswered_.front().awake + outage_after;
       unanswered_.pop_front()) {
    outage_end_ = unanswered_.front().lived + holder_lease;
    unraised = true;
  }
  if (doubted) raised_ = now_.awake;
  if (Tally tally = ledger_.cluster().tally; unraised && !doubted && !std::exchange(tally.ran_on, true))
    save(tally);
}

void Tenancy::raise_if_due(ReplyGate& outbox) {
  if (raise_due_ && !awaited_flush_ && !runs(Kind::raise)) {
    raise_due_ = false;
    Tally tally = ledger_.cluster().tally;
    // One more, and a power cut would leave what an older copy of the archive does. So that catches up first.
    const bool may_count = tally.count != archive_count_.value_or(0) + most_counts_under_way;
    if (may_count && counted_flush_ != outbox.last_write()) {
      ++tally.count;
      save(tally);
      outbox.add(ledger_.take_changes());
      counted_flush_ = outbox.last_write();
    } else if (piles_up_ && archive_count_ == tally.count && !tally.ran_on) {
      raised_ = now_.awake;
      raised_until_ = lease_end_;
      return;
    }
    awaited_flush_ = outbox.last_write();
  }
  if (!awaited_flush_ || outbox.done() < *awaited_flush_) return;
  awaited_flush_.reset();
  archive::Counter counter = *own_;
  counter.count = ledger_.cluster().tally.count;
  counter.beat = ++beats_;
  for (const TxnId txn : ledger_.unpersisted() | std::views::values | std::views::reverse |
                             std::views::take(archive::Counter::most_unpersisted))
    counter.unpersisted.emplace_back(ledger_.at(txn).run, ledger_.at(txn).version);
  order({.kind = Kind::raise, .counter = std::move(counter)}, false);
}

void Tenancy::hear(std::uint64_t ticket, Result<ErrandResult> result) {
  const Running errand = running_.extract(ticket).mapped();
  Tally tally = ledger_.cluster().tally;
  if (!result.ok()) {
    trouble_ = result.failure().message;
    move_on_ |= errand.kind != Kind::look;
    // A stranger's archive has no successor of this cluster.
    if (errand.kind == Kind::refuse_claims && result.code() == Errc::not_found) contest_end_ = 0ms;
    if (errand.kind == Kind::refuse_claims && ++failed_refusals_ < most_failed_refusals) last_look_.reset();
  } else if (errand.kind == Kind::look) {
    saw(errand, result.value());
  } else if (errand.kind == Kind::raise) {
    piles_up_ = result.value().piles_up;
    raised_ = now_.awake;
    raised_until_ = errand.begun.lived + holder_lease;
    tally.ran_on = false;
    save(tally);
  } else if (result.value().superseded) {
    superseded_ = true;
    ClusterRecord cluster = ledger_.cluster();
    cluster.halted = superseded_message;
    ledger_.save(cluster);
  } else {
    failed_refusals_ = 0;
    last_look_.reset();
    tally.void_claims = errand.claims;
    save(tally);
  }
}

void Tenancy::saw(const Running& look, const ErrandResult& result) {
  Tally tally = ledger_.cluster().tally;
  const archive::Claims& claims = result.claims;
  if (claims.open && !runs(Kind::refuse_claims) && !quiet_)
    order({Kind::refuse_claims, claims.highest, *own_}, false);
  if (claims.open && std::exchange(open_claim_, claims.highest) != claims.highest)
    contest_end_ = now_.awake + longest_contest;
  if (claims.open && ignores_claims()) return;
  std::erase_if(unanswered_, [&](const Moment& begun) { return begun.lived <= look.begun.lived; });
  // Those that began after it may only be slower.
  silent_looks_ = unanswered_.size();
  round_trip_ = now_.awake - look.begun.awake;
  if (claims.open) return void(outage_end_ = 0ms);

  failed_refusals_ = 0;
  open_claim_ = 0;
  const bool twin_lives = twin_ && result.twin && twin_ != result.twin;
  if (result.twin && !outwaited(*result.twin) && !twin_lives && standing_ != Standing::behind &&
      result.count <= tally.count)
    return;
  lease_end_ = std::max(lease_end_, look.begun.lived + holder_lease);
  raise_due_ = true;
  archive_count_ = result.count;
  if (result.count > tally.count || twin_lives) {
    standing_ = Standing::behind;
  } else if (!standing_) {
    // An older copy of the archive proves nothing either.
    const bool proves = !tally.ran_on && tally.count <= result.count.value_or(0) + most_counts_under_way;
    standing_ = proves ? Standing::level : Standing::ran_on;
  }
  // A purge has freed the numbers.
  if (claims.highest == 0 && look.claims == std::exchange(tally.void_claims, 0)) save(tally);
}

bool Tenancy::ignores_claims() const {
  return failed_refusals_ >= most_failed_refusals && now_.awake >= contest_end_;
}

bool Tenancy::outwaited(const archive::Counter& twin) {
  if (!std::exchange(twin_, twin)) twin_seen_ = now_.awake;
  if (now_.awake >= twin_seen_ + archive::takeover_wait) return true;
  trouble_ = "its folders were last served by other hosts, which may still be running";
  return false;
}

void Tenancy::accept_old_disks() {
  Tally tally = ledger_.cluster().tally;
  tally.count = std::max(tally.count, archive_count_.value_or(0));
  save(tally);
  if (standing_) standing_ = Standing::level;
}

std::string Tenancy::problem() const {
  return fmt::format("{} acknowledges nothing until it has renewed its hold on the archive{}{}",
                     strict() ? "a job's buffer" : "the cluster", trouble_.empty() ? "" : ": ", trouble_);
}

}  // namespace cairn::commit
