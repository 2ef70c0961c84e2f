#include "node/staging/stager.hpp"

#include "archive/log.hpp"
#include "base/gauge.hpp"
#include "format/frame.hpp"
#include "format/pack_numbers.hpp"
#include "node/common/budget_wait.hpp"
#include "node/common/staged_copies.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using archive::usual_patience;

constexpr Millis shortest_patience = 1s;
constexpr Millis utmost_patience = 10min;
constexpr Millis doubt_after = 2s;
// With a longer queue, the readers' own requests fill the window.
constexpr std::size_t most_queued = 4096;

format::FrameRef whole(const format::SegmentRef& segment) { return {segment, 0, segment.length}; }

void check(const format::FrameRef& range) {
  if (!range.valid()) fail(Errc::invalid, "the range lies outside any possible segment");
}

ByteSpan payload_of(const Buffer& record) { return record.span().subspan(format::shard_header_bytes); }

Buffer record_with(const Buffer& bytes) {
  Buffer record = Buffer::allocate(format::shard_header_bytes + bytes.size());
  std::copy_n(bytes.data(), bytes.size(), payload_of(record).begin());
  return record;
}

void write_header(const format::SegmentRef& segment, const Buffer& record) {
  format::write_shard_header({segment.id, format::staged_copy}, payload_of(record), record.span());
}

}  // namespace

template <class Order, class Work>
void Stager::take_order(const Order& order, const net::Call<Order>& call, Pool& pool, Work work) {
  const Millis patience = std::max(order.patience, shortest_patience);
  pool.run(
      [this, work, segment = order.segment, patience, due = after(patience),
       reply = impatience_.bound<typename Order::Reply>(patience, call.reply)] {
        reply(attempt([&] {
          check_due(due);
          return work(segment, patience);
        }));
      },
      call.client);
}

Stager::Stager(Resources& node, ShardService& shards, ArchiveWatch& watch, net::Router& router,
               std::function<void()> lacks_room)
    : node_(node),
      shards_(shards),
      watch_(watch),
      lacks_room_(std::move(lacks_room)),
      longest_patience_(usual_patience),
      parts_(node, shards, std::bind_front(&Stager::admit, this), router) {
  router.on_call<ReadArchived>([this](const ReadArchived& request, const net::Call<ReadArchived>& call) {
    check(request.range);
    const bool hot =
        request.may_redirect && hot_.note(format::hash_of(request.range.segment.id) + request.range.offset);
    hot ? call.reply(Buffer()) : admit(request, call.client, call.reply);
  });
  router.on_call<StageSegment>([this](const StageSegment& order, const net::Call<StageSegment>& call) {
    check(whole(order.segment));
    if (order.read_ahead) {
      read_ahead(order, call.client);
      return call.reply(false);
    }
    take_order(order, call, stage_orders_, std::bind_front(&Stager::stage, this));
  });
  router.on_call<VerifyArchived>([this](const VerifyArchived& order, const net::Call<VerifyArchived>& call) {
    take_order(order, call, verify_orders_, std::bind_front(&Stager::verify, this));
  });
  router.on_call<VerifyLog>([this](const VerifyLog& order, const net::Call<VerifyLog>& call) {
    take_order(order, call, verify_orders_, [this](const format::SegmentRef&, Millis patience) {
      watch_.demand_usable();
      const commit::LogHealth log =
          node_.session.ask(commit::query::Health{.only_log = true}, {patience, node_.stop()}).health.log;
      if (const auto gap = archive::find_gap(*node_.archive, log.start, log.end, fetch_patience(patience)))
        fail(Errc::corrupt, "the archive's log has a gap at entry {}, which the cluster will mend", *gap);
      archive::scan_log(
          *node_.archive, 0, fetch_patience(patience), [](const archive::LogEntry&) {}, [](std::uint64_t) {});
    });
  });
}

void Stager::stop() {
  small_fetches_.stop();
  bulk_fetches_.stop();
  stage_orders_.stop();
  verify_orders_.stop();
  patchwork_.stop();
  parts_.stop();
}

void Stager::admit(const ReadArchived& request, Owner client, Callback<Buffer> done) {
  const format::ShardId copy{request.range.segment.id, format::staged_copy};
  // A read from the disk has a share of its own, and a small one must not queue behind a restart.
  if (request.priority == Priority::small_read || node_.store.holds(copy)) return read(request, client, done);
  const Millis patience = std::max(request.patience, shortest_patience);
  const auto granted = [=, this, due = after(patience),
                        done = impatience_.bound(patience, std::move(done))](const Budget::Share& share) {
    if (const auto timely = attempt([&] { check_stop(node_.stop()), check_due(due); }); !timely.ok())
      return done(timely.failure());
    read(request, client, [share, done](Result<Buffer> bytes) {
      bytes.ok() ? done(bytes.value().holding(share)) : done(bytes.failure());
    });
  };
  replies_.acquire(request.range.length, granted, client);
}

void Stager::read(const ReadArchived& request, Owner client, const Callback<Buffer>& done) {
  const format::FrameRef& range = request.range;
  const format::ShardId copy{range.segment.id, format::staged_copy};
  if (!node_.store.holds(copy)) return read_archive(request, client, done);
  const Priority priority = request.priority;
  shards_.read(
      copy, range.offset, range.length, false, priority,
      [=, this](Result<Buffer> bytes) {
        if (request.unframed) return done(std::move(bytes));
        const auto good = attempt([&] { format::check_frames(bytes.value(), copy.segment, range.offset); });
        if (good.ok()) return done(std::move(bytes));
        // Checking the whole copy makes the store forget it if it is damaged.
        shards_.read(copy, 0, 1, true, priority,
                     [=, this](const Result<Buffer>&) { read_archive(request, client, done); });
      },
      client);
}

void Stager::read_archive(const ReadArchived& request, Owner client, Callback<Buffer> done) {
  const format::FrameRef& range = request.range;
  const format::FrameRef all = whole(range.segment);
  const bool wholly = cache_.knows(all) || (request.bulk && has_room(range.segment));
  const format::FrameRef fetched = wholly ? all : range;
  if (request.unframed && !wholly)
    return request.bulk ? done(Buffer()) : read_unframed(request, client, done);
  const Millis patience = std::max(request.patience, shortest_patience);
  if (patience < longest_patience_.load()) done = impatience_.bound(patience, std::move(done));
  const bool small = request.priority == Priority::small_read && fetched == range;
  if (client == Owner::none || !node_.readers_share.limits(range.segment.id.pack.txn))
    node_.readers_share.make_way();
  const auto pass_on = [=, this](const FetchCache::Publish& publish, const Buffer& record) {
    // The readers have their bytes whether or not the copy can be kept.
    publish(record.slice(format::shard_header_bytes, fetched.length));
    if (fetched != all || !has_room(all.segment)) return;
    write_header(all.segment, record);
    (void)keep(record);
  };
  const std::vector<format::FrameRef> known = cache_.overlapping(fetched);
  const auto load = [=, this, due = after(patience)](const FetchCache::Publish& publish,
                                                     const TransferWindow::Progress& progress) {
    Budget::Share memory;
    const auto reserve = [&] {
      if (!small && !memory) memory = await_share(fetch_memory_, fetched.length);
    };
    await_readers_share(small, fetched.length);
    pass_on(publish, fetch_rest(fetched, known, due, patience, progress, reserve));
  };
  const bool is_new =
      cache_.get(fetched, [range, start = fetched.offset, done = std::move(done)](Result<Buffer> bytes) {
        bytes.ok() ? done(bytes.value().slice(range.offset - start, range.length)) : done(bytes.failure());
      });
  if (!is_new) return;
  const auto start = [this, fetched, load](const TransferWindow::Progress& progress) {
    cache_.load(fetched, [&](const FetchCache::Publish& publish) { load(publish, progress); });
  };
  if (!small && fetched == all && format::is_long(all.segment.id.pack) && known.empty()) {
    const auto deliver = [this, all, pass_on](const Buffer& record) {
      cache_.load(all, [&](const FetchCache::Publish& publish) { pass_on(publish, record); });
    };
    return spans_.add({all.segment, client, patience, start, deliver});
  }
  small ? small_fetches_.run([start] { start({}); }, client)
        : bulk_fetches_.run(fetched.length, client, start);
}

void Stager::read_unframed(const ReadArchived& request, Owner client, const Callback<Buffer>& done) {
  const std::uint32_t length = request.range.length;
  const Millis patience = std::max(request.patience, shortest_patience);
  const auto load = [=, this, due = after(patience),
                     reply = impatience_.bound(patience, done)](const TransferWindow::Progress& progress) {
    reply(attempt([&] {
      check_due(due);
      Buffer record;
      download(
          {request.range}, fetch_patience(patience, progress), [] {},
          [&](const Buffer& came) { record = came; }, false);
      return record.slice(format::shard_header_bytes, length);
    }));
  };
  request.priority == Priority::small_read ? small_fetches_.run([load] { load({}); }, client)
                                           : bulk_fetches_.run(length, client, load);
}

// What is fetched ahead and then finds no room would be fetched twice.
void Stager::read_ahead(const StageSegment& order, Owner client) {
  const std::uint64_t backlog = bulk_fetches_.backlog() + spans_.backlog();
  if (bulk_fetches_.queued() >= most_queued || !has_room(order.segment, backlog) ||
      cache_.knows(whole(order.segment)) || node_.store.holds({order.segment.id, format::staged_copy}))
    return;
  read_archive({whole(order.segment), true, order.patience}, client, [](const Result<Buffer>&) {});
}

bool Stager::stage(const format::SegmentRef& segment, Millis patience) {
  const format::ShardId copy{segment.id, format::staged_copy};
  if (node_.store.holds(copy)) return false;
  if (!can_make_room(segment))
    fail(Errc::buffer_full, "node {} has no room beside its unpersisted data", node_.self);
  const auto fetched = std::make_shared<std::promise<Result<Buffer>>>();
  auto future = fetched->get_future();
  read_archive({whole(segment), true, patience}, Owner::none,
               [fetched](Result<Buffer> bytes) { fetched->set_value(std::move(bytes)); });
  while (future.wait_for(100ms) != std::future_status::ready) check_stop(node_.stop());
  const Buffer bytes = future.get().value();
  cache_.await_load(whole(segment), node_.stop());
  check_stop(node_.stop());
  if (node_.store.holds(copy)) return true;
  const Buffer record = record_with(bytes);
  write_header(segment, record);
  Result<Done> kept = keep(record);
  if (kept.code() == Errc::io)
    fail(Errc::unavailable, "node {} cannot keep a copy: {}", node_.self, kept.failure().message);
  kept.value();
  return true;
}

void Stager::verify(const format::SegmentRef& segment, Millis patience) {
  auto record = attempt([&] { return download(whole(segment), fetch_patience(patience)); });
  if (record.ok()) return format::check_decoding(payload_of(record.value()));
  // The asker would wait out a failure that is this pack's own. A silence may be only a slow first byte.
  archive::Patience brief{doubt_after, watch_.until_fault()};
  if (record.code() == Errc::unavailable && gives_bytes(*node_.archive, brief)) {
    unsigned failures = 0;
    brief.on_failed_try = [&] { ++failures; };
    const bool fails = !attempt([&] { return client::download(*node_.archive, whole(segment), brief); }).ok();
    if (fails && failures > 1 && !brief.stop.stop_requested()) fail(Errc::io, "{}", record.failure().message);
  }
  raise(record.failure());
}

// The share is set only while the drain moves, so the archive answers.
void Stager::await_readers_share(bool small, std::uint64_t bytes) {
  const ReadersShare::Place place = node_.readers_share.join(small, bytes);
  while (!unanswered_ && !node_.readers_share.may_start(place) && sleep_for(20ms, node_.stop()))
    impatience_.heard();
}

archive::Patience Stager::fetch_patience(Millis patience, const TransferWindow::Progress& progress) {
  return {std::min(patience, longest_patience_.load()), watch_.until_fault(),
          [this, progress](std::uint64_t bytes) {
            if (bytes <= archive::longest_error_bytes) return;
            impatience_.heard();
            if (progress) progress(bytes);
          }};
}

Buffer Stager::download(const format::FrameRef& range, const archive::Patience& patience,
                        const std::function<void()>& before_memory) {
  Buffer record;
  download({range}, patience, before_memory, [&](const Buffer& came) { record = came; });
  return record;
}

std::size_t Stager::fetch_run(const std::vector<SpanQueue::Fetch>& run,
                              const TransferWindow::Progress& progress) {
  if (unanswered_) return 0;
  std::vector<format::FrameRef> ranges;
  ranges.reserve(run.size());
  std::uint64_t bytes = 0;
  for (const SpanQueue::Fetch& one : run) bytes += ranges.emplace_back(whole(one.segment)).length;
  await_readers_share(false, bytes);
  std::size_t next = 0;
  Budget::Share memory;
  const auto reserve = [&] { memory = await_share(fetch_memory_, run[next].segment.length); };
  const auto deliver = [&](const Buffer& record) {
    run[next++].deliver(record);
    memory.reset();
  };
  (void)attempt([&] { download(ranges, fetch_patience(run.front().patience, progress), reserve, deliver); });
  return next;
}

void Stager::download(const std::vector<format::FrameRef>& ranges, const archive::Patience& patience,
                      const std::function<void()>& before_memory,
                      const std::function<void(const Buffer&)>& arrived, bool framed) {
  std::ranges::for_each(ranges, check);
  Buffer record;
  std::optional<Gauge::Busy> busy(Way::archive_read);
  std::uint64_t counted = 0;
  const auto count = [&](std::uint64_t bytes) {
    if (bytes > counted) Gauge::of(Way::archive_read).moved(bytes - std::exchange(counted, bytes));
  };
  archive::Patience gauged = patience;
  gauged.on_progress = [&](std::uint64_t bytes) { count(bytes), patience.on_progress(bytes); };
  const auto memory = [&](const format::FrameRef& range) {
    if (record.empty()) {
      busy.reset();
      before_memory();
      busy.emplace(Way::archive_read);
      record = Buffer::allocate(format::shard_header_bytes + range.length);
    }
    return payload_of(record);
  };
  watch_.demand_usable();
  auto running = std::make_shared<Done>();
  node_.session.network.schedule(doubt_after, [this, weak = std::weak_ptr(running)] {
    if (!weak.expired()) watch_.doubt();
  });
  std::size_t done = 0;
  const auto checked = [&, bytes = std::uint64_t{0}](const format::FrameRef& range) mutable {
    count(bytes += range.length);
    ++done;
    running.reset();
    busy.reset();
    arrived(std::exchange(record, {}));
  };
  const Instant began = Clock::now();
  const auto got =
      attempt([&] { client::download(*node_.archive, ranges, memory, checked, gauged, framed); });
  busy.reset();
  unanswered_ = got.code() == Errc::unavailable;
  if (got.code() != Errc::unavailable) impatience_.heard();
  if (got.ok() && Clock::now() - began < usual_patience / 2) longest_patience_ = usual_patience;
  if (got.ok()) return;
  if (got.code() == Errc::unavailable) {
    watch_.doubt();
    // Only a late first byte earns more time. A transfer that stops midway may wait two minutes for TCP to
    // resend.
    if (counted <= archive::longest_error_bytes && Clock::now() - began >= patience.without_progress &&
        patience.without_progress >= usual_patience)
      longest_patience_ = std::min(2 * patience.without_progress, utmost_patience);
  } else {
    // The reader would take a refusal or an absence as the archive's word.
    watch_.look();
  }
  watch_.demand_usable();
  if (done < ranges.size()) watch_.report(ranges[done].segment, got.failure());
  raise(got.failure());
}

Buffer Stager::fetch(const format::FrameRef& range, Instant due, const archive::Patience& patience,
                     const std::function<void()>& before_memory) {
  const bool borrows_first = unanswered_;
  if (auto copy = borrows_first ? borrow(range) : std::nullopt) return std::move(*copy);
  auto downloaded = attempt([&] {
    check_due(due);
    return download(range, patience, before_memory);
  });
  if (auto copy = downloaded.ok() || borrows_first ? std::nullopt : borrow(range)) return std::move(*copy);
  return std::move(downloaded.value());
}

Buffer Stager::fetch_rest(const format::FrameRef& range, std::span<const format::FrameRef> known, Instant due,
                          Millis patience, const TransferWindow::Progress& progress,
                          const std::function<void()>& before_memory) {
  const auto here = [&](const format::FrameRef& gap) {
    return fetch(gap, due, fetch_patience(patience, progress), before_memory)
        .slice(format::shard_header_bytes, gap.length);
  };
  const auto beside = [=, this](const format::FrameRef& gap) {
    return fetch(gap, due, fetch_patience(patience), [] {}).slice(format::shard_header_bytes, gap.length);
  };
  const std::vector<Buffer> patches = patchwork_.complete(range, known, here, beside);
  if (patches.empty()) return fetch(range, due, fetch_patience(patience, progress), before_memory);
  const Buffer record = Buffer::allocate(format::shard_header_bytes + range.length);
  for (auto next = payload_of(record).begin(); const Buffer& patch : patches)
    next = std::copy_n(patch.data(), patch.size(), next);
  return record;
}

std::optional<Buffer> Stager::borrow(const format::FrameRef& range) {
  for (const NodeId holder : holders_of_copy(node_, range.segment.id)) {
    auto bytes = attempt([&] { return read_copy(node_, holder, range, false); });
    if (bytes.ok()) return record_with(bytes.value());
  }
  return std::nullopt;
}

// A queue for a slow archive is worth waiting in. For a silent one, the patiences would add up.
void Stager::check_due(Instant due) const {
  if (unanswered_ && Clock::now() >= due)
    fail(Errc::unavailable, "the archive does not answer node {}", node_.self);
}

bool Stager::has_room(const format::SegmentRef& segment, std::uint64_t coming_bytes) const {
  // A restart point's copies may take the room ahead, but would be read back while the next version waits.
  const TxnId txn = segment.id.pack.txn;
  const bool fits = keeping_bytes_ + coming_bytes + format::disk_bytes(segment.length) <=
                    node_.store.room_for_readers(node_.readers_share.limits(txn) ? TxnId::none : txn);
  if (!fits) lacks_room_();
  return fits;
}

bool Stager::can_make_room(const format::SegmentRef& segment) const {
  const store::Usage usage = node_.store.usage();
  const auto own = std::ranges::find(usage.txns, segment.id.pack.txn, &store::TxnUsage::txn);
  const std::uint64_t taken = usage.pinned_bytes + (own == usage.txns.end() ? 0 : own->staged_bytes);
  return taken + format::disk_bytes(segment.length) <= usage.capacity_bytes;
}

Result<Done> Stager::keep(const Buffer& record) {
  const auto stored = std::make_shared<std::promise<Result<Done>>>();
  keeping_bytes_ += record.size();
  node_.store.put(record, Priority::checkpoint,
                  [stored](Result<Done> result) { stored->set_value(std::move(result)); });
  Result<Done> kept = stored->get_future().get();
  keeping_bytes_ -= record.size();
  return kept;
}

}  // namespace cairn::node
