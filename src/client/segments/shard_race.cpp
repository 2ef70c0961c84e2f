// How a ShardFetch waits: other shards race the late ones, and the first k to come win. See
// journal/restarts-follow-the-sum.md.
#include <algorithm>
#include <random>

#include "base/interrupt.hpp"
#include "client/segments/shard_fetch.hpp"

namespace cairn::client {
namespace {

/// Nodes that have time are asked to stand in once no shard has come for this long, and for as long again for
/// each further shard that it costs.
constexpr Millis idle_grace = 30ms;
/// When a stand-in that has not come gets one of its own.
constexpr Millis second_grace = 4 * idle_grace;
/// What a map's age and the noise in a node's estimate explain.
constexpr Millis wait_slack = 200ms;
/// Busy ones are asked after these.
constexpr Millis straggler_grace = 1s;
constexpr Millis lone_bulk_grace = 10s;

}  // namespace

ShardFetch::Span ShardFetch::lacking() const {
  Span span = missing();
  for (const Shard& shard : shards_) {
    if (shard.late()) span = span.with(shard.asked);
  }
  return span;
}

ShardFetch::Span ShardFetch::Shard::rest_of(Span span) const {
  span = span.with(wanted);
  if (bytes.empty()) return span;
  span = span.with(asked);
  if (span.begin == asked.begin) return {asked.end, span.end};
  return span.end == asked.end ? Span{span.begin, asked.begin} : span;
}

void ShardFetch::Shard::adopt_stand_in() {
  Request came = std::exchange(stand_in, {});
  if (!bytes.empty() && !came.asked.covers(asked)) {
    const Span both = asked.with(came.asked);
    const Buffer joined = Buffer::allocate(both.size());
    for (const Request* part : {static_cast<Request*>(this), &came})
      std::ranges::copy(part->bytes.span(), joined.data() + (part->asked.begin - both.begin));
    came.asked = both;
    came.bytes = joined;
  }
  static_cast<Request&>(*this) = std::move(came);
  avoided = outrun = false;
}

void ShardFetch::Shard::pass_over() {
  avoided = outrun = true;
  static_cast<Request&>(*this) = {};
}

bool ShardFetch::avoid_laggards(const commit::ClusterMap& map) {
  if (!races()) return false;
  std::vector<Millis> waits;
  for (const Shard& shard : shards_) {
    if (!shard.out()) waits.push_back(map.read_wait(holder_of(shard)).time);
  }
  if (waits.empty()) return false;
  std::ranges::sort(waits);
  const Millis fair = 2 * (waits[(waits.size() - 1) / 2] + wait_slack);
  std::vector<Shard*> laggards;
  for (Shard& shard : shards_) {
    if (shard.out() || shard.archived || shard.hurried || (!shard.asked.empty() && !shard.awaited()))
      continue;
    const commit::ReadWait wait = map.read_wait(holder_of(shard));
    if ((wait.lasts && wait.time > fair) ||
        (!shard.ever_asked && links_.bulk_replies().outrun(holder_of(shard))))
      laggards.push_back(&shard);
  }
  // All readers act on the same map, and must not choose alike.
  std::ranges::shuffle(laggards, std::minstd_rand(random_u64()));
  if (!nearly_whole(range_))
    std::ranges::partition(laggards, [&](const Shard* shard) { return shard->wanted.empty(); });
  std::ptrdiff_t spared = protection().parity - std::ranges::count_if(shards_, &Shard::out);
  bool changed = false;
  for (Shard* shard : laggards) {
    if (spared-- <= 0) {
      shard->hurried = changed = true;
      static_cast<Request&>(*shard) = {};
    } else if (nearly_whole(range_)) {
      shard->pass_over();
      changed = true;
    }
  }
  return changed;
}

bool ShardFetch::ask_stand_ins(bool insist) {
  const Instant now = Clock::now();
  const Span span = lacking();
  const Millis overdue_after = insist ? 2 * patience() : second_grace;
  std::ptrdiff_t needed = range_.segment.placement.data_shards();
  std::ptrdiff_t coming = 0;
  std::ptrdiff_t overdue = 0;
  std::vector<Shard*> spare;
  for (Shard& shard : shards_) {
    const Request& stand_in = shard.stand_in;
    if ((shard.out() && !shard.outrun) || shard.late() || !stand_in.failure.ok()) continue;
    if (!shard.bytes.empty() && shard.asked.covers(span)) {
      --needed;
    } else if (stand_in.reply.valid() && stand_in.asked.covers(shard.rest_of(span)) &&
               (!stand_in.held || !insist)) {
      ++coming;
      overdue += now - shard.raced > overdue_after ? 1 : 0;
    } else if (insist || links_.prompt(holder_of(shard))) {
      spare.push_back(&shard);
    }
  }
  // Otherwise the first of the late ones to come complete the set.
  if (insist && needed - coming > std::ssize(spare)) return false;
  // A stand-in's node may be slow too.
  const bool last_few = coming <= protection().parity;
  needed = std::min(needed - coming + (insist || last_few ? overdue : 0), std::ssize(spare));
  if (needed <= 0) return true;
  const auto map = links_.map();
  std::ranges::sort(spare, {}, [&](const Shard* shard) {
    return std::tuple(shard->outrun, map->read_wait(holder_of(*shard)).time, shard->rest_of(span).size(),
                      shard);
  });
  spare.resize(needed);
  if (!insist) {
    if (coming == 0) {
      price_ = nearly_whole(range_) ? 1 : spare.size();
      if (now - wait_->moved < idle_grace * price_) return true;
    }
    if (!way_is_free(*spare[random_u64() % divide_up(spare.size(), 2)])) return true;
  }
  for (Shard* shard : spare) {
    shard->raced = Clock::now();
    shard->stand_in =
        send(shard - shards_.data(), shard->rest_of(span), insist ? UINT8_MAX : UINT8_MAX - price_, !insist);
  }
  return true;
}

// Nodes cannot see a reader's own link. Where that is full, a late shard is merely the last in its queue.
bool ShardFetch::way_is_free(const Shard& shard) {
  ReplyTimes& replies = links_.bulk_replies();
  if (const std::optional<bool> known = replies.way_is_free()) return *known;
  const std::uint32_t index = &shard - shards_.data();
  const Request probe = send(index, {0, 1}, UINT8_MAX, true);
  const bool free = ready_within(probe.reply, options_.idle_trip);
  const Millis age = std::chrono::ceil<Millis>(Clock::now() - began_);
  replies.note_way(free, free ? idle_grace : std::min<Millis>(age / 16, straggler_grace));
  return free;
}

bool ShardFetch::stand_ins_win() {
  for (Shard& shard : shards_) {
    take_reply(shard.stand_in);
    if (!shard.stand_in.bytes.empty()) shard.adopt_stand_in();
  }
  const Span span = lacking();
  std::ptrdiff_t needed = range_.segment.placement.data_shards();
  std::vector<Shard*> losers;
  for (Shard& shard : shards_) {
    if (shard.late()) losers.push_back(&shard);
    needed -= !shard.out() && !shard.bytes.empty() && shard.asked.covers(span) ? 1 : 0;
  }
  if (needed > 0) return false;
  const Clock::duration late_by = Clock::now() - wait_->moved;
  for (Shard* shard : losers) {
    shard->pass_over();
    if (races()) links_.bulk_replies().note_outrun(holder_of(*shard), 2 * late_by);
  }
  return true;
}

// A node that lives but whose disk hangs or crawls gives signs of life, so silence does not find it.
Millis ShardFetch::patience() const {
  // With no other shard to compare it with, a bulk read may simply be waiting for its turn.
  const bool alone = std::ranges::count_if(shards_, &Shard::ever_asked) == 1;
  if (options_.priority == Priority::small_read) return straggler_grace;
  // Reading around it would take a reply's usual time at least, and on a full link far more.
  return (alone ? lone_bulk_grace : straggler_grace) + 3 * links_.bulk_replies().usual();
}

ShardFetch::Progress ShardFetch::collect() {
  if (avoid_slow()) return Progress::plan_anew;
  const Instant now = Clock::now();
  Waiting& wait = wait_ ? *wait_ : wait_.emplace(now, now, Instant::max(), 0, false);
  const auto awaited = std::ranges::count_if(shards_, &Shard::awaited);
  const auto first = std::ranges::find_if(shards_, &Shard::awaited);
  const auto waited = std::chrono::ceil<Millis>(now - wait.began);
  if (std::exchange(wait.awaited, awaited) != awaited && !wait.racing) wait.moved = now;
  const bool few = awaited <= protection().parity + 1;
  if (first != shards_.end() && waited > urgent_inquiry)
    links_.inquire_about(holder_of(*first),
                         std::clamp(few ? waited / 4 : waited / 2, urgent_inquiry, idle_inquiry));
  if (awaited == 1 && !gave_up_ && wait.insists == Instant::max()) wait.insists = now + patience() + waited;
  const bool insist = now >= wait.insists;
  const bool stands_out = few || (nearly_whole(range_) && 2 * awaited <= std::ssize(shards_));
  wait.racing |= insist || (races() && !*common_ && stands_out && now - wait.moved >= idle_grace);
  if (!wait.racing && first != shards_.end()) return Progress::waiting;

  if (!take_replies()) return Progress::plan_anew;
  if (std::ranges::none_of(shards_, &Shard::late) || (!options_.verify && stand_ins_win()))
    return Progress::came;
  if (!wait.racing || (!options_.verify && ask_stand_ins(insist)) || !insist) return Progress::waiting;
  gave_up_ = std::ranges::find_if(shards_, &Shard::late)->avoided = true;
  return Progress::plan_anew;
}

void ShardFetch::pause() const {
  const auto waited = std::chrono::ceil<Millis>(Clock::now() - began_);
  const auto racer =
      std::ranges::find_if(shards_, [](const Shard& shard) { return shard.stand_in.under_way(); });
  const auto first = std::ranges::find_if(shards_, &Shard::awaited);
  // A reply that has come since the last look may have completed the set.
  const auto untaken = [](const Request& request) { return request.reply.valid() && !request.under_way(); };
  if (wait_ && wait_->racing && std::ranges::any_of(shards_, untaken, &Shard::stand_in)) return;
  if (first == shards_.end()) return;
  if (racer != shards_.end()) {
    ready_within(racer->stand_in.reply, 10ms);
  } else {
    ready_within(first->reply, std::clamp(waited / 16, 20ms, 100ms));
  }
}

}  // namespace cairn::client
