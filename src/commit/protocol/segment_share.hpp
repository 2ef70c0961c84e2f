// Deals a table's segments into the parts of a repair, so that all have nearly equal bytes. Only the drain
// needs whole packs. Every node must follow the same rule: a change needs a new protocol version.
#pragma once

#include <queue>

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

class SegmentShare {
 public:
  explicit SegmentShare(const Portion& portion) : part_(portion.part) {
    if (portion.part >= portion.parts)
      fail(Errc::invalid, "a repair has no part {} of {}", part_, portion.parts);
    for (std::uint32_t part = 0; part < portion.parts; ++part) loads_.emplace(0, part);
  }

  /// Is asked about every segment of the portion's stretch, in order. Each goes to the lightest part.
  bool takes(const format::SegmentRef& segment) {
    const auto [bytes, part] = loads_.top();
    loads_.pop();
    loads_.emplace(bytes + segment.length, part);
    return part == part_;
  }

 private:
  using Load = std::pair<std::uint64_t, std::uint32_t>;

  std::uint32_t part_;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads_;
};

}  // namespace cairn::commit
