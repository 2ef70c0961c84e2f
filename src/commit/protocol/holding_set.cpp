#include "commit/protocol/holding_set.hpp"

#include <algorithm>

namespace cairn::commit {

int spare_nodes(const Holding& holding, std::uint16_t live) {
  // The slots of each node that has several, and so takes several shards with it.
  std::vector<std::uint16_t> shared;
  std::uint16_t seen = 0;
  for (auto one = holding.holders.begin(); one != holding.holders.end(); ++one) {
    std::uint16_t slots = 0;
    for (auto other = one; other != holding.holders.end(); ++other) {
      if (other->node == one->node) slots |= 1U << other->slot;
    }
    if (std::popcount(slots) > 1 && (slots & seen) == 0) shared.push_back(slots);
    seen |= slots;
  }
  const int parity = static_cast<int>(holding.placement.protection().parity);
  const auto spare_of = [&](std::uint16_t stripe) {
    const auto shards_in = [&](std::uint32_t slots) { return std::popcount(slots & stripe & live); };
    int left = parity - std::popcount(static_cast<std::uint16_t>(stripe & ~live));
    if (left <= 0) return left;
    std::ranges::sort(shared, std::greater(), shards_in);
    int nodes = 0;
    for (const std::uint16_t slots : shared) {
      if (shards_in(slots) <= 1) break;
      if (shards_in(slots) > left) return nodes;
      left -= shards_in(slots);
      ++nodes;
    }
    return nodes + left;
  };
  if (holding.stripes.empty()) return spare_of(holding.placement.slots);
  int least = parity;
  for (const std::uint16_t stripe : holding.stripes) least = std::min(least, spare_of(stripe));
  return least;
}

int spare_nodes(const Holding& holding) {
  std::uint16_t held = 0;
  for (const Holder& holder : holding.holders) held |= 1U << holder.slot;
  return spare_nodes(holding, held);
}

bool HoldingSet::Joined::agrees_with(const Joined& other) const {
  for (std::size_t slot = 0; slot < widest_stripe; ++slot) {
    if (((slots & other.slots) >> slot & 1) != 0 && holders[slot] != other.holders[slot]) return false;
  }
  return true;
}

HoldingSet::Joined HoldingSet::Joined::of(const Holding& holding) {
  Joined given{holding.placement.slots};
  for (const Holder& holder : holding.holders) given.holders.at(holder.slot) = holder;
  return given;
}

bool HoldingSet::covers(const Holding& holding) const {
  const auto group = groups_.find({holding.placement.group_number(), holding.placement.protection()});
  const Joined given = Joined::of(holding);
  return group != groups_.end() && std::ranges::any_of(group->second, [&](const Joined& known) {
           const auto within = [&](std::uint16_t slots) {
             return std::ranges::any_of(known.stripes,
                                        [&](std::uint16_t wider) { return (slots & ~wider) == 0; });
           };
           return known.agrees_with(given) &&
                  (holding.stripes.empty() ? within(given.slots)
                                           : std::ranges::all_of(holding.stripes, within));
         });
}

void HoldingSet::add(const Holding& holding) {
  const Joined given = Joined::of(holding);
  std::vector<Joined>& group = groups_[{holding.placement.group_number(), holding.placement.protection()}];
  const auto fitting = std::ranges::find_if(group, std::bind_front(&Joined::agrees_with, &given));
  Joined& into = fitting != group.end() ? *fitting : group.emplace_back();
  into.slots |= given.slots;
  for (const Holder& holder : holding.holders) into.holders[holder.slot] = holder;
  into.stripes.insert(holding.stripes.begin(), holding.stripes.end());
  if (holding.stripes.empty()) into.stripes.insert(given.slots);
}

std::vector<Holding> HoldingSet::joined() const {
  std::vector<Holding> all;
  for (const auto& [key, group] : groups_) {
    for (const Joined& one : group) {
      Holding& holding = all.emplace_back(format::Placement::of(key.first, one.slots, key.second));
      for (const std::optional<Holder>& holder : one.holders) {
        if (holder) holding.holders.push_back(*holder);
      }
      if (one.stripes.size() > 1) holding.stripes.assign(one.stripes.begin(), one.stripes.end());
    }
  }
  return all;
}

}  // namespace cairn::commit
