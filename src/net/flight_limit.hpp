#pragma once

#include <chrono>

#include "net/tuning.hpp"

namespace cairn::net {

/// What one transfer has shown of its path.
struct Sample {
  std::chrono::microseconds delay{0};  ///< Of a round trip, beyond that of an empty link.
  bool loss = false;
  std::size_t bytes = 0;
};

/// How many bytes may be on their way over one link. It grows until round trips show a queue.
///
/// Not all delay is of its own making: others fill the queues at the far ends, and a busy host adds its own.
/// A limit that gave way to that would leave its link idle, and every rank waiting for it. So it puts up with
/// a long queue while that loses no packets, and never falls far below what the link has just carried.
/// journal/crowded-links.md has the trials.
class FlightLimit {
 public:
  explicit FlightLimit(std::size_t least_bytes, std::size_t bytes = 0)
      : least_bytes_(least_bytes), bytes_(std::max(least_bytes, bytes)) {}

  std::size_t bytes() const { return bytes_; }
  /// A transfer has had to wait for it. Only such a limit grows.
  void note_wait() { round_.reached = true; }
  /// Someone waits for a small message that passes this link.
  void note_small_read(Instant now) { short_until_ = now + tuning::small_read_memory; }
  void note(const Sample& sample, Instant now);

 private:
  using Seconds = std::chrono::duration<double>;

  /// The samples that lead to one change.
  struct Round {
    Instant began;
    Seconds least_delay = Seconds::max();
    std::size_t samples = 0;
    std::size_t losses = 0;
    bool reached = false;
  };

  void measure_rate(std::size_t bytes, Instant now);
  std::size_t most_useful_bytes() const;
  void end_round(Instant now);

  std::size_t least_bytes_;
  std::size_t bytes_;
  Seconds allowed_queue_ = tuning::longest_queue;
  Instant short_until_;  ///< Until then, it allows only the shortest.
  Round round_;
  double best_bytes_per_s_ = 0;  ///< Of late.
  Instant counted_since_;
  std::size_t counted_bytes_ = 0;
};

}  // namespace cairn::net
