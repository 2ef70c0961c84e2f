// How much this process moves over each of its ways, and for how long each is busy.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace cairn {

enum class Way : std::uint8_t { disk_read, disk_write, link_in, link_out, archive_read, archive_write };

constexpr std::array all_ways{Way::disk_read, Way::disk_write,   Way::link_in,
                              Way::link_out,  Way::archive_read, Way::archive_write};

/// Safe on many threads. It takes no lock, so a fork leaves none held.
class Gauge {
 public:
  /// The way is busy while one exists.
  class Busy {
   public:
    explicit Busy(Way way) : gauge_(of(way)) { gauge_.count(1); }
    ~Busy() { gauge_.count(-1); }
    Busy(const Busy&) = delete;
    Busy& operator=(const Busy&) = delete;

   private:
    Gauge& gauge_;
  };

  struct Reading {
    std::uint64_t bytes = 0;
    std::uint32_t busy_us = 0;  ///< It wraps around, so only differences count.
    std::uint32_t transfers = 0;
  };

  static Gauge& of(Way way);

  void moved(std::uint64_t bytes) { bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  Reading read() const;

 private:
  struct alignas(8) State {
    std::uint32_t transfers;
    std::uint32_t busy_us;  ///< While there are transfers, less the clock.
  };

  void count(int change);

  alignas(64) std::atomic<State> state_{State{0, 0}};
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace cairn
