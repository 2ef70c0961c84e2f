// Deals a version's packs into shares of nearly equal bytes. Every node that reads the segment table gets the
// same shares, so each pack is in exactly one, wherever and however often a share is drained.
#pragma once

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// A node uploads this many packs at once, however slow the archive is.
constexpr unsigned few_packs = 4;

/// A buffer holds two versions or more. With this much of it undrained as one is written, the next will wait.
constexpr bool drain_is_behind(std::uint64_t unpersisted_bytes, std::uint64_t capacity_bytes) {
  return unpersisted_bytes > capacity_bytes / 3;
}

/// Its segments, in order.
using Pack = std::vector<format::SegmentRef>;

class DrainShare {
 public:
  /// Throws Invalid unless the task's share is one of its shares.
  explicit DrainShare(const DrainTask& task);

  /// Takes all segments of the task's portion, in the table's order.
  void add(const format::SegmentRef& segment);
  /// The share's packs. Small ones come last, so that uploads end together.
  std::vector<Pack> finish();

 private:
  void deal();

  std::uint32_t share_;
  std::uint32_t piece_;
  std::uint32_t pieces_;
  std::vector<std::uint64_t> loads_;
  std::vector<Pack> undealt_;
  std::vector<Pack> own_;
};

}  // namespace cairn::commit
