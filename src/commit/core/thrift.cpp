#include "commit/core/thrift.hpp"

#include <algorithm>
#include <cmath>

#include "commit/protocol/stripes.hpp"

namespace cairn::commit {
namespace {

// Nodes take this part of the limit beyond their grants.
constexpr double slack = 1.0 / 24;
// The same with what a tight buffer saves by leaving no spares.
constexpr double slack_with_spares = 1.0 / 16;
// What detours are taken to waste, unless one node at half speed would waste more.
constexpr double detours_waste = 1.0 / 12;
// A version that is foreseen to need less than this has room for its waste.
constexpr double large_version = 0.75;
// Up to this, two versions may fit only without waste. Otherwise each is read back before the next commits.
constexpr double about_half = 0.58;
// A step takes time for each node only when the demand has changed by one such part of the limit.
constexpr double fill_steps = 256;

enum class Pace : std::uint8_t { down, hung, slow, usual };

/// The data that domains of these sizes can hold, in units of one node's room.
double data_room(std::vector<std::uint32_t> sizes, Protection protection) {
  std::erase(sizes, 0);
  return sizes.size() >= protection.narrowest() ? data_nodes(best_striping(sizes, protection), protection)
                                                : 0;
}

}  // namespace

// Its rack's other nodes take an absent node's shards, and so can be full long before the rest.
void Thrift::measure(const ClusterMap& map) {
  std::vector<NodeId> takers;
  std::vector<std::uint32_t> sizes(map.nodes.size());
  for (NodeId id = 0; id < map.nodes.size(); ++id) {
    if (map.members[id].active() && !map.avoided(id)) ++sizes.at(map.domains.of(takers.emplace_back(id)));
  }
  const double whole = data_room(sizes, map.protection());
  std::map<std::uint32_t, double> by_size;
  costs_.assign(map.nodes.size(), 0);
  highest_cost_ = 0;
  for (const NodeId id : takers) {
    const auto [cost, fresh] = by_size.try_emplace(sizes[map.domains.of(id)], 1);
    if (fresh && whole > 0) {
      std::vector<std::uint32_t> rest = sizes;
      --rest[map.domains.of(id)];
      cost->second -= data_room(std::move(rest), map.protection()) / whole;
    }
    costs_[id] = cost->second;
    highest_cost_ = std::max(highest_cost_, cost->second);
  }
  const std::uint32_t width = map.domains.striping(takers).width;
  const bool saves = spares_among(width, map.protection()) > spares_among(width, map.protection(), true);
  allowed_waste_ = saves ? slack_with_spares : slack;
}

void Thrift::weigh(const Demand& demand, std::uint64_t shape, ClusterMap& map,
                   const std::function<bool(NodeId)>& waits) {
  const auto part = [&](std::uint64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(std::max<std::uint64_t>(demand.limit, 1));
  };
  const bool two_barely_fit = part(demand.last) > 0.5 && part(demand.last) < about_half;
  const double fill = part(demand.foreseen) > large_version || two_barely_fit
                          ? 1
                          : std::min(std::floor(part(demand.open) * fill_steps) / fill_steps, 1.0);
  const bool reshaped = std::exchange(measured_at_, shape) != shape;
  if (reshaped) measure(map);
  if (std::exchange(weighed_fill_, fill) == fill && !reshaped) return;

  // Only one absent node keeps its slot. With a wider margin, the stripes go on around a second one even in a
  // tight buffer, so that waste leaves half as much for the time before.
  const bool waste_goes_on = map.protection().margin() > 1 && map.down_nodes().size() > Protection::left_out;
  const double pressure = waste_goes_on ? std::min(2 * fill, 1.0) : fill;
  // Its stripes also keep their spares, and so go around the first one until then, whether it is needed or
  // not.
  const auto is_missed = [&](NodeId id) { return fill * costs_[id] > slack; };
  const bool tight = pressure * std::max(detours_waste, highest_cost_ / 2) > slack ||
                     (map.protection().margin() > 1 && std::ranges::any_of(map.down_nodes(), is_missed));
  bool changed = std::exchange(map.tight, tight) != tight;
  // Those that are gone around add up, so they are needed one at a time. Any other may be next.
  const auto pace_of = [&](NodeId id) {
    if (!map.up(id)) return Pace::down;
    return !map.slow(id) ? Pace::usual : waits(id) ? Pace::hung : Pace::slow;
  };
  double lost = 0;
  std::uint32_t left_out = 0;
  for (const Pace pace : {Pace::down, Pace::hung, Pace::slow, Pace::usual}) {
    for (NodeId id = 0; id < map.nodes.size(); ++id) {
      if (pace_of(id) != pace) continue;
      // Writers wait for the needed nodes that a stripe cannot leave out, and would gain no room by a hung
      // one.
      const bool needed = pressure * (lost + costs_[id]) > allowed_waste_ &&
                          (pace != Pace::hung || left_out < Protection::left_out);
      if (pace != Pace::usual && !needed) lost += costs_[id];
      if (pace <= Pace::hung && needed && costs_[id] > 0) ++left_out;
      changed |= std::exchange(map.nodes[id].needed, needed) != needed;
    }
  }
  if (changed) ++map.stamp.serial;
}

}  // namespace cairn::commit
