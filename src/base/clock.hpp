#pragma once

#include <cairn/types.hpp>

#include <algorithm>
#include <chrono>

namespace cairn {

using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using namespace std::chrono_literals;

/// The instant that lies `wait` ahead. Millis::max() is safe to pass.
inline Instant after(Millis wait) { return Clock::now() + std::min<Millis>(wait, std::chrono::years(50)); }

/// The time left until `deadline`, never negative.
inline Millis until(Instant deadline) {
  return std::max(0ms, std::chrono::ceil<Millis>(deadline - Clock::now()));
}

}  // namespace cairn
