#include "commit/cluster_map.hpp"

#include <algorithm>
#include <numeric>

namespace cairn::commit {
namespace {

constexpr std::uint32_t group_width = limits::data_shards + limits::parity_shards;
constexpr std::size_t remembered_holders = 4;

void put_first(Slot& slot, NodeId node) {
  std::erase(slot, node);
  slot.insert(slot.begin(), node);
  if (slot.size() > remembered_holders) slot.pop_back();
}

// A node may stand in only one slot of a group, past holders included, or it could hold two shards of a
// segment.
bool may_hold(const Group& group, const Slot& slot, NodeId node) {
  return std::ranges::none_of(
      group, [&](const Slot& other) { return &other != &slot && std::ranges::count(other, node) > 0; });
}

}  // namespace

std::span<const NodeId> ClusterMap::holders(const format::SegmentRef& segment, std::uint32_t shard) const {
  if (segment.placement.group >= groups.size()) return {};
  const Group& group = groups[segment.placement.group];
  const std::uint32_t slot = segment.slot_of(shard);
  return slot < group.size() ? std::span(group[slot]) : std::span<const NodeId>();
}

void ClusterMap::set_groups(std::vector<Group> changed) {
  groups = std::move(changed);
  ++stamp.serial;
  stamp.groups = 1;
  for (const char byte : serial::encode(groups))
    stamp.groups = mix(stamp.groups + static_cast<std::uint8_t>(byte));
}

ClusterMap ClusterMap::news_for(const MapStamp& known) const {
  return known.groups == stamp.groups ? ClusterMap{stamp, coordinator, nodes} : *this;
}

bool ClusterMap::update(ClusterMap news) {
  if (news.stamp <= stamp || (news.groups.empty() && news.stamp.groups != stamp.groups)) return false;
  if (news.groups.empty()) news.groups = std::move(groups);
  *this = std::move(news);
  return true;
}

std::vector<Group> first_groups(std::uint32_t nodes) {
  // Scattered offsets make a node share groups with many others, which spreads its repair.
  std::vector<NodeId> offsets(nodes);
  std::iota(offsets.begin(), offsets.end(), 0);
  if (nodes > group_width) {
    std::ranges::sort(offsets, {}, [](NodeId offset) { return mix(offset); });
    offsets.resize(group_width);
  }
  std::vector<Group> groups(nodes > group_width ? nodes : 1);
  for (NodeId first = 0; first < groups.size(); ++first) {
    for (const NodeId offset : offsets) groups[first].push_back({(first + offset) % nodes});
  }
  return groups;
}

std::vector<Group> regroup(std::vector<Group> groups, const std::vector<NodeView>& nodes,
                           const std::function<bool(NodeId)>& long_dead) {
  const std::vector<Group> first = first_groups(nodes.size());
  std::vector<std::uint32_t> load(nodes.size());
  for (const Group& group : groups) {
    for (const Slot& slot : group) ++load[slot.front()];
  }
  for (std::size_t g = 0; g < groups.size(); ++g) {
    for (std::size_t s = 0; s < groups[g].size(); ++s) {
      Slot& slot = groups[g][s];
      const auto fit = [&](NodeId node) { return nodes[node].up && may_hold(groups[g], slot, node); };
      std::optional<NodeId> next;
      if (const NodeId own = first[g][s].front(); own != slot.front() && fit(own)) {
        next = own;
      } else if (long_dead(slot.front())) {
        for (NodeId node = 0; node < nodes.size(); ++node) {
          if (fit(node) && (!next || load[node] < load[*next])) next = node;
        }
      }
      if (!next) continue;
      --load[slot.front()];
      ++load[*next];
      put_first(slot, *next);
    }
  }
  return groups;
}

}  // namespace cairn::commit
