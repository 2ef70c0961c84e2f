// Completes a range of which other reads have already fetched parts, so the archive sends no byte twice.
#pragma once

#include "node/staging/fetch_cache.hpp"

namespace cairn::node {

/// Safe on many threads.
class SegmentPatchwork {
 public:
  /// Returns whole frames from the archive, or throws.
  using Fetch = std::function<Buffer(const format::FrameRef&)>;

  explicit SegmentPatchwork(FetchCache& cache) : cache_(cache) {}

  /// The range's bytes in order, or none if it had better be fetched whole. `known` was overlapping it before
  /// its load began, so no two loads wait for each other. `here` is called on this thread, for the longest
  /// gap, and its failure is passed on. `beside` is called on others, perhaps after the return.
  std::vector<Buffer> complete(const format::FrameRef& range, std::span<const format::FrameRef> known,
                               const Fetch& here, const Fetch& beside);
  void stop() { gaps_.stop(); }

 private:
  FetchCache& cache_;
  Pool gaps_{64};
};

}  // namespace cairn::node
