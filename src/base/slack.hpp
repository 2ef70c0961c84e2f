#pragma once

#include <algorithm>

#include "base/clock.hpp"

namespace cairn {

/// A simulator raises this before it starts, to give a few nodes the timers of many.
inline std::size_t least_silence_factor = 1;

/// How long a silence may last among so many nodes, if it may last `limit` in a small cluster. Among hundreds
/// some host is always late, and each false alarm moves so many ranks that it causes the next.
/// See journal/many-nodes.md.
inline Millis silence_among(std::size_t nodes, Millis limit) {
  return limit * static_cast<int>(std::clamp<std::size_t>(nodes / 64, least_silence_factor, 4));
}

}  // namespace cairn
