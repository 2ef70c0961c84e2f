#pragma once

#include <algorithm>
#include <functional>
#include <thread>

#include "base/clock.hpp"

namespace cairn::client {

/// Asks until `done`, more rarely the longer it takes. Returns false if `limit` passed first.
inline bool poll(Millis limit, const std::function<bool()>& done) {
  const Instant began = Clock::now();
  const Instant end = after(limit);
  while (!done()) {
    if (until(end) == 0ms) return false;
    const Millis pause = std::clamp(std::chrono::ceil<Millis>(Clock::now() - began) / 20, 2ms, 200ms);
    std::this_thread::sleep_for(std::min(pause, until(end)));
  }
  return true;
}

}  // namespace cairn::client
