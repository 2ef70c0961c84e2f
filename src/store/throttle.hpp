#pragma once

#include "store/tuning.hpp"

namespace cairn::store {

/// How many bytes of writes the device may be given at once. A small read waits behind them all, and behind
/// those of any other node on that device. So while small reads come, the allowance shrinks for as long as
/// writes take several times what they do on an idle device: then they are only queueing, and fewer lose
/// no speed.
class Throttle {
 public:
  explicit Throttle(const Tuning& tuning) : most_(tuning.lanes * tuning.batch_bytes), bytes_(most_) {}

  std::uint64_t bytes() const { return bytes_; }
  void note_small_read(Instant now) { readers_until_ = now + reader_memory; }

  void note_write(std::uint64_t bytes, Instant began, Instant now) {
    if (bytes < step_bytes) return;  // Its time says little about the queue.
    const Seconds took = now - began;
    idle_byte_time_ = std::min(idle_byte_time_, took / bytes);
    const bool queued = took > harmless_wait && took > 3 * idle_byte_time_ * bytes;
    bytes_ = queued && now < readers_until_ ? std::max(bytes_ / 2, least_bytes) : bytes_ + step_bytes;
    bytes_ = std::min(bytes_, most_);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Millis reader_memory = 5s;
  static constexpr Millis harmless_wait = 2ms;
  static constexpr std::uint64_t least_bytes = 256 * KiB;
  static constexpr std::uint64_t step_bytes = 64 * KiB;

  const std::uint64_t most_;
  std::uint64_t bytes_;
  Seconds idle_byte_time_ = Seconds::max();
  Instant readers_until_;
};

}  // namespace cairn::store
