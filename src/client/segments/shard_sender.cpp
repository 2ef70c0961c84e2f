#include "client/segments/shard_sender.hpp"

#include "client/segments/placement.hpp"
#include "format/segment_builder.hpp"

namespace cairn::client {
namespace {

constexpr Millis tick_period = 50ms;
// A full node is probably about to learn that it may evict.
constexpr Millis full_grace = 1s;
constexpr Millis slow_grace = 1s;
constexpr Millis hurried_grace = 400ms;
constexpr Millis slow_penalty = 5s;
// For nodes that fail this writer but not the coordinator. On a crowded host, connecting takes seconds.
constexpr Millis unreachable_grace = 3s;
constexpr std::uint32_t most_failures = 3;
// Dead nodes' slots pass on within this time. A segment that lacks only their two shards just sends those.
constexpr Millis stand_in_grace = 2s;

Status changed_memory() { return {Errc::invalid, "something has overwritten the library's memory"}; }

}  // namespace

format::ShardRecord shard_record(const format::SegmentRef& segment, std::uint32_t number,
                                 const Buffer& bytes) {
  const Buffer header = Buffer::allocate(format::shard_header_bytes);
  format::write_shard_header(segment.shard(number), bytes, header.span(), segment);
  return {header, bytes};
}

ShardSender::ShardSender(Links& links, Limits limits, std::shared_ptr<Gauge> gauge,
                         std::function<void()> failed)
    : links_(links), limits_(limits), gauge_(std::move(gauge)), failed_(std::move(failed)) {}

void ShardSender::send(const format::SegmentRef& segment, std::vector<format::ShardRecord> records,
                       MemoryPool::Piece memory) {
  const std::lock_guard lock(mutex_);
  if (!failure_.ok()) raise(failure_);
  launch({.segment = segment, .memory = std::move(memory)}, std::move(records));
  if (!std::exchange(ticking_, true)) {
    links_.network().schedule(tick_period, [self = shared_from_this()] { self->tick(); });
  }
}

std::vector<commit::Holding> ShardSender::finish(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  finishing_ = true;
  settled_.wait(lock, stop, [this] { return all_settled() || !failure_.ok(); });
  if (!failure_.ok()) raise(failure_);
  check_stop(stop);
  return holdings_.joined();
}

bool ShardSender::settles_within(Millis time) {
  std::unique_lock lock(mutex_);
  finishing_ = true;
  const auto over = [this] { return all_settled() || !failure_.ok(); };
  return time > 0ms ? settled_.wait_for(lock, time, over) : over();
}

std::vector<commit::Holding> ShardSender::take_holdings() {
  const std::lock_guard lock(mutex_);
  return std::exchange(holdings_, {}).joined();
}

Instant ShardSender::last_settled() const {
  const std::lock_guard lock(mutex_);
  return last_settled_;
}

ShardSender::Moves ShardSender::moves() const {
  const std::lock_guard lock(mutex_);
  return moves_;
}

Instant::duration ShardSender::room_wait() const {
  const std::lock_guard lock(mutex_);
  return room_wait_;
}

Status ShardSender::close() {
  const std::lock_guard lock(mutex_);
  failed_ = nullptr;
  while (!flights_.empty()) end(FlightPtr(flights_.front()));
  return failure_;
}

void ShardSender::launch(Flight flight, std::vector<format::ShardRecord> records) {
  for (format::ShardRecord& record : records) flight.shards.push_back({std::move(record)});
  flight.began = flight.last_synced = Clock::now();
  const FlightPtr& launched = flights_.emplace_back(std::make_shared<Flight>(std::move(flight)));
  for (std::uint32_t index = 0; index < launched->shards.size(); ++index) put(launched, index);
}

void ShardSender::put(const FlightPtr& flight, std::uint32_t index) {
  Shard& shard = flight->shards[index];
  const auto map = links_.map();
  const auto holders = map->holders(flight->segment, index);
  if (holders.empty()) {
    shard.failure = {Errc::unavailable, "the node that had its slot has retired"};
    return;
  }
  shard.node = holders.front();
  shard.channel = links_.channel(shard.node, Lane::bulk_write);
  shard.ticket = net::call(
      *shard.channel, protocol::PutShard{}, Wait{}.timeout,
      [self = shared_from_this(), flight, index](Result<protocol::Stored> result) {
        self->answered(flight, index, std::move(result));
      },
      shard.record);
}

void ShardSender::answered(const FlightPtr& flight, std::uint32_t index, Result<protocol::Stored> result) {
  const std::lock_guard lock(mutex_);
  if (flight->over) return;
  Shard& shard = flight->shards[index];
  shard.channel.reset();
  if (flight->settled) {
    if (result.code() != Errc::unavailable || ++shard.failures >= most_failures) end(flight);
    return;
  }
  shard.awaits_drain = result.ok() && result.value().boot == 0;
  if (shard.awaits_drain) {
    shard.failure = {Errc::buffer_full, "it is full of data that is not yet persisted"};
    return;
  }
  shard.failure = result.ok() ? Status{} : result.failure();
  if (result.ok()) {
    shard.synced_by = result.value().boot;
    if (index >= flight->segment.placement.data_shards()) shard.record.clear();
    ++flight->synced;
    flight->last_synced = Clock::now();
    ++gauge_->progress;
    // Many shards wait at once, and each moment counts only once.
    if (const Instant::duration waited = result.value().room_wait; waited > 0ms)
      room_wait_ += std::min(waited, flight->last_synced - std::exchange(waited_until_, flight->last_synced));
  } else if (shard.failure.code == Errc::aborted) {
    if (!flight->dropped) flight->dropped = Clock::now();
  } else if (shard.failure.code == Errc::corrupt && !format::is_unchanged(shard.record)) {
    if (failure_.ok()) failure_ = changed_memory();
  } else if (shard.failure.code == Errc::invalid) {
    // The node has other bytes under this name. Left out, it would still be counted as holding the shard.
    if (failure_.ok()) failure_ = shard.failure;
  } else {
    ++shard.failures;
    links_.suspect(shard.node);
  }
  settle_if_ready(flight);
}

bool ShardSender::may_leave_out(const Flight& flight, const Shard& shard) {
  const auto waited = Clock::now() - flight.last_synced;
  const auto map = links_.map();
  if (!map->up(shard.node) || (map->avoided(shard.node) && !shard.failure.ok())) return true;
  // Repair would find no room there either.
  if (shard.awaits_drain) return false;
  if (shard.failure.code == Errc::buffer_full) return waited > full_grace;
  if (!shard.failure.ok() || map->slow(shard.node)) return true;
  if (shard.silent()) {
    links_.suspect(shard.node);
    return true;
  }
  // The way from this writer alone may be slow.
  const auto late = Clock::now() - std::max(flight.last_synced, shard.last_evicting);
  if (late < slow_grace + (flight.last_synced - flight.began))
    return limits_.hurried && finishing_ && late >= hurried_grace;
  links_.suspect(shard.node, slow_penalty);
  return true;
}

void ShardSender::settle_if_ready(const FlightPtr& flight) {
  if (flight->synced + Protection::left_out < flight->shards.size()) return;
  commit::Holding holding{flight->segment.placement};
  for (std::uint32_t index = 0; index < flight->shards.size(); ++index) {
    const Shard& shard = flight->shards[index];
    if (shard.synced_by) {
      holding.holders.push_back(
          {static_cast<std::uint8_t>(flight->segment.slot_of(index)), shard.node, *shard.synced_by});
    } else if (!may_leave_out(*flight, shard)) {
      return;
    }
  }
  holdings_.add(holding);
  last_settled_ = Clock::now();
  flight->settled = true;
  settled_.notify_all();
  if (!worth_sending_on(*flight)) end(flight);
}

// Before the end, the next segment needs the memory.
bool ShardSender::worth_sending_on(const Flight& flight) const {
  const auto late = std::ranges::find_if(flight.shards, [](const Shard& shard) { return !shard.synced_by; });
  if (!finishing_ || late == flight.shards.end()) return false;
  const auto map = links_.map();
  return map->up(late->node) && !map->slow(late->node) && !map->avoided(late->node) &&
         (late->failure.ok() || late->failure.code == Errc::unavailable) &&
         std::chrono::floor<Millis>(Clock::now() - flight.last_synced) < limits_.unavailable;
}

bool ShardSender::all_settled() const {
  return std::ranges::all_of(flights_, [](const FlightPtr& flight) { return flight->settled; });
}

void ShardSender::end(const FlightPtr& flight) {
  flight->over = true;
  for (const Shard& shard : flight->shards) {
    if (shard.channel) shard.channel->cancel(shard.ticket);
  }
  flight->shards.clear();
  flight->memory.reset();
  flights_.remove(flight);
  settled_.notify_all();
}

std::optional<std::set<NodeId>> ShardSender::failed_nodes(const Flight& flight) const {
  const auto map = links_.map();
  std::set<NodeId> nodes = flight.shunned;
  std::uint32_t failed = 0;
  std::uint32_t needed = 0;
  bool slow = false;
  for (const Shard& shard : flight.shards) {
    if (shard.synced_by) continue;
    const bool known =
        !map->up(shard.node) || map->spared(shard.node) || (map->avoided(shard.node) && !shard.failure.ok());
    // More shards would only make a full buffer fuller.
    if (!known && shard.failure.code == Errc::buffer_full) return std::nullopt;
    if (!known && shard.failures < most_failures && Clock::now() - shard.last_heard < unreachable_grace) {
      needed += map->slow(shard.node) ? 1 : 0;
      continue;
    }
    ++failed;
    slow |= map->spared(shard.node);
    if (!known) nodes.insert(shard.node);
  }
  // A slow node whose room is needed will be in the next stripe too, which can do without one shard.
  if (slow && needed == Protection::left_out) failed += needed;
  if (!slow && flight.synced == flight.segment.placement.data_shards() &&
      Clock::now() - flight.last_synced < stand_in_grace)
    return std::nullopt;
  // If half of the nodes fail one writer, the fault is its own.
  if (failed <= Protection::left_out || 2 * nodes.size() >= present_nodes(map->members).size())
    return std::nullopt;
  return nodes;
}

void ShardSender::move_if_failed(const FlightPtr& flight) {
  auto shunned = flight->dropped || !failure_.ok() ? std::nullopt : failed_nodes(*flight);
  const auto placement = shunned ? Placer::place_anew(links_, flight->segment, *shunned) : std::nullopt;
  if (!placement) return;
  for (const NodeId node : *shunned) links_.suspect(node, slow_penalty);
  if (!limits_.may_move) {
    if (Clock::now() - flight->began > slow_grace)
      failure_ = {Errc::unavailable, "too few nodes took a segment's shards; two are down or slow"};
    return;
  }
  const format::SegmentRef& before = flight->segment;
  const format::SegmentRef segment{before.id, before.length, *placement};
  std::vector<format::ShardRecord> data(before.placement.data_shards());
  for (std::size_t index = 0; index < data.size(); ++index) data[index] = flight->shards[index].record;
  std::vector<format::ShardRecord> records = format::cut_again(data, segment);
  // The new checksums would vouch for changed bytes.
  if (!std::ranges::all_of(data, format::is_unchanged)) {
    failure_ = changed_memory();
    return;
  }
  moves_.placements[segment.id] = *placement;
  // The shards that were synced stay until their version goes.
  const std::uint64_t unused =
      (before.placement.shards() - flight->synced) * format::disk_bytes(before.shard_bytes());
  moves_.added +=
      {.footprint = format::footprint_of(segment) - std::min(unused, format::footprint_of(segment)),
       .shard_sum = format::shard_sum_of(segment) - format::shard_sum_of(before)};
  Flight next{.segment = segment, .memory = flight->memory, .shunned = std::move(*shunned)};
  end(flight);
  launch(std::move(next), std::move(records));
}

bool ShardSender::held_up(const Flight& flight) {
  Status worst;
  std::uint32_t stuck = 0;
  for (const Shard& shard : flight.shards) {
    Status trouble = shard.failure;
    if (shard.silent()) trouble = {Errc::unavailable, "it is silent"};
    if (trouble.ok()) continue;
    stuck += shard.awaits_drain ? Protection::left_out + 1 : 1;
    if (worst.code == Errc::buffer_full) continue;
    worst = failure(trouble.code == Errc::buffer_full ? Errc::buffer_full : Errc::unavailable,
                    "too few nodes took a segment's shards; node {}: {}", shard.node, trouble.message);
  }
  if (stuck <= Protection::left_out) return false;
  const Millis limit =
      std::max(worst.code == Errc::buffer_full ? limits_.full : limits_.unavailable, full_grace);
  // After a drop, the verdict names the cause. It gets its time to come however long the shards had waited.
  const Instant since = std::max(flight.last_synced, flight.dropped.value_or(flight.began));
  if (std::chrono::floor<Millis>(Clock::now() - since) > limit && failure_.ok()) failure_ = worst;
  return true;
}

void ShardSender::tick() {
  const std::lock_guard lock(mutex_);
  bool held = false;
  bool queued = false;
  const auto map = links_.map();
  const Instant now = Clock::now();
  for (const FlightPtr& flight : std::vector(flights_.begin(), flights_.end())) {
    for (Shard& shard : flight->shards) {
      if (!shard.silent()) shard.last_heard = now;
      if (map->evicting(shard.node)) shard.last_evicting = now;
    }
    if (!flight->settled) settle_if_ready(flight);
    if (!flight->settled) move_if_failed(flight);
    if (flight->settled && !worth_sending_on(*flight)) end(flight);
    if (flight->over) continue;
    if (!flight->settled) {
      held |= held_up(*flight);
      queued |= Clock::now() - flight->last_synced > 2 * tick_period;
    }
    for (std::uint32_t index = 0; index < flight->shards.size(); ++index) {
      const Shard& shard = flight->shards[index];
      if (!shard.synced_by && !shard.channel) put(flight, index);
    }
  }
  gauge_->held = held;
  gauge_->queued = queued;
  if (!failure_.ok()) {
    if (const auto failed = std::exchange(failed_, nullptr)) failed();
    settled_.notify_all();
  }
  ticking_ = !flights_.empty() && failure_.ok();
  if (ticking_) links_.network().schedule(tick_period, [self = shared_from_this()] { self->tick(); });
}

}  // namespace cairn::client
