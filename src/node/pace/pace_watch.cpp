#include "node/pace/pace_watch.hpp"

#include <spdlog/spdlog.h>

#include "monitor/log.hpp"
#include "net/tuning.hpp"

namespace cairn::node {
namespace {

constexpr Millis suspect_after = 400ms;
// Bytes come no faster than their senders' links allow.
constexpr Millis inflow_suspect_after = 800ms;
constexpr Millis crowded_suspect_after = 2s;
// With less, it may only be in the tail of a checkpoint or restart.
constexpr Millis telling_queue = 100ms;
constexpr Millis archive_silent_after = 1s;
constexpr Millis archive_doubted_after = 4s;
// Only real work can show that the way to the archive is well, so the node then gets some again.
constexpr Millis archive_ban = 15s;
constexpr Millis named_after = 3s;
constexpr Millis shortest_rest = 500ms;
constexpr Millis rest_after_false_alarm = 5s;
constexpr Millis longest_rest = 30s;

bool is_archive(Way way) { return way == Way::archive_read || way == Way::archive_write; }

bool& part_of(commit::SlowParts& parts, Way way) {
  if (is_archive(way)) return parts.archive;
  return is_link(way) ? parts.link : parts.disk;
}

/// What the peers' ways are compared with.
std::optional<commit::WayPace> pace_to_report(Way way, const PaceRecord& record) {
  if (is_archive(way)) return record.archive_pace();
  std::optional<commit::WayPace> pace = record.best();
  // A cache or a socket's buffer moves a burst many times as fast as the way could go on.
  if (const auto sustained = way == Way::link_out ? std::nullopt : record.sustained(suspect_after);
      pace && sustained)
    pace->bytes_per_s = std::min(pace->bytes_per_s, 2 * *sustained);
  return pace;
}

}  // namespace

void PaceWatch::hear(commit::Paces usual) {
  const std::lock_guard lock(mutex_);
  usual_ = std::move(usual);
}

void PaceWatch::look(commit::NodeFacts& facts) {
  const std::lock_guard lock(mutex_);
  const bool reads = Clock::now() >= next_look_;
  if (reads) next_look_ = after(PaceRecord::period * 3 / 4);
  for (const Way way : all_ways) {
    Case& own = cases_[way];
    if (reads) own.record.add(Gauge::of(way).read(), bytes_beside(way), Clock::now(), slowest_transfer(way));
    if (const auto pace = pace_to_report(way, own.record)) facts.paces[way] = *pace;
    const std::optional<Ground> ground = ground_for_trial(way, own);
    if (!ground) continue;
    const auto judge = [this, way, why = *ground, rate = own.bytes_per_s] {
      auto outcome = attempt([&] { return try_way(way, rate, why); });
      settle(way, outcome.ok() ? outcome.value() : Trials::Outcome::unknown);
    };
    own.on_trial = attempt([&] { judges_.run(judge); }).ok();
  }
  const bool links_work = usual_.contains(Way::link_in) || usual_.contains(Way::link_out);
  if (!std::exchange(prepared_, links_work) && links_work) trials_.prepare();
  facts.slow = slow_for(0ms);
  facts.slow.disk |= facts.disk_stalled;
  facts.slow.archive |= !archive_.fault().cause.empty();
}

std::uint64_t PaceWatch::slowest_transfer(Way way) {
  return is_archive(way) ? (way == Way::archive_read ? fetches_ : uploads_).slowest_bytes_per_s() : 0;
}

std::optional<PaceWatch::Ground> PaceWatch::ground_for_trial(Way way, Case& own) {
  if (own.on_trial || Clock::now() < own.next_trial) return std::nullopt;
  if (own.slow_since) return Ground::was_slow;
  // A link with less on its way than a full one has is waiting for the other ends.
  const auto behind_for = [&](Millis time) {
    const auto pace = own.record.under_load(time);
    if (pace) own.bytes_per_s = pace->bytes_per_s;
    return pace && usual_.contains(way) && far_behind(*pace, usual_.at(way)) &&
           (!is_link(way) || has_queue(*pace, net::tuning::least_flight));
  };
  if (is_archive(way)) {
    const auto silent_for = [&](Millis time) {
      return own.record.under_load(time) && own.record.bytes_per_s(time) == 0;
    };
    // Where the archive is slow for all, their progress hides in the sockets' buffers.
    if (usual_.contains(way) && usual_.at(way).bytes_per_s < 4 * archive::unseen_bytes) return std::nullopt;
    if (silent_for(archive_doubted_after)) archive_.doubt();
    if (!usual_.contains(way)) return std::nullopt;
    const Way link = way == Way::archive_read ? Way::link_in : Way::link_out;
    if (own.record.trickles(usual_.at(way)) && !is_crowded(link, archive_silent_after)) return Ground::behind;
    return silent_for(archive_silent_after) ? std::optional(Ground::silent) : std::nullopt;
  }
  const Millis patience = way == Way::link_in ? inflow_suspect_after : suspect_after;
  if (!behind_for(patience)) return std::nullopt;
  // A link that is full one way loses the other way's acknowledgements.
  const bool excused = (way == Way::link_in && is_crowded(Way::link_out, suspect_after)) ||
                       (way == Way::link_out && is_crowded(Way::link_in, suspect_after));
  const bool queued = has_queue(own.record.under_load(patience).value(), telling_queue);
  if ((excused || !queued) && !behind_for(crowded_suspect_after)) return std::nullopt;
  return Ground::behind;
}

bool PaceWatch::is_crowded(Way link, Millis time) {
  return usual_.contains(link) && 3 * cases_[link].record.bytes_per_s(time) > usual_.at(link).bytes_per_s;
}

Trials::Outcome PaceWatch::try_way(Way way, std::uint64_t bytes_per_s, Ground ground) {
  if (is_archive(way)) {
    if (ground == Ground::was_slow) return Trials::Outcome::well;
    const std::uint64_t before = Gauge::of(way).read().bytes;
    const auto cut_off = [&] {
      return archive_.answers_only_others() && Gauge::of(way).read().bytes == before;
    };
    // Where every request is late, the peers may only have begun sooner.
    bool slow = ground == Ground::behind ? archive_.others_reach_it() : cut_off();
    // One lost packet can fail a probe.
    if (slow && ground == Ground::silent) slow = cut_off();
    return slow ? Trials::Outcome::slow : Trials::Outcome::well;
  }
  return trials_.compare(way, bytes_per_s, ground == Ground::was_slow);
}

void PaceWatch::settle(Way way, Trials::Outcome outcome) {
  const std::lock_guard lock(mutex_);
  Case& own = cases_[way];
  const Instant now = Clock::now();
  const bool was_slow = own.slow_since.has_value();
  const bool was_named = was_slow && now - *own.slow_since >= named_after;
  const bool slow = outcome == Trials::Outcome::slow || (was_slow && outcome == Trials::Outcome::unknown) ||
                    (own.confirmed && outcome == Trials::Outcome::like_its_peers);
  own.confirmed = was_slow && outcome == Trials::Outcome::slow;
  if (slow != was_slow) {
    own.slow_since = slow ? std::optional(now) : std::nullopt;
    constexpr std::array names{"disk_read", "disk_write",   "link_in",
                               "link_out",  "archive_read", "archive_write"};
    monitor::log_event(spdlog::level::info, slow ? "slow" : "well",
                       {{"way", names.at(static_cast<std::size_t>(way))}});
  }
  // Trials cost the peers too, so they get rarer while they find nothing new.
  Millis rest = now > own.next_trial + own.rest ? shortest_rest : std::max(2 * own.rest, shortest_rest);
  if (slow) {
    rest = is_archive(way)
               ? archive_ban
               : std::max(std::chrono::floor<Millis>(now - *own.slow_since) / 4, 2 * shortest_rest);
  } else if (was_named || (was_slow && outcome == Trials::Outcome::well)) {
    rest = shortest_rest;
  } else if (outcome != Trials::Outcome::well) {
    rest = std::max(rest, rest_after_false_alarm);
  }
  own.rest = std::min(rest, longest_rest);
  own.next_trial = now + own.rest;
  own.on_trial = false;
}

commit::SlowParts PaceWatch::slow_for(Millis time) const {
  commit::SlowParts parts;
  for (const auto& [way, own] : cases_)
    part_of(parts, way) |= own.slow_since && Clock::now() - *own.slow_since >= time;
  return parts;
}

commit::SlowParts PaceWatch::named() const {
  const std::lock_guard lock(mutex_);
  return slow_for(named_after);
}

void PaceWatch::stop() {
  judges_.stop();
  trials_.stop();
}

}  // namespace cairn::node
