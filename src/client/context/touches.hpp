#pragma once

#include <atomic>
#include <cstddef>

namespace cairn::client {

/// How often a reader has lately wanted a little of some frames.
struct Touches {
  explicit Touches(std::size_t bytes) : stored_bytes(bytes) {}

  const std::size_t stored_bytes;
  mutable std::atomic<unsigned> count = 1;
};

/// About that of the decoded frames, so they are counted for as long as a cache could have kept them.
inline std::size_t memory_of(const Touches& touches) { return touches.stored_bytes * 3 / 2; }

}  // namespace cairn::client
