#include "commit/protocol/cluster_map.hpp"

namespace cairn::commit {
namespace {

void restamp(ClusterMap& map) {
  ++map.stamp.serial;
  map.stamp.groups = 1 + map.founding;
  for (const char byte : serial::encode(map.groups) + serial::encode(map.members))
    map.stamp.groups = mix(map.stamp.groups + static_cast<std::uint8_t>(byte));
}

}  // namespace

std::span<const NodeId> ClusterMap::holders(const format::SegmentRef& segment, std::uint32_t shard) const {
  if (segment.placement.group_number() >= groups.size()) return {};
  const Group& group = groups[segment.placement.group_number()];
  const std::uint32_t slot = segment.slot_of(shard);
  return slot < group.size() ? std::span(group[slot]) : std::span<const NodeId>();
}

std::vector<NodeId> ClusterMap::down_nodes() const {
  std::vector<NodeId> down = present_nodes(members);
  std::erase_if(down, [this](NodeId node) { return up(node); });
  return down;
}

void ClusterMap::set_groups(std::vector<Group> changed) {
  groups = std::move(changed);
  restamp(*this);
}

void ClusterMap::set_members(Membership changed) {
  members = std::move(changed);
  nodes.resize(members.size());
  domains = domains_of(members);
  restamp(*this);
}

ClusterMap ClusterMap::news_for(const MapStamp& known) const {
  return known.groups == stamp.groups ? ClusterMap{stamp, coordinator, nodes} : *this;
}

bool ClusterMap::update(ClusterMap news) {
  if (news.stamp <= stamp || (news.groups.empty() && news.stamp.groups != stamp.groups)) return false;
  if (news.groups.empty()) {
    news.groups = std::move(groups);
    news.members = std::move(members);
    news.domains = std::move(domains);
    news.founding = founding;
  }
  *this = std::move(news);
  return true;
}

}  // namespace cairn::commit
