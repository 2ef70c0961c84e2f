// Decides how hard a Store's writers compress: as hard as takes less time than the bytes need to get away.
// Where cores are short, it must take less time than it saves. See journal/effort.md.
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

  /// The highest that keeps up with one of these times for a byte. What cannot be modelled gets the careful
  /// level.
  Level level_within(Seconds sending, Seconds draining = {}) const {
    const std::lock_guard lock(mutex_);
    const auto cost = [&](std::size_t level) {
      const Seconds waiting = waiting_[level].per_byte();
      return packing_[level].per_byte() - waiting + waiting / saved_share;
    };
    const auto fits = [&](Level level) {
      const auto number = static_cast<std::size_t>(level);
      return packing_[number].per_byte() < draining ||
             std::max(cost(number), cost(0) * least_costs[number]) < sending;
    };
    return !fits(Level::careful) ? Level::fast : fits(Level::modelled) ? Level::modelled : Level::careful;
  }
  /// What the links and the nodes' disks take for a byte. It is a little less, since links that only keep
  /// pace with a codec seem to be exactly as slow.
  Seconds sending_per_byte() const {
    const std::lock_guard lock(mutex_);
    return sending_.per_byte() * 0.95;
  }

  /// That time is by the wall clock, and the thread `waited` for a core for a part of it.
  void packed(Level level, std::uint64_t bytes, Seconds time, Seconds waited = {}) {
    const std::lock_guard lock(mutex_);
    for (Cost& cost : packing_) cost.forget(bytes, unused_memory_bytes);
    for (Cost& cost : waiting_) cost.forget(bytes, unused_memory_bytes);
    packing_[static_cast<std::size_t>(level)].add(bytes, time);
    waiting_[static_cast<std::size_t>(level)].add(bytes, waited);
  }
  /// Segments were on their way for that time, in which so much was stored.
  void sent(std::uint64_t bytes, Seconds time) {
    const std::lock_guard lock(mutex_);
    sending_.add(bytes, time);
  }

 private:
  /// Of the sending's time, at best. Those with whom a thread shares its core are senders and nodes too, so a
  /// wait for it overlaps with nothing, and must be paid from this.
  static constexpr double saved_share = 1.0 / 3;
  /// Over the fast level's. So a crowded thread need not try the others to learn that they are too dear.
  static constexpr std::array least_costs{1.0, 2.0, 4.0};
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
  std::array<Cost, 3> waiting_{Cost(0, believed_bytes), Cost(0, believed_bytes), Cost(0, believed_bytes)};
  /// The guess weighs so little that links count as slow from the first segment until it is stored. A wrong
  /// start then costs one round trip, and not the bytes of all segments that fit in memory.
  Cost sending_{3e-9, 64 * KiB};
};

}  // namespace cairn::client
