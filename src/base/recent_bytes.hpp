#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.hpp"

namespace cairn {

/// The bytes that arrived within a span of time. A window of that size grows with each round trip until the
/// source is the limit, and then queues no more than that span there. Not safe on several threads.
class RecentBytes {
 public:
  explicit RecentBytes(Millis span) : span_(span) {}

  void add(std::uint64_t bytes, Instant now) {
    arrivals_.emplace_back(now, bytes);
    sum_ = sum(now) + bytes;
  }

  std::uint64_t sum(Instant now) {
    for (; !arrivals_.empty() && now - arrivals_.front().first > span_; arrivals_.pop_front())
      sum_ -= arrivals_.front().second;
    return sum_;
  }

 private:
  Millis span_;
  std::deque<std::pair<Instant, std::uint64_t>> arrivals_;
  std::uint64_t sum_ = 0;
};

}  // namespace cairn
