#include "node/pace/pace_record.hpp"

#include <algorithm>

#include "archive/archive.hpp"
#include "base/limits.hpp"

namespace cairn::node {
namespace {

constexpr std::size_t kept_readings = 5s / PaceRecord::period;
// The time of fewer says more about delays than about a rate.
constexpr std::uint64_t telling_bytes = 2 * MiB;
// The way to the archive has no trial, and its requests take longer.
constexpr Millis telling_trickle = 3s;
// Less than that, or the only node at work would be blamed for an archive that has turned slow.
constexpr Millis archive_pace_lasts = 2500ms;
constexpr std::uint64_t behind_the_slowest = 2;

}  // namespace

std::uint64_t bytes_beside(Way way) {
  if (way == Way::link_in) return Gauge::of(Way::archive_read).read().bytes;
  return way == Way::link_out ? Gauge::of(Way::archive_write).read().bytes : 0;
}

bool far_behind(const commit::WayPace& own, const commit::WayPace& usual) {
  return own.bytes_per_s * slow_factor * std::max(own.transfers, usual.transfers) <
         usual.bytes_per_s * own.transfers;
}

bool has_queue(const commit::WayPace& pace, Millis time) {
  constexpr std::uint64_t shard_bytes = limits::segment_bytes / Protection::most_data_shards;
  return pace.transfers * shard_bytes * (1s / time) >= pace.bytes_per_s;
}

void PaceRecord::add(const Gauge::Reading& reading, std::uint64_t beside, Instant now,
                     std::uint64_t slowest_bytes_per_s) {
  entries_.push_back({reading, beside, now, slowest_bytes_per_s});
  if (entries_.size() > kept_readings) entries_.pop_front();
}

std::chrono::microseconds PaceRecord::busy(std::size_t from, std::size_t to) const {
  const auto time = static_cast<std::int32_t>(entries_[to].reading.busy_us - entries_[from].reading.busy_us);
  return std::chrono::microseconds(std::max(time, 1));
}

std::uint64_t PaceRecord::bytes(std::size_t from, std::size_t to) const {
  return entries_[to].reading.bytes - entries_[from].reading.bytes;
}

commit::WayPace PaceRecord::pace(std::size_t from, std::size_t to) const {
  commit::WayPace pace{bytes(from, to) * 1'000'000 / busy(from, to).count()};
  while (from++ < to) pace.transfers = std::max(pace.transfers, entries_[from].reading.transfers);
  return pace;
}

bool PaceRecord::loaded(std::size_t from, std::size_t to) const {
  return 4 * busy(from, to) >= 3 * (entries_[to].at - entries_[from].at);
}

std::uint64_t PaceRecord::rate(std::size_t from, std::size_t to) const {
  return (bytes(from, to) + entries_[to].beside - entries_[from].beside) * 1000 /
         std::max<std::int64_t>((entries_[to].at - entries_[from].at) / 1ms, 1);
}

std::uint64_t PaceRecord::bytes_per_s(Millis time) const {
  if (entries_.size() < 2) return 0;
  const std::size_t to = entries_.size() - 1;
  return rate(to - std::min<std::size_t>(time / period, to), to);
}

std::optional<std::uint64_t> PaceRecord::sustained(Millis time) const {
  std::uint64_t most = 0;
  bool was_loaded = false;
  for (std::size_t from = 0, to = time / period; to < entries_.size(); ++from, ++to) {
    most = std::max(most, rate(from, to));
    was_loaded |= loaded(from, to);
  }
  return was_loaded ? std::optional(most) : std::nullopt;
}

std::optional<commit::WayPace> PaceRecord::under_load(Millis time) const {
  const std::size_t periods = time / period;
  if (entries_.size() <= periods) return std::nullopt;
  const std::size_t to = entries_.size() - 1;
  const std::size_t from = to - periods;
  if (!loaded(from, to)) return std::nullopt;
  return commit::WayPace{bytes_per_s(time), pace(from, to).transfers};
}

bool PaceRecord::stalled_amid(Millis time) const {
  const std::size_t third = time / period / 3;
  const std::size_t last = entries_.size() - 1;
  return entries_.size() > 2 * third && bytes(last - 2 * third, last - third) == 0;
}

std::optional<commit::WayPace> PaceRecord::best() const {
  std::optional<commit::WayPace> best;
  for (std::size_t from = 0, to = 1; to < entries_.size(); ++to) {
    if (bytes(from, to) < telling_bytes) continue;
    const std::uint64_t reached = pace(from, to).bytes_per_s;
    if (!best || reached > best->bytes_per_s) best = commit::WayPace{reached};
    from = to;
  }
  return best;
}

std::optional<commit::WayPace> PaceRecord::latest(Millis least_busy, Millis within) const {
  if (entries_.empty()) return std::nullopt;
  const std::size_t to = entries_.size() - 1;
  const std::size_t oldest = to - std::min<std::size_t>(within / period, to);
  for (std::size_t from = to; from-- > oldest;) {
    if (busy(from, to) >= least_busy) return pace(from, to);
  }
  return bytes(oldest, to) >= telling_bytes ? std::optional(pace(oldest, to)) : std::nullopt;
}

std::optional<commit::WayPace> PaceRecord::archive_pace() const {
  std::optional<commit::WayPace> reported = latest(1s, archive_pace_lasts);
  if (reported)
    reported->slowest_bytes_per_s =
        std::ranges::min(entries_, {}, &Entry::slowest_bytes_per_s).slowest_bytes_per_s;
  return reported;
}

bool PaceRecord::trickles(const commit::WayPace& usual) const {
  const auto own = under_load(telling_trickle);
  // One connection that waits out its losses says nothing of the node, so a probe judges a stall.
  if (!own || !far_behind(*own, usual) || stalled_amid(telling_trickle)) return false;
  // Transfers collect at an archive's slowest servers, and some node will have all of its own there. But many
  // of its peers then have one there too.
  return own->bytes_per_s / own->transfers * behind_the_slowest +
             archive::unseen_bytes / (telling_trickle / 1s) <
         usual.slowest_bytes_per_s;
}

}  // namespace cairn::node
