#include "commit/protocol/stripes.hpp"

#include <algorithm>
#include <numeric>

namespace cairn::commit {
namespace {

// Reliefs may cost a stripe one such part of its data shards. More would add too much parity.
constexpr std::uint32_t parts_of_a_stripe = 4;

}  // namespace

bool is_second_slot(const ClusterMap& map, const Group& group, const Slot& slot) {
  const auto rank = [&](const Slot& one) {
    return std::pair(std::ranges::count_if(one, [&](NodeId node) { return !map.up(node); }), &one);
  };
  return !slot.empty() && std::ranges::any_of(group, [&](const Slot& other) {
    return &other != &slot && !other.empty() && other.front() == slot.front() && rank(other) < rank(slot);
  });
}

StripeChoice::StripeChoice(const ClusterMap& map, const Group& group,
                           const std::function<bool(NodeId)>& wanted)
    : protection_(map.protection()) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> by_domain;
  for (std::uint32_t slot = 0; slot < group.size(); ++slot) {
    if (group[slot].empty() || is_second_slot(map, group, group[slot])) continue;
    const NodeId node = group[slot].front();
    if (!map.takes_new_segments(node) || !wanted(node)) continue;
    by_domain[map.domains.of(node)].push_back(slot);
    if (map.nodes[node].relief > 0) reliefs_[slot] = map.nodes[node].relief;
  }
  for (auto& [domain, slots] : by_domain) domains_.push_back(std::move(slots));
  measure();
}

void StripeChoice::measure() {
  std::erase(domains_, std::vector<std::uint32_t>());
  sizes_.clear();
  for (const std::vector<std::uint32_t>& domain : domains_) sizes_.push_back(domain.size());
  width_ = sizes_.size() >= protection_.narrowest() ? best_striping(sizes_, protection_).width : 0;
}

// The reliefs lie end to end as the domains do below, so all stripes lose about equally many slots.
StripeChoice StripeChoice::without_relieved(std::uint64_t random) const {
  StripeChoice rest = *this;
  const std::uint32_t most =
      protection_.data_shards(std::reduce(sizes_.begin(), sizes_.end())) / parts_of_a_stripe;
  if (most == 0) return rest;
  std::uint32_t total = 0;
  for (const auto& [slot, relief] : reliefs_) total += relief;
  const auto stride = std::max<std::uint32_t>(100, divide_up(total, most));
  std::uint32_t point = random % stride;
  for (std::uint32_t end = 0; const auto& [slot, relief] : reliefs_) {
    end += relief;
    if (point >= end) continue;
    for (std::vector<std::uint32_t>& domain : rest.domains_) std::erase(domain, slot);
    point += stride;
  }
  rest.measure();
  return rest;
}

std::uint16_t StripeChoice::draw(std::uint32_t width, std::uint64_t random) const {
  if (width == width_ && !reliefs_.empty()) {
    const StripeChoice rest = without_relieved(mix(random));
    if (rest.width_ + protection_.data_shards(width) / parts_of_a_stripe >= width)
      return rest.draw_evenly(std::min(rest.width_, width), random);
  }
  return draw_evenly(width, random);
}

// The domains lie end to end, each as long as its share of the stripes, and `width` points are set one stride
// apart. No domain is longer than the stride, so none gets two.
std::uint16_t StripeChoice::draw_evenly(std::uint32_t width, std::uint64_t random) const {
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
