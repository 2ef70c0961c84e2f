// Work that no read needs, and that none must wait long for.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/interrupt.hpp"
#include "base/result.hpp"

namespace cairn::client {

/// Safe on many threads.
class Speculation {
 public:
  /// Gives the work a sixteenth of a read's timeout. After each failure it passes up four times as many
  /// chances as after the last. Throws only if the caller is interrupted.
  template <class Work>
  void run(Millis timeout, const Work& work) {
    if (++passed_ <= pause_) return;
    const auto tried = attempt([&] {
      const InterruptScope brief(after(std::max<Millis>(timeout / 16, 2s)));
      work();
    });
    if (tried.ok()) return;
    check_interrupt();
    pause_ = 4 * pause_ + first_pause;
    passed_ = 0;
  }

 private:
  static constexpr std::uint64_t first_pause = 32;

  std::atomic<std::uint64_t> pause_ = 0;
  std::atomic<std::uint64_t> passed_ = 0;
};

}  // namespace cairn::client
