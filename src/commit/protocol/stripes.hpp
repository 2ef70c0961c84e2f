// Chooses a segment's slots within a group, at most one in each failure domain. See
// docs/internals/placement.md.
#pragma once

#include <array>

#include "commit/protocol/cluster_map.hpp"

namespace cairn::commit {

/// Whether the slot's node only stands in there, beside another slot of the group that is its own.
bool is_second_slot(const ClusterMap& map, const Group& group, const Slot& slot);

/// How many of so many slots a stripe leaves as spares. In a `tight` buffer, only those that its margin
/// needs.
std::uint32_t spares_among(std::uint32_t slots, Protection protection, bool tight = false);

class StripeChoice {
 public:
  using Weigh = std::function<Weight(NodeId)>;

  /// Second slots are left out.
  StripeChoice(const ClusterMap& map, const Group& group, const Weigh& weigh, bool tight);
  /// As if all nodes that take new segments were prompt, and there were plenty of room.
  StripeChoice(const ClusterMap& map, const Group& group);

  /// The width for a large segment. 0 if the domains are too few for one data shard.
  std::uint32_t width() const { return width_; }
  /// A bit for each of `width` slots. Over many draws, the nodes are loaded as evenly as the domains allow.
  std::uint16_t draw(std::uint32_t width, std::uint64_t random) const;

 private:
  using SlotsByDomain = std::map<std::uint32_t, std::vector<std::uint32_t>>;

  SlotsByDomain domains_;
  std::uint32_t width_ = 0;
};

/// Which shard each slot of a segment's group has, or may have been sent. It keeps two different shards out
/// of one failure domain. A shard's own slot stays reserved for it, since repair puts it there.
class Seating {
 public:
  explicit Seating(const format::SegmentRef& segment);

  /// Whether that spare may take the shard.
  bool admits(const ClusterMap& map, std::uint32_t slot, std::uint32_t shard) const;
  void seat(std::uint32_t slot, std::optional<std::uint8_t> shard) { shards_.at(slot) = shard; }
  std::optional<std::uint32_t> shard_in(std::uint32_t slot) const { return shards_.at(slot); }

 private:
  format::SegmentRef segment_;
  std::array<std::optional<std::uint8_t>, widest_stripe> shards_;
};

}  // namespace cairn::commit
