// What the readings of one gauge show of late.
#pragma once

#include <deque>
#include <optional>

#include "base/clock.hpp"
#include "commit/protocol/paces.hpp"

namespace cairn::node {

/// A slow node's peers are at least this many times as fast.
constexpr std::uint64_t slow_factor = 6;

constexpr bool is_link(Way way) { return way == Way::link_in || way == Way::link_out; }

/// For a link, the archive's bytes, which may leave little of it to the others.
std::uint64_t bytes_beside(Way way);

/// Whether it is that slow, both in all and for each transfer. A few transfers may not be able to fill a way.
bool far_behind(const commit::WayPace& own, const commit::WayPace& usual);

/// Whether its transfers, if each is a shard, are work for that long.
bool has_queue(const commit::WayPace& pace, Millis time);

class PaceRecord {
 public:
  static constexpr Millis period = 100ms;

  /// Call it every period.
  void add(const Gauge::Reading& reading, std::uint64_t beside, Instant now,
           std::uint64_t slowest_bytes_per_s = UINT64_MAX);
  /// Over the last `time`, with the bytes beside its own.
  std::uint64_t bytes_per_s(Millis time) const;
  /// The same, if the way was busy for three quarters of that.
  std::optional<commit::WayPace> under_load(Millis time) const;
  /// The most that it has moved a second in any such time of late, if it was under load in one.
  std::optional<std::uint64_t> sustained(Millis time) const;
  /// Whether nothing moved in the middle third of that.
  bool stalled_amid(Millis time) const;
  /// These two are of the last seconds' stretches of work. A wait for a slow peer counts as busy too, so only
  /// the best shows what the way can do.
  std::optional<commit::WayPace> best() const;
  std::optional<commit::WayPace> latest(Millis least_busy, Millis within) const;
  /// What a way to the archive reports.
  std::optional<commit::WayPace> archive_pace() const;
  /// Whether such a way keeps moving, but far behind its peers, and behind their slowest transfers too.
  bool trickles(const commit::WayPace& usual) const;

 private:
  struct Entry {
    Gauge::Reading reading;
    std::uint64_t beside = 0;
    Instant at;
    std::uint64_t slowest_bytes_per_s = 0;
  };

  std::chrono::microseconds busy(std::size_t from, std::size_t to) const;
  bool loaded(std::size_t from, std::size_t to) const;
  std::uint64_t rate(std::size_t from, std::size_t to) const;
  std::uint64_t bytes(std::size_t from, std::size_t to) const;
  commit::WayPace pace(std::size_t from, std::size_t to) const;

  std::deque<Entry> entries_;
};

}  // namespace cairn::node
