// Sums up who holds the shards of many segments, in a few bytes for each distinct placement.
#pragma once

#include <array>

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// How many more nodes its worst-off segment could lose, if only the `live` slots have their shards. That is
/// the parity when it is whole on distinct nodes, and negative when it cannot be read.
int spare_nodes(const Holding& holding, std::uint16_t live);
/// With all of its holders.
int spare_nodes(const Holding& holding);
inline bool has_margin(const Holding& holding) {
  return spare_nodes(holding) >= holding.placement.protection().margin();
}

/// Joins the holdings of a group that agree on every slot that they share. Nothing is lost by that: each
/// segment's holders still follow from its slots.
class HoldingSet {
 public:
  void add(const Holding& holding);
  void add(const std::vector<Holding>& holdings) {
    for (const Holding& holding : holdings) add(holding);
  }
  /// Whether each of its segments lies on holders of one segment here, and so is safe whenever that is.
  bool covers(const Holding& holding) const;
  std::vector<Holding> joined() const;

 private:
  struct Joined {
    std::uint16_t slots = 0;
    std::array<std::optional<Holder>, widest_stripe> holders;
    std::set<std::uint16_t> stripes;

    static Joined of(const Holding& holding);
    bool agrees_with(const Joined& other) const;
  };

  /// By group, and by the protection of its stripes.
  std::map<std::pair<std::uint16_t, Protection>, std::vector<Joined>> groups_;
};

}  // namespace cairn::commit
