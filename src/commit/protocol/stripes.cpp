#include "commit/protocol/stripes.hpp"

#include <algorithm>

namespace cairn::commit {

bool is_second_slot(const ClusterMap& map, const Group& group, const Slot& slot) {
  const auto rank = [&](const Slot& one) {
    return std::pair(std::ranges::count_if(one, [&](NodeId node) { return !map.up(node); }), &one);
  };
  return !slot.empty() && std::ranges::any_of(group, [&](const Slot& other) {
    return &other != &slot && !other.empty() && other.front() == slot.front() && rank(other) < rank(slot);
  });
}

StripeChoice::StripeChoice(const ClusterMap& map, const Group& group,
                           const std::function<bool(NodeId)>& wanted) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> by_domain;
  for (std::uint32_t slot = 0; slot < group.size(); ++slot) {
    if (group[slot].empty() || is_second_slot(map, group, group[slot])) continue;
    const NodeId node = group[slot].front();
    if (map.takes_new_segments(node) && wanted(node)) by_domain[map.domains.of(node)].push_back(slot);
  }
  for (auto& [domain, slots] : by_domain) {
    sizes_.push_back(slots.size());
    domains_.push_back(std::move(slots));
  }
  if (sizes_.size() > limits::parity_shards) width_ = best_striping(sizes_).width;
}

// The domains lie end to end, each as long as its share of the stripes, and `width` points are set one stride
// apart. No domain is longer than the stride, so none gets two.
std::uint16_t StripeChoice::draw(std::uint32_t width, std::uint64_t random) const {
  const Striping striping = striping_of(sizes_, width);
  std::uint16_t slots = 0;
  std::uint32_t point = random % striping.rest;
  std::uint32_t end = 0;
  for (const std::vector<std::uint32_t>& domain : domains_) {
    end += std::min<std::uint32_t>(domain.size() * striping.open, striping.rest);
    if (point >= end) continue;
    slots |= 1U << domain[mix(random + end) % domain.size()];
    point += striping.rest;
  }
  return slots;
}

}  // namespace cairn::commit
