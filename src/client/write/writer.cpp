// A Writer's life: its admission, the commit or abort, and the waits for its end.
#include "client/write/writer.hpp"

#include <unistd.h>

#include <cstdio>

#include "base/interrupt.hpp"
#include "base/text.hpp"
#include "base/units.hpp"
#include "client/context/at_exit.hpp"

namespace cairn::client {
namespace {

// A shorter wait is only in the statistics.
constexpr Millis notable_wait = 5s;

}  // namespace

// A rank has one version on the disk at most. But a version that the program has not yet committed may hold
// up others, so nothing is awaited while there is one, and the new version then goes without the spool.
Writer::Turn Writer::turn_of(Context& context, const std::string& run, const Participant& me) {
  Turn turn{.spools = context.habit.in_background()};
  if (context.spool.folder.empty()) return turn;
  bool may_wait = true;
  for (auto& other : context.open_writers()) {
    may_wait &= other->committing();
    const bool same_rank = other->me_.rank == me.rank && other->run_ == run && other->me_.job == me.job;
    const bool on_disk = other->committing() ? other->intake_.spilled_bytes() > 0 : other->spools_;
    if (same_rank && on_disk && !other->sent(0ms)) turn.awaited.push_back(std::move(other));
  }
  return may_wait || turn.awaited.empty() ? turn : Turn{};
}

Writer::Writer(Context& context, commit::Report report, VersionId version, const Participant& me,
               const WriteOptions& options)
    : Writer(turn_of(context, report.run, me), context, report, version, me, options) {}

Writer::Writer(Turn turn, Context& context, commit::Report& report, VersionId version, const Participant& me,
               const WriteOptions& options)
    : context_(context),
      version_(version),
      me_(me),
      options_(options),
      run_(report.run),
      name_(fmt::format("version {} of run {}", version, quote(report.run))),
      spools_(turn.spools),
      intake_(context, spools_, stop_.get_token()),
      in_background_(spools_) {
  report.writing = {version, me.attempt, me.rank, me.ranks, options};
  report.writing->thread = mix(std::hash<std::thread::id>()(std::this_thread::get_id()) + getpid());
  if (options.base) {
    base_.emplace(context, run_, *options.base, context.patience());
    erasures_.emplace();
  }
  seat_.emplace(context.home, std::move(report), [stop = stop_] { stop.request_stop(); });
  gauge_ = seat_->gauge();
  const commit::Verdict admitted = seat_->admission(context.options.timeout);
  txn_ = admitted.txn;
  nonce_ = admitted.nonce;
  if (admitted.lagging_drain) drain_bytes_per_s_ = *admitted.lagging_drain / me.ranks;
  if (options.reuse > 0) reuse_.emplace(context.sent, SentBlocks::Rank(run_, me.rank), txn_, admitted.lender);
  // It waits only once it is admitted, or the ranks that are ahead would count it as absent.
  for (const auto& earlier : std::exchange(turn.awaited, {})) {
    const Instant began = Clock::now();
    earlier->resume_loans();
    while (!earlier->sent(100ms) && !stop_.stop_requested()) ++gauge_->progress;
    turn_wait_ += Clock::now() - began;
  }
  thread_ = start_thread([this](const std::stop_token&) { this->run(); });
}

Writer::~Writer() {
  leaving_.request_stop();
  stop_.request_stop();
}

void Writer::commit(bool in_background) {
  check_no_stream();
  if (committing_) return;
  in_background_ = in_background;
  committing_ = true;
  count_unsettled_commit(1);
  unsettled_ = true;
  // Some of what it borrows may be younger than the first loan, and so be destroyed sooner.
  if (borrows_ && in_background) suspend_loans_at_exit();
  context_.habit.note(in_background);
  if (in_background) report_waits();
  intake_.close();
}

void Writer::report_waits() {
  Clock::duration all = turn_wait_;
  Clock::duration longest = turn_wait_;
  std::string reason = "the rank's last version was still being sent";
  for (const auto& [obstacle, time] : intake_.waits()) {
    all += time;
    if (time <= longest) continue;
    longest = time;
    reason = fmt::format("its {} of memory were full, and {}", format_size(context_.options.memory_bytes),
                         !spools_ && !context_.spool.folder.empty()
                             ? "a version does not spool after blocking commits or beside an open one"
                         : obstacle.empty() ? "the spool's disk was slower than the puts"
                                            : obstacle);
  }
  if (all == 0ms) return;
  if (all >= notable_wait && context_.habit.may_warn()) {
    std::fprintf(stderr, "cairn: %s blocked rank %u for %s before its commit went to the background: %s\n",
                 name_.c_str(), me_.rank, format_roughly(std::chrono::round<Millis>(all)).c_str(),
                 reason.c_str());
  }
  const std::lock_guard lock(mutex_);
  stats_.blocked = all;
  stats_.blocked_by = std::move(reason);
}

bool Writer::sent(Millis limit) const {
  if (limit > 0ms) check_interrupt();
  std::unique_lock lock(mutex_);
  if (limit > 0ms) ended_.wait_for(lock, limit, [this] { return sent_ || outcome_; });
  return sent_ || outcome_;
}

void Writer::request_abort(std::string_view reason) {
  {
    const std::lock_guard lock(mutex_);
    if (!stop_.stop_requested())
      abort_ = {Errc::aborted, std::string(reason.substr(0, limits::reason_bytes))};
  }
  stop_.request_stop();
}

Status Writer::abort(std::string_view reason) {
  request_abort(reason);
  const Status ending = outcome();
  return replaced_ ? Status{} : ending;
}

bool Writer::ready(Millis limit) const {
  return wait_interruptibly(limit, [this](Instant end) {
    std::unique_lock lock(mutex_);
    // Even a wait whose end has passed may give up the core, and each `begin` asks every open writer.
    if (Clock::now() < end) ended_.wait_until(lock, end, [this] { return outcome_.has_value(); });
    return outcome_.has_value();
  });
}

void Writer::note_settled() const {
  if (unsettled_.exchange(false)) count_unsettled_commit(-1);
}

Status Writer::outcome() const {
  awaited_ = true;
  note_settled();
  resume_loans();
  ready(Millis::max());
  const std::lock_guard lock(mutex_);
  return *outcome_;
}

WriteStats Writer::stats() const {
  const std::lock_guard lock(mutex_);
  WriteStats stats = stats_;
  stats.bytes = put_bytes_;
  return stats;
}

bool Writer::unawaited() const {
  const std::lock_guard lock(mutex_);
  return committing_ && !awaited_ && !(outcome_ && outcome_->ok());
}

void Writer::suspend_loans() {
  if (!borrows_) return;
  loans_.suspend();
  if (awaited_) resume_loans();
}

void Writer::end_loans() {
  if (!borrows_) return;
  request_abort("its handles or its program ended while the commit was reading borrowed memory");
  loans_.suspend();
}

void Writer::finish_unawaited() {
  end_loans();
  const InterruptScope never(nullptr);
  if (!committing_ && !awaited_ && stop_.stop_requested()) ready(Millis::max());
  if (unawaited()) {
    if (const Status ending = outcome(); !ending.ok()) {
      std::fprintf(stderr, "cairn: nobody waited for the commit of %s, which failed: %s\n", name_.c_str(),
                   ending.message.c_str());
      count_unawaited_failure();
    }
  }
  // At the program's exit, no destructor may come to do this.
  const std::lock_guard lock(mutex_);
  if (outcome_ && thread_.joinable()) thread_.join();
}

}  // namespace cairn::client
