#pragma once

#include <chrono>

#include "net/tuning.hpp"

namespace cairn::net {

/// What one transfer has shown of its path.
struct Sample {
  std::chrono::microseconds delay{0};  ///< Of a round trip, beyond that of an empty link.
  bool loss = false;
  std::size_t bytes = 0;
  std::chrono::microseconds distance{0};  ///< The round trip of an empty link.
};

/// How many bytes may be on their way over one link. It grows until round trips show a queue.
///
/// Not all delay is of its own making: others fill the queues at the far ends, and a busy host adds its own.
/// A limit that gave way to that would leave its link idle, and every rank waiting for it. So it puts up with
/// a long queue while that loses no packets, and never falls far below what the link has just carried.
/// journal/crowded-links.md and idle-in-a-write.md have the trials.
class FlightLimit {
 public:
  struct Bounds {
    /// TCP can share a link among a few transfers by itself. So delay alone does not take the limit below
    /// this, if the link has just carried as much in a `rate_period`.
    std::size_t few_bytes = 0;
    /// It grows to no more than the link carries in this time, and the round trips of a turn.
    Millis longest_flight = tuning::rate_period;
  };

  explicit FlightLimit(std::size_t least_bytes) : FlightLimit(least_bytes, {}, 0) {}
  FlightLimit(std::size_t least_bytes, Bounds bounds, std::size_t bytes)
      : least_bytes_(least_bytes), bounds_(bounds), bytes_(std::max(least_bytes, bytes)) {}

  std::size_t bytes() const { return std::max(bytes_, few_bytes_); }
  /// For work that nobody waits for, and that is not worth a queue.
  std::size_t background_bytes() const { return bytes_; }
  /// A transfer has had to wait for it. Only such a limit grows.
  void note_wait() { round_.reached = true; }
  /// Someone waits for a small message that passes this link. It gains nothing by a queue that is shorter
  /// than the `lag` with which this host gets to its work, and no round trip could show one.
  void note_small_read(Instant now, Millis lag = 0ms);
  void note(const Sample& sample, Instant now);

 private:
  using Seconds = std::chrono::duration<double>;

  /// The samples that lead to one change.
  struct Round {
    Instant began;
    Seconds least_delay = Seconds::max();
    std::size_t samples = 0;
    Seconds distance{0};
    bool reached = false;
  };

  void measure_rate(std::size_t bytes, Instant now);
  std::size_t most_useful_bytes(Seconds distance) const;
  Seconds allowed_queue(Instant now) const;
  void end_round(Instant now);

  std::size_t least_bytes_;
  Bounds bounds_;
  std::size_t bytes_;
  std::size_t few_bytes_ = 0;
  Seconds allowed_queue_ = tuning::longest_queue;
  Instant short_until_;  ///< Until then, it allows only the next.
  Seconds short_queue_{0};
  double lossy_ = 0;  ///< The part of the latest transfers that lost a packet.
  Round round_;
  double last_bytes_per_s_ = 0;
  double best_bytes_per_s_ = 0;  ///< Of late.
  Instant counted_since_;
  std::size_t counted_bytes_ = 0;
};

}  // namespace cairn::net
