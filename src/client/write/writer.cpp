#include "client/write/writer.hpp"

#include <unistd.h>

#include <cstdio>

#include "base/interrupt.hpp"
#include "base/text.hpp"
#include "base/units.hpp"
#include "client/cells/expectation.hpp"
#include "client/context/at_exit.hpp"
#include "client/segments/open_index.hpp"
#include "client/write/tree_changes.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/box_key.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t key_message_bytes = 128 * KiB;
constexpr Millis key_resend = 1s;
// An early receipt costs a message, which is not worth it in a large job if the shards are about to be
// synced.
constexpr std::uint32_t ranks_per_ms_of_delay = 128;
constexpr Millis longest_early_delay = 50ms;
// A rank that never handed in its receipt knows the outcome, so it waits only briefly to hear it.
constexpr Millis abort_wait = 2s;
// A shorter wait is only in the statistics.
constexpr Millis notable_wait = 5s;

class RaisedFlag {
 public:
  explicit RaisedFlag(bool& flag) : flag_(flag) { flag_ = true; }
  ~RaisedFlag() { flag_ = false; }
  RaisedFlag(const RaisedFlag&) = delete;
  RaisedFlag& operator=(const RaisedFlag&) = delete;

 private:
  bool& flag_;
};

bool decided(const Standing& standing) { return standing.decided(); }

/// Goes on for as long as the home is the same, however slow it is. Returns the count of moves to the home
/// that has them all, if one has.
std::optional<std::uint64_t> send_keys(Links& links, Home::Seat& seat, const SortedKeys& keys, bool revised,
                                       const std::stop_token& stop) {
  const Standing began = seat.standing();
  const auto total = static_cast<std::uint32_t>(keys.chunks.size());
  for (std::uint32_t next = 0; next < total;) {
    if (stop.stop_requested()) return std::nullopt;
    protocol::PutKeys message{seat.party(), next, total, {}, revised};
    for (std::size_t bytes = 0; next < total && bytes < key_message_bytes; ++next) {
      const protocol::KeyChunk& chunk = message.chunks.emplace_back(keys.chunks[next]);
      bytes += chunk.first_key.size() + chunk.run.size();
    }
    auto reply = links.start(began.home, Lane::bulk_write, message, {.silence = net::tuning::patience});
    for (const Instant due = after(silence_grace); !ready_within(reply, 20ms);) {
      if (stop.stop_requested() || seat.standing().moves != began.moves) return std::nullopt;
      // The keys would wait behind the shards that it has failed to take.
      if (Clock::now() > due && !links.prompt(began.home)) seat.leave(began);
    }
    // A home may answer small reports, and yet not take the keys.
    if (reply.get().ok()) continue;
    seat.leave(began);
    return std::nullopt;
  }
  return began.moves;
}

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
  if (me.rank != 0) report.writing->options.attributes.clear();
  seat_.emplace(context.home, std::move(report), [stop = stop_] { stop.request_stop(); });
  gauge_ = seat_->gauge();
  const commit::Verdict admitted = seat_->admission(context.options.timeout);
  if (admitted.nonce == 0)
    fail(Errc::refused, "the nodes run an older release than this client; upgrade them");
  txn_ = admitted.txn;
  nonce_ = admitted.nonce;
  drain_lags_ = admitted.drain_lags;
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

void Writer::check_open() const {
  if (committing_) fail(Errc::invalid, "nothing can be put into {} after commit was called", name_);
}

void Writer::check_no_stream() const {
  if (streaming_)
    fail(Errc::invalid, "a copy function or the source of a stream cannot put into {} or commit it", name_);
}

void Writer::fail_put(std::string_view key) {
  if (stop_.stop_requested()) raise(outcome());
  // Part of the block may be on its way, so the version cannot be whole.
  abort(fmt::format("rank {} could not put {}: {}", me_.rank, quote(key), current_failure().message));
  throw;
}

void Writer::put(std::string_view key, ByteView bytes, const Layout& layout, bool borrow) {
  check_open();
  check_no_stream();
  PutQueue::check(key, layout, bytes.size());
  if (device_ || (!bytes.empty() && (borrow || reuse_))) {
    return add_cells(key, {std::string(key), layout}, SpreadCells::flat(bytes.data(), bytes.size()),
                     borrow && !device_);
  }
  try {
    await_host_turn(bytes.size());
    intake_.copy(key, bytes, layout);
  } catch (...) {
    fail_put(key);
  }
  count_put(bytes.size());
}

void Writer::put_logged(std::string_view key, ByteView bytes, std::vector<std::uint32_t> bounds) {
  check_open();
  try {
    await_host_turn(bytes.size());
    intake_.copy_logged(key, bytes, std::move(bounds));
  } catch (...) {
    fail_put(key);
  }
  count_put(bytes.size());
}

void Writer::put_box(std::string_view array, const Box& box, const Source& cells) {
  check_open();
  check_no_stream();
  commit::check_array_name(array);
  const auto spread = SpreadCells::of_box(box, cells);
  if (spread.region.empty()) return;
  add_cells(array,
            {.key = format::box_key(array, spread.region),
             .layout = format::box_layout(spread.region, memory_type(cells.data, cells.type), spread.order),
             .box = true},
            spread);
}

void Writer::put_cells(std::string_view key, const Point& count, const Source& cells, const Layout& layout) {
  check_open();
  check_no_stream();
  const auto spread = SpreadCells::of_block(count, cells);
  if (spread.region.empty()) return put(key, {}, layout, false);
  PutQueue::check(key, layout, spread.bytes());
  add_cells(key, {std::string(key), layout}, spread);
}

void Writer::add_cells(std::string_view name, Piece piece, const SpreadCells& cells, bool borrow) {
  try {
    await_host_turn(cells.bytes());
    if ((borrow || reuse_) && !cells.region.empty()) {
      add_digested(std::move(piece), cells, borrow);
    } else if (device_) {
      return void(stream(std::move(piece), cells.source(device_)));
    } else {
      intake_.copy_cells(std::move(piece), cells.map());
    }
  } catch (...) {
    fail_put(name);
  }
  count_put(cells.bytes());
}

void Writer::add_digested(Piece piece, const SpreadCells& cells, bool borrow) {
  const RaisedFlag streaming(streaming_);
  if (borrow && !borrows_.exchange(true)) suspend_loans_at_exit();
  if (borrow || (reuse_ && reuse_->has_lender())) {
    const Uint128 digest = digest_of(piece, cells);
    if (reuse_ && reuse_->refers_to(piece, digest)) {
      const std::lock_guard lock(mutex_);
      stats_.reused_bytes += cells.bytes();
      return;
    }
    if (borrow) {
      if (reuse_) reuse_->note_put(digest);
      return intake_.borrow(std::move(piece), {cells.data, cells.bytes()}, digest);
    }
  }
  // The program's memory may have changed since, so later versions go by the digest of the copy.
  KeyedDigest& copied = digest_.start(piece);
  intake_.stream(std::move(piece), [&, source = source_of(cells)](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    copied.add({static_cast<const std::byte*>(into), got});
    ++gauge_->progress;
    return got;
  });
  reuse_.value().note_put(copied.finish());
}

PutQueue::Source Writer::source_of(const SpreadCells& cells) const {
  if (device_) return cells.source(device_);
  return [map = cells.map(), done = std::uint64_t{0}](void* into, std::size_t capacity) mutable {
    const std::size_t size = std::min<std::uint64_t>(capacity, map.end() - done);
    if (size > 0) map.gather(std::exchange(done, done + size), {static_cast<std::byte*>(into), size});
    return size;
  };
}

Uint128 Writer::digest_of(const Piece& start, const SpreadCells& cells) {
  const bool in_place = !device_ && cells.map().dense();
  const PutQueue::Source source = in_place ? nullptr : source_of(cells);
  const Buffer part = in_place ? Buffer() : Buffer::allocate(limits::frame_bytes);
  KeyedDigest& digest = digest_.start(start);
  for (std::size_t done = 0, size = 0, total = cells.bytes(); done < total; done += size) {
    check_stop(stop_.get_token());
    ++gauge_->progress;
    size = in_place ? std::min<std::size_t>(limits::frame_bytes, total - done)
                    : source(part.data(), part.size());
    digest.add({in_place ? cells.data + done : part.data(), size});
  }
  return digest.finish();
}

DeviceCopy Writer::set_device(DeviceCopy copy) {
  check_no_stream();
  return std::exchange(device_, std::move(copy));
}

// Puts that compress by themselves are judged by how soon they return, and take no turn.
void Writer::await_host_turn(std::uint64_t bytes) {
  if (spools_ || asked_host_turn_ || stats().bytes + bytes < limits::frame_bytes) return;
  asked_host_turn_ = true;
  if (me_.ranks <= HostTurn::at_once(HostTurn::Work::packing)) return;
  HostTurn turn(context_.session.network, HostTurn::Work::packing, txn_, [this] {
    check_stop(stop_.get_token());
    check_interrupt();
    ++gauge_->progress;
  });
  const std::lock_guard lock(mutex_);
  if (stop_.stop_requested()) return;
  turn.end_when_idle(context_.session.network, thread_);
  host_turn_ = std::move(turn);
}

void Writer::end_host_turn() {
  const std::lock_guard lock(mutex_);
  host_turn_.reset();
}

void Writer::count_put(std::uint64_t bytes) {
  ++gauge_->progress;
  const std::lock_guard lock(mutex_);
  stats_.bytes += bytes;
}

void Writer::put_stream(std::string_view key, const PutQueue::Source& source, const Layout& layout) {
  check_open();
  check_no_stream();
  PutQueue::check(key, layout, std::nullopt);
  const auto checked = [&](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    if (got > capacity) fail(Errc::invalid, "the source of {} gave more than it was asked for", quote(key));
    return got;
  };
  try {
    PutQueue::check(key, layout, stream({std::string(key), layout}, checked));
  } catch (...) {
    fail_put(key);
  }
}

std::uint64_t Writer::stream(Piece piece, const PutQueue::Source& source) {
  const RaisedFlag streaming(streaming_);
  return intake_.stream(std::move(piece), [&](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    count_put(got);
    return got;
  });
}

BaseIndex* Writer::base() {
  check_open();
  return base_ ? &*base_ : nullptr;
}

void Writer::erase_entry(std::string index_key) {
  check_open();
  if (erasures_) erasures_->insert(std::move(index_key));
  ++gauge_->progress;
}

void Writer::advance() {
  check_open();
  if (stop_.stop_requested()) raise(outcome());
  ++gauge_->progress;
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
  return stats_;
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

void Writer::run() {
  Status trouble;
  {
    SegmentWriter segments(context_.session.links, context_.segment_memory,
                           {txn_,
                            me_.rank,
                            nonce_,
                            {context_.options.timeout, stop_.get_token()},
                            options_.when_full == WhenFull::wait ? options_.room_wait : 0ms,
                            [&](std::uint64_t wanted) { await_room(wanted, segments); },
                            gauge_,
                            [stop = stop_] { stop.request_stop(); },
                            (std::hash<std::string>()(me_.job) >> 1) + me_.rank,
                            me_.ranks,
                            me_.ranks >= commit::timing::hurried_ranks});
    try {
      write(segments);
    } catch (...) {
      trouble = stop_.stop_requested() ? segments.close() : current_failure();
    }
  }
  stop_.request_stop();
  end_host_turn();
  intake_.discard();
  Status outcome = conclude(std::move(trouble));
  seat_.reset();
  if (reuse_ && committing_) reuse_->end(outcome.ok());
  if (outcome.ok()) note_settled();
  const std::lock_guard lock(mutex_);
  outcome_ = std::move(outcome);
  ended_.notify_all();
}

void Writer::write(SegmentWriter& segments) {
  // The keys come last. A packet that is lost while connecting takes a second, which all ranks would wait
  // for.
  context_.session.links.channel(seat_->standing().home, Lane::bulk_write)->open();
  Packer packer(context_, segments);
  // The best codec needs a box's variables together, as only the packer has them.
  bool repacks = spools_ && context_.options.effort == StoreOptions::Effort::best;
  while (auto batch = intake_.take()) {
    // The puts guessed wrong: the caller waits, and the links leave time for a better codec.
    repacks |= spools_ && !in_background_ && context_.options.effort == StoreOptions::Effort::automatic &&
               context_.effort_budget.effort() == format::Effort::best;
    // A full buffer would cost the solver more than the best codec does.
    if (drain_lags_ && in_background_) repacks |= packer.spare_the_drain();
    loans_.pass_on(batch->pieces, [&](std::span<Piece> pieces) {
      if (repacks) {
        std::vector<Piece> raw;
        for (Piece& piece : pieces) {
          raw.push_back(unpacked(std::move(piece)));
          if (raw.size() == context_.crew.size()) packer.add(std::exchange(raw, {}));
        }
        if (!raw.empty()) packer.add(raw);
      } else {
        packer.add(pieces, in_background_);
      }
      ++gauge_->progress;
    });
  }
  KeyList& list = packer.finish();
  if (options_.base) {
    BaseIndex base(context_, run_, *options_.base, {context_.options.timeout, stop_.get_token()});
    note_tree_changes(base, list, *erasures_, me_.rank);
  }
  const auto sorted = [&] {
    SortedKeys own = list.sort(me_.rank, seat_->party(), erasures_);
    return reuse_ ? reuse_->completed(std::move(own)) : std::move(own);
  };
  list.move_segments(segments.moved());
  SortedKeys keys = sorted();
  // The index's pages are compressed but have much parity, which comes to about the keys' own size.
  await_room(segments.totals().footprint + keys.bytes, segments);

  const Instant sealed = Clock::now();
  commit::Receipt receipt;
  keys.note_in(receipt);
  const bool early =
      !segments.settles_within(std::min(Millis(me_.ranks / ranks_per_ms_of_delay), longest_early_delay));
  std::optional<std::uint64_t> sent_at;
  if (early) {
    receipt.holdings = segments.take_holdings();
    sent_at = hand_in_early(keys, receipt);
  }
  (early ? receipt.last_holdings : receipt.holdings) = segments.finish();
  commit::HoldingSet told;
  told.add(receipt.holdings);
  std::erase_if(receipt.last_holdings, std::bind_front(&commit::HoldingSet::covers, &told));
  const Instant settled = std::max(sealed, segments.last_settled());
  context_.effort_budget.waited(settled - sealed);
  if (list.move_segments(segments.moved())) {
    keys = sorted();
    keys.note_in(receipt);
    receipt.revised = early;
    sent_at.reset();
  }
  receipt.totals = segments.totals();
  receipt.totals.blocks = list.blocks() + (reuse_ ? reuse_->blocks() : 0);
  {
    const std::lock_guard lock(mutex_);
    receipt.totals.bytes = stats_.bytes;
    stats_.room_wait += segments.room_wait();
    stats_.stored_bytes = receipt.totals.stored_bytes;
    stats_.finished = std::chrono::system_clock::now() - (Clock::now() - settled);
    stats_.spooled_bytes = intake_.spilled_bytes();
    sent_ = true;
    ended_.notify_all();
  }
  hand_in(keys, receipt, sent_at);
}

void Writer::await_room(std::uint64_t wanted, const SegmentWriter& segments) {
  end_host_turn();
  const std::uint64_t stored = segments.totals().stored_bytes;
  const std::uint64_t packed = segments.raw_bytes();
  const std::uint64_t known = options_.base || reuse_ ? 0 : std::max(announced_.load(), stats().bytes);
  const auto granted = [wanted](const Standing& standing) { return standing.verdict->allowed >= wanted; };
  bool must_wait = false;
  const auto spend = [&](commit::Writing& writing, const Standing& standing) {
    writing.wanted = wanted;
    writing.stored = stored;
    if (packed > 0) writing.foreseen = static_cast<std::uint64_t>(Uint128{wanted} * known / packed);
    must_wait = !granted(standing);
    if (!must_wait) writing.spent = wanted;
    // Reporting when half the slack is used keeps the next segment from having to ask.
    const bool report = must_wait || wanted - reported_ > standing.verdict->allowed - wanted;
    if (report) reported_ = wanted;
    return report;
  };
  for (;;) {
    seat_->update(spend);
    if (!must_wait) break;
    const Instant began = Clock::now();
    seat_->wait(granted, {context_.options.timeout, stop_.get_token()});
    const std::lock_guard lock(mutex_);
    stats_.room_wait += Clock::now() - began;
  }
  check_stop(stop_.get_token());
}

std::optional<std::uint64_t> Writer::hand_in_early(const SortedKeys& keys, const commit::Receipt& receipt) {
  seat_->update([&](commit::Writing& writing, const Standing&) {
    writing.receipt.emplace(receipt).early = true;
    return true;
  });
  if (!receipt.keys.empty()) return std::nullopt;
  return send_keys(context_.session.links, *seat_, keys, false, stop_.get_token());
}

void Writer::hand_in(const SortedKeys& keys, const commit::Receipt& receipt,
                     std::optional<std::uint64_t> sent_at) {
  handed_in_ = true;
  if (reuse_) reuse_->note_handed_in(keys);
  seat_->update([&](commit::Writing& writing, const Standing&) {
    writing.receipt = receipt;
    return true;
  });
  const Patience patience{context_.options.timeout, stop_.get_token()};
  const Instant began = Clock::now();
  bool first = true;
  for (Standing standing = seat_->standing(); !standing.decided();) {
    const std::uint64_t moves = standing.moves;
    // What the home has last said may be of the keys before, or from before it had these.
    const bool there = std::exchange(first, false) ? sent_at == moves : standing.home_has_keys;
    if (receipt.keys.empty() && !there)
      send_keys(context_.session.links, *seat_, keys, receipt.revised, patience.stop);
    standing = seat_->wait([&](const Standing& now) { return now.decided() || now.moves != moves; }, patience,
                           key_resend, began);
  }
}

Status Writer::conclude(Status trouble) {
  const bool lost_contact = handed_in_ && trouble.code == Errc::unavailable;
  Standing standing = seat_->standing();
  std::optional<Status> abort = trouble;
  if (trouble.ok()) {
    const std::lock_guard lock(mutex_);
    abort = abort_;
  }
  if (!standing.decided() && abort && !lost_contact) {
    seat_->update([&](commit::Writing& writing, const Standing&) {
      writing.abort = abort;
      return true;
    });
    const Patience patience{context_.options.timeout, leaving_.get_token()};
    auto heard =
        attempt([&] { return seat_->wait(decided, patience, handed_in_ ? patience.timeout : abort_wait); });
    if (heard.ok()) standing = heard.value();
  }

  if (standing.decided() && standing.verdict->ending.ok()) return check_authorship(standing);
  if (standing.decided() && (handed_in_ || trouble.code != Errc::unavailable))
    return standing.verdict->ending;
  if (handed_in_) {
    return failure(Errc::outcome_unknown, "the outcome of {} is unknown ({}); ask for it later, as job {}",
                   name_, trouble.ok() ? "the store did not answer" : trouble.message, quote(me_.job));
  }
  const Status why = abort.value_or(Status{Errc::aborted, "its Store was destroyed"});
  return failure(why.code, "{} was not saved: {}", name_, why.message);
}

Status Writer::check_authorship(const Standing& standing) {
  // Within one term a second process for a rank aborts the version. A later coordinator may have known
  // only the other process.
  if (handed_in_ && standing.admitted_in == standing.verdict->term) return {};
  auto author = attempt([&] {
    SegmentReader reader(context_.session, {context_.options.timeout, leaving_.get_token()});
    return open_index(reader, standing.verdict->root, nullptr).find(format::writer_key(me_.rank));
  });
  if (!author.ok()) {
    return failure(Errc::outcome_unknown,
                   "{} committed, but whether with this process's blocks is unknown: {}", name_,
                   author.failure().message);
  }
  if (author.value() == serial::encode(seat_->party())) return {};
  replaced_ = true;
  return failure(Errc::refused,
                 "{} committed with another process as rank {}, so this one's blocks are not in it", name_,
                 me_.rank);
}

}  // namespace cairn::client
