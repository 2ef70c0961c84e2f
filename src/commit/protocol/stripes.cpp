#include "commit/protocol/stripes.hpp"

#include <algorithm>
#include <ranges>

namespace cairn::commit {
namespace {

constexpr std::uint32_t most_spares = 3;
// Spares may make a stripe take so much more room, and so many more bytes on the links.
constexpr double most_spare_cost = 1 + 1.0 / 16;
// Second slots give back a margin of one. A greater margin needs spares, and gets one for so many slots.
constexpr std::uint32_t slots_per_needed_spare = 3;

std::vector<std::uint32_t> sizes_of(const auto& domains) {
  std::vector<std::uint32_t> sizes;
  sizes.reserve(domains.size());
  for (const auto& [domain, slots] : domains) sizes.push_back(slots.size());
  return sizes;
}

std::uint32_t widest_over(const std::vector<std::uint32_t>& sizes, Protection protection) {
  return sizes.size() >= protection.narrowest() ? best_striping(sizes, protection).width : 0;
}

}  // namespace

bool is_second_slot(const ClusterMap& map, const Group& group, const Slot& slot) {
  const auto rank = [&](const Slot& one) {
    return std::pair(std::ranges::count_if(one, [&](NodeId node) { return !map.up(node); }), &one);
  };
  return !slot.empty() && std::ranges::any_of(group, [&](const Slot& other) {
    return &other != &slot && !other.empty() && other.front() == slot.front() && rank(other) < rank(slot);
  });
}

std::uint32_t spares_among(std::uint32_t slots, Protection protection, bool tight) {
  if (slots <= protection.narrowest()) return 0;
  const std::uint32_t extra = slots - protection.narrowest();
  std::uint32_t spares = protection.margin() > 1
                             ? std::min<std::uint32_t>(protection.margin(), extra / slots_per_needed_spare)
                             : 0;
  while (!tight && spares < std::min(most_spares, extra) &&
         protection.data_part(slots) <= most_spare_cost * protection.data_part(slots - spares - 1))
    ++spares;
  return spares;
}

StripeChoice::StripeChoice(const ClusterMap& map, const Group& group, const Weigh& weigh, bool tight) {
  const Protection protection = map.protection();
  SlotsByDomain all;
  SlotsByDomain away;
  for (std::uint32_t slot = 0; slot < group.size(); ++slot) {
    if (group[slot].empty() || is_second_slot(map, group, group[slot])) continue;
    const Weight weight = weigh(group[slot].front());
    const std::uint32_t domain = map.domains.of(group[slot].front());
    if (weight == Weight::none) continue;
    all[domain].push_back(slot);
    if (weight == Weight::full) domains_[domain].push_back(slot);
    if (weight == Weight::away && away.size() < Protection::left_out) away[domain].push_back(slot);
  }
  if (domains_.size() < protection.narrowest()) return;
  const std::vector<std::uint32_t> sizes = sizes_of(all);
  std::uint32_t wanted = widest_over(sizes, protection);
  // Where each domain has several slots, each shard has a spare already.
  if (std::ranges::min(sizes) == 1)
    wanted = std::min<std::uint32_t>(wanted, sizes.size() - spares_among(sizes.size(), protection, tight));
  if (tight || domains_.size() < wanted) domains_.merge(away);
  width_ = std::min(wanted, widest_over(sizes_of(domains_), protection));
}

StripeChoice::StripeChoice(const ClusterMap& map, const Group& group)
    : StripeChoice(
          map, group, [&](NodeId node) { return map.takes_new_segments(node) ? Weight::full : Weight::none; },
          false) {}

// The domains lie end to end, each as long as its share of the stripes, and `width` points are set one stride
// apart. No domain is longer than the stride, so none gets two.
std::uint16_t StripeChoice::draw(std::uint32_t width, std::uint64_t random) const {
  const Striping striping = striping_of(sizes_of(domains_), width);
  std::uint16_t slots = 0;
  std::uint32_t point = random % striping.rest;
  std::uint32_t end = 0;
  for (const std::vector<std::uint32_t>& domain : domains_ | std::views::values) {
    end += std::min<std::uint32_t>(domain.size() * striping.open, striping.rest);
    if (point >= end) continue;
    slots |= 1U << domain[mix(random + end) % domain.size()];
    point += striping.rest;
  }
  return slots;
}

Seating::Seating(const format::SegmentRef& segment) : segment_(segment) {
  for (std::uint32_t shard = 0; shard < segment.placement.shards(); ++shard)
    seat(segment.slot_of(shard), shard);
}

bool Seating::admits(const ClusterMap& map, std::uint32_t slot, std::uint32_t shard) const {
  const std::optional<NodeId> node = map.node_in(segment_, slot);
  if (!node) return false;
  for (std::uint32_t other = 0; other < widest_stripe; ++other) {
    if (shards_[other].value_or(shard) == shard) continue;
    const std::optional<NodeId> holder = map.node_in(segment_, other);
    if (holder && map.domains.of(*holder) == map.domains.of(*node)) return false;
  }
  return true;
}

}  // namespace cairn::commit
