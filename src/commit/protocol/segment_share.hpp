// Deals a table's segments into the parts of a repair, so that all have nearly equal bytes. Only the drain
// needs whole packs. Every node must follow the same rule: a change needs a new protocol version.
#pragma once

#include <queue>

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

inline bool is_concerned(const LostSlots& lost, const format::Placement& placement) {
  return lost.empty() || lost.contains(placement.group_number());
}

class SegmentShare {
 public:
  explicit SegmentShare(const Portion& portion, LostSlots lost_slots = {})
      : part_(portion.part), parts_(portion.parts), lost_slots_(std::move(lost_slots)) {
    if (portion.part >= portion.parts)
      fail(Errc::invalid, "a repair has no part {} of {}", part_, portion.parts);
  }

  /// Is asked about every segment of the portion's stretch, in order. Each goes to the lightest part.
  /// Each width is dealt by itself, since the stripes from after a failure are narrower and lack nothing. So
  /// are those that have lost their margin.
  bool takes(const format::SegmentRef& segment) {
    if (!is_concerned(lost_slots_, segment.placement)) return false;
    const auto lost = lost_slots_.find(segment.placement.group_number());
    const bool needy = lost != lost_slots_.end() &&
                       std::cmp_greater(std::popcount<std::uint16_t>(segment.placement.slots & lost->second),
                                        Protection::left_out);
    const std::uint32_t width = needy ? 0 : segment.placement.shards();
    auto& loads = loads_[width];
    while (loads.size() < parts_) loads.emplace(0, loads.size());
    const auto [bytes, turn] = loads.top();
    loads.pop();
    loads.emplace(bytes + segment.length, turn);
    return (turn + std::uint64_t{width} * parts_ / widest_stripe) % parts_ == part_;
  }

 private:
  using Load = std::pair<std::uint64_t, std::uint32_t>;

  std::uint32_t part_;
  std::uint32_t parts_;
  LostSlots lost_slots_;
  std::map<std::uint32_t, std::priority_queue<Load, std::vector<Load>, std::greater<>>> loads_;
};

}  // namespace cairn::commit
