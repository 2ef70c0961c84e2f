// A segment that has lost more shards than its parity covers still has the frames that lie on the other data
// shards, and an heir may borrow no others. Its remnant is those frames in their places, with gaps between.
// Nodes keep it as a staged copy, from which it drains as a loose segment. See journal/remnants.md.
#pragma once

#include "client/segments/survey.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Throws if a node that holds some of a segment does not give it.
class Remnants {
 public:
  explicit Remnants(Resources& node) : node_(node) {}

  /// Whether the remnant has all of these frames. The finding is their segment's.
  bool has(const format::FrameRef& frames, const client::Survey::Finding& finding);
  /// Sees that some nodes have the remnant of a segment that `has` was asked about, and returns how many do.
  std::size_t keep(const format::SegmentRef& segment);

 private:
  struct Known {
    std::uint32_t held = 0;
    std::vector<std::pair<std::uint32_t, std::uint32_t>> gaps;
  };

  Buffer gather(const format::SegmentRef& segment, std::uint32_t held);

  Resources& node_;
  std::map<format::SegmentRef, Known> known_;
};

}  // namespace cairn::node
