// Decides how hard a Store's writers compress: as hard as takes less time than the bytes need to get away.
// Every time in it is measured on the wall clock, so a crowded core makes effort dear. See journal/effort.md.
#pragma once

#include <array>
#include <cmath>
#include <mutex>

#include "base/clock.hpp"
#include "base/limits.hpp"

namespace cairn::client {

/// Each saves bytes over the one before, for about three times the CPU.
enum class Level : std::uint8_t { fast, careful, modelled };

/// All bytes are counted before compression. Safe on many threads.
class EffortRule {
 public:
  using Seconds = std::chrono::duration<double>;

  explicit EffortRule(unsigned threads)
      : packing_{Cost(0.5e-9 / threads, believed_bytes), Cost(1.5e-9 / threads, believed_bytes),
                 Cost(5e-9 / threads, believed_bytes)} {}

  /// The highest whose time for a byte is less than that. What cannot be modelled gets the careful level.
  Level level_within(Seconds per_byte) const {
    const std::lock_guard lock(mutex_);
    const auto fits = [&](Level level) {
      return packing_[static_cast<std::size_t>(level)].per_byte() < per_byte;
    };
    return !fits(Level::careful) ? Level::fast : fits(Level::modelled) ? Level::modelled : Level::careful;
  }
  /// What the links and the nodes' disks take for a byte. It is a little less, since links that only keep
  /// pace with a codec seem to be exactly as slow.
  Seconds sending_per_byte() const {
    const std::lock_guard lock(mutex_);
    return sending_.per_byte() * 0.95;
  }

  void packed(Level level, std::uint64_t bytes, Seconds time) {
    const std::lock_guard lock(mutex_);
    for (Cost& cost : packing_) cost.forget(bytes, unused_memory_bytes);
    packing_[static_cast<std::size_t>(level)].add(bytes, time);
  }
  /// Segments were on their way for that time, in which so much was stored.
  void sent(std::uint64_t bytes, Seconds time) {
    const std::lock_guard lock(mutex_);
    sending_.add(bytes, time);
  }

 private:
  static constexpr double believed_bytes = 2 * MiB;
  static constexpr double memory_bytes = 32 * MiB;
  /// So a level that was once too dear is tried again, on about a hundredth of the bytes.
  static constexpr double unused_memory_bytes = 1024 * MiB;

  /// The recent time for a byte. It starts from a guess, which weighs as much as `bytes` that are measured.
  class Cost {
   public:
    Cost(double guess_s, double bytes) : guess_(guess_s * bytes), guess_bytes_(bytes) {}

    Seconds per_byte() const { return (time_ + guess_) / (bytes_ + guess_bytes_); }
    void forget(std::uint64_t bytes, double memory) {
      const double kept = std::exp(-static_cast<double>(bytes) / memory);
      time_ *= kept;
      bytes_ *= kept;
    }
    void add(std::uint64_t bytes, Seconds time) {
      time_ += time;
      bytes_ += static_cast<double>(bytes);
      forget(bytes, memory_bytes);
    }

   private:
    Seconds guess_;
    double guess_bytes_;
    Seconds time_{0};
    double bytes_ = 0;
  };

  mutable std::mutex mutex_;
  std::array<Cost, 3> packing_;
  /// The guess weighs so little that links count as slow from the first segment until it is stored. A wrong
  /// start then costs one round trip, and not the bytes of all segments that fit in memory.
  Cost sending_{3e-9, 64 * KiB};
};

}  // namespace cairn::client
