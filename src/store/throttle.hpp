#pragma once

#include "store/tuning.hpp"

namespace cairn::store {

/// How many bytes of writes the device may be given at once. A small read waits behind them all, and behind
/// those of any other node on that device. So the allowance is what the device writes in a harmless time, or
/// the usual one if that is more. And while small reads come, it shrinks for as long as writes take several
/// times what they do on an idle device: then they are only queueing, and fewer lose no speed.
class Throttle {
 public:
  static constexpr std::uint64_t usual_bytes = 4 * MiB;

  explicit Throttle(const Tuning& tuning)
      : batch_bytes_(tuning.batch_bytes),
        most_(tuning.lanes * batch_bytes_),
        bytes_(std::min(usual_bytes, most_)) {}

  std::uint64_t bytes() const { return bytes_; }
  /// The size of a full write.
  std::uint64_t write_bytes() const {
    return std::min({std::max(bytes_, usual_bytes) / 4, bytes_, batch_bytes_});
  }
  void note_small_read(Instant now) { readers_until_ = now + reader_memory; }

  /// `in_flight` is what all writes had as this one began, itself included.
  void note_write(std::uint64_t bytes, std::uint64_t in_flight, Instant began, Instant now) {
    if (bytes < step_bytes) return;  // Its time says little about the queue.
    const Seconds took = now - began;
    idle_byte_time_ = std::min(idle_byte_time_, took / bytes);
    const bool queued = took > harmless_wait && took > 3 * idle_byte_time_ * bytes;
    if (queued && now < readers_until_) {
      bytes_ = std::max(bytes_ / 2, least_bytes);
    } else if (bytes_ < usual_bytes || took * bytes_ < harmless_wait * in_flight) {
      bytes_ += step_bytes;
    } else {
      bytes_ = std::max(bytes_ - step_bytes, usual_bytes);
    }
    bytes_ = std::min(bytes_, most_);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Millis reader_memory = 5s;
  static constexpr Millis harmless_wait = 2ms;
  static constexpr std::uint64_t least_bytes = 256 * KiB;
  static constexpr std::uint64_t step_bytes = 64 * KiB;

  const std::uint64_t batch_bytes_;
  const std::uint64_t most_;
  std::uint64_t bytes_;
  Seconds idle_byte_time_ = Seconds::max();
  Instant readers_until_;
};

}  // namespace cairn::store
