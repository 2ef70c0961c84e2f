#include "commit/ledger/groups.hpp"

#include <algorithm>
#include <numeric>
#include <span>

#include "commit/protocol/stripes.hpp"

namespace cairn::commit {
namespace {

// Of a slot whose unpersisted shards have all moved. Until then, none is forgotten.
constexpr std::size_t remembered_holders = 4;

bool lists(const Slot& slot, NodeId node) { return std::ranges::count(slot, node) > 0; }
bool holds(NodeId node, const Slot& slot) { return !slot.empty() && slot.front() == node; }

// Spaces out the nodes of each domain, so that any run of neighbours has as many domains as it can.
std::vector<NodeId> interleave(std::vector<NodeId> nodes, const Domains& domains) {
  std::map<std::uint32_t, double> sizes;
  std::map<std::uint32_t, double> seen;
  std::map<NodeId, std::pair<double, std::uint32_t>> places;
  for (const NodeId node : nodes) ++sizes[domains.of(node)];
  for (const NodeId node : nodes) {
    const std::uint32_t domain = domains.of(node);
    places[node] = {(seen[domain]++ + 0.5) / sizes[domain], domain};
  }
  std::ranges::sort(nodes, {}, [&](NodeId node) { return places[node]; });
  return nodes;
}

class Regrouping {
 public:
  Regrouping(const ClusterMap& map, bool moved, LentSlots& lent)
      : map_(map),
        moved_(moved),
        lent_(lent),
        active_(active_nodes(map.members)),
        groups_(map.groups),
        load_(map.members.size()) {
    for (Group& group : groups_) {
      for (Slot& slot : group) {
        // A former holder does not move up if it has another slot by now.
        const bool vacant = !slot.empty() && map.members[slot.front()].retired();
        std::erase_if(slot, [&](NodeId node) {
          const auto has_other = [&](const Slot& other) { return &other != &slot && holds(node, other); };
          return map.members[node].retired() || (vacant && std::ranges::any_of(group, has_other));
        });
        if (moved && slot.size() > remembered_holders) slot.resize(remembered_holders);
        if (!slot.empty()) ++load_[slot.front()];
      }
    }
    if (active_.size() > widest_stripe) groups_.resize(std::max(groups_.size(), active_.size()));
    for (const NodeId node : active_) {
      ++domain_sizes_[map.domains.of(node)];
      if (!map.up(node)) continue;
      const auto predecessor = map.members[node].replaces;
      if (predecessor) successors_[*predecessor] = node;
      // It could not take its predecessor's slots beside one of its own, so it gets none before that leaves.
      (predecessor && map.members[*predecessor].active() ? waiting_ : candidates_).push_back(node);
    }
  }

  void relieve(const std::function<bool(NodeId)>& long_dead, bool by_successors) {
    for (Group& group : groups_) {
      for (Slot& slot : group) {
        if (slot.empty() || (map_.members[slot.front()].active() && !long_dead(slot.front()))) continue;
        const auto successor = successors_.find(slot.front());
        const auto rank = [&](NodeId node) { return std::pair(!lists(slot, node), load_[node]); };
        const auto fit = [&](NodeId node) { return may_take(group, slot, node); };
        if (successor != successors_.end() && fit(successor->second)) {
          give(slot, successor->second);
        } else if (const auto node = by_successors ? std::nullopt : best(fit, rank)) {
          give(slot, *node);
        } else if (!by_successors && long_dead(slot.front())) {
          // The only spare may have stood in for another slot before. What it still has of that counts for
          // nothing.
          const auto spare = [&](NodeId other) { return may_take(group, slot, other, 1); };
          if (const auto last_resort = best(spare, rank)) give(slot, *last_resort);
        }
      }
    }
  }

  // A segment whose two lost shards are rebuilt on two nodes that have one each still survives any failure.
  void stand_in(Group& group, const std::set<NodeId>& missed, const Spaces& spaces) {
    for (const bool as_second : {false, true}) {
      std::vector<Slot*> lacking;
      for (Slot& slot : group) {
        if (!slot.empty() && missed.contains(slot.front())) lacking.push_back(&slot);
      }
      const auto elsewhere = [&](const Slot* slot) {
        return !same_domain(slot->front(), lacking.front()->front());
      };
      const auto second = [&](const Slot& slot) { return is_second_slot(map_, group, slot); };
      if (lacking.empty() ||
          (std::ranges::none_of(lacking, elsewhere) && std::ranges::none_of(group, second)))
        return;
      if (as_second && !writable(group)) return;
      // Only a node that is a whole domain may have two shards of a segment, so that spare_shards sees it.
      const std::vector<NodeId> present = present_nodes(map_.members);
      const bool lone = map_.domains.sizes(present).size() == present.size();
      // Spares need only half of the shards, and share them among all nodes.
      if (as_second && lone && spaces.spares_untried &&
          std::cmp_greater_equal(spares_among(group.size(), map_.protection(), map_.tight),
                                 map_.protection().margin()))
        return;
      for (Slot* slot : lacking) {
        const auto fit = [&](NodeId node) {
          return as_second ? slots_of(group, node) == 1 && (lone || same_domain(slot->front(), node))
                           : may_take(group, *slot, node, 1);
        };
        const auto rank = [&](NodeId node) {
          return std::tuple(as_second && spaces.emptier.contains(node), map_.avoided(node), map_.slow(node),
                            !may_take(group, *slot, node), !lists(*slot, node), load_[node]);
        };
        const auto node = best(fit, rank);
        if (!node) continue;
        if (as_second) lent_.try_emplace(place_of(group, *slot), slot->front());
        give(*slot, *node);
      }
    }
  }

  // In any other slot, a node would need room for all of its shards again.
  void return_lent() {
    for (const auto& [place, owner] : LentSlots(lent_)) {
      if (place.first >= groups_.size() || place.second >= groups_[place.first].size()) continue;
      Group& group = groups_[place.first];
      Slot& slot = group[place.second];
      const auto is_its_own = [&](const Slot& other) {
        return holds(owner, other) && !lent_.contains(place_of(group, other));
      };
      if (lists(slot, owner) && std::ranges::none_of(group, is_its_own)) {
        // It may still have a second slot that it had beside this one.
        const bool fits = slots_of(group, owner) == 1 || may_take(group, slot, owner, 1);
        if (!fits || !lists(candidates_, owner)) continue;
        give(slot, owner);
      }
      lent_.erase(place);
    }
  }

  void part_second_slots(Group& group) {
    for (const bool to_former : {true, false}) {
      for (Slot& slot : group) {
        if (slot.empty() || slots_of(group, slot.front()) == 1) continue;
        const auto fit = [&](NodeId node) {
          return (to_former ? lists(slot, node) : is_second_slot(map_, group, slot)) &&
                 may_take(group, slot, node, 1);
        };
        if (const auto node = best(fit, [&](NodeId other) { return load_[other]; })) {
          lent_.erase(place_of(group, slot));
          give(slot, *node);
        }
      }
    }
  }

  void make_room(Group& group, Slot& slot, const std::set<NodeId>& unused) {
    const auto fit = [&](NodeId node) { return !map_.avoided(node) && may_take(group, slot, node); };
    if (const auto node = best(fit, [&](NodeId other) { return load_[other]; })) return give(slot, *node);
    // With no spare, it trades slots with an unused node. Both stay listed, for shards that are under way.
    for (Slot& other : group) {
      if (other.size() != 1 || !unused.contains(other.front())) continue;
      const NodeId node = other.front();
      other.clear();
      const bool fits = fit(node);
      other = {node};
      if (!fits) continue;
      give(other, slot.front());
      return give(slot, node);
    }
  }

  // No unpersisted segment uses a slot that is empty or new, so any domain may have it.
  void widen(std::size_t number) {
    Group& group = groups_[number];
    // A node that has only just lost its slot still has the shards.
    const auto has_shards = [&](NodeId node) {
      return !moved_ || slots_of(group, node) > 0 ||
             (number < map_.groups.size() && slots_of(map_.groups[number], node) > 0);
    };
    const auto fit = [&](NodeId node) {
      return std::ranges::none_of(group,
                                  [&](const Slot& slot) { return lists(slot, node) && has_shards(node); });
    };
    const auto rank = [&](NodeId node) {
      return std::tuple(fellows(group, node), load_[node], mix(number << 32 | node));
    };
    for (std::size_t place = 0; place < widest_stripe; ++place) {
      if (place < group.size() && !group[place].empty()) continue;
      const auto node = best(fit, rank);
      if (!node) return;
      for (Slot& slot : group) std::erase(slot, *node);
      give(place < group.size() ? group[place] : group.emplace_back(), *node);
    }
  }

  void give_back(Group& group) {
    for (Slot& slot : group) {
      const auto fit = [&](NodeId node) {
        return map_.takes_shards(node) && eases(slot, node) && may_take(group, slot, node);
      };
      if (const auto node = std::ranges::find_if(slot, fit); node != slot.end()) give(slot, *node);
    }
  }

  // Moves one slot at most, so that an open version's receipts still count for enough shards.
  void balance(Group& group, bool across_domains) {
    const auto idlest =
        best([&](NodeId node) { return !map_.avoided(node); }, [&](NodeId node) { return load_[node]; });
    std::vector<Slot*> slots;
    for (Slot& slot : group) {
      if (idlest && !slot.empty() && eases(slot, *idlest)) slots.push_back(&slot);
    }
    std::ranges::sort(slots, std::greater(),
                      [&](const Slot* slot) { return std::pair(load_[slot->front()], slot); });
    for (Slot* slot : slots) {
      const auto fit = [&](NodeId node) {
        const bool crosses = across_domains && !same_domain(slot->front(), node);
        return eases(*slot, node) && (crosses ? may_cross(group, *slot, node) : may_take(group, *slot, node));
      };
      if (const auto node = best(fit, [&](NodeId node) { return load_[node]; })) return give(*slot, *node);
    }
    if (across_domains) even_out_domains(group);
  }

  // A domain that has a whole slot too many or too few would make the group's stripes narrow or uneven.
  void even_out_domains(Group& group) {
    const std::ptrdiff_t whole = std::ssize(active_);
    if (std::ranges::all_of(candidates_, [&](NodeId node) { return std::abs(excess(group, node)) < whole; }))
      return;
    for (Slot& slot : group) {
      if (slot.empty()) continue;
      const std::ptrdiff_t over = excess(group, slot.front());
      const auto fit = [&](NodeId node) {
        return over > 0 && !map_.avoided(node) && (over >= whole || excess(group, node) <= -whole) &&
               may_cross(group, slot, node);
      };
      if (const auto node = best(fit, [&](NodeId other) { return load_[other]; })) return give(slot, *node);
    }
  }

  std::vector<Group> run(const std::function<bool(NodeId)>& long_dead, const Spaces& spaces,
                         const std::set<NodeId>& missed) {
    relieve(long_dead, true);
    return_lent();
    for (Group& group : groups_) part_second_slots(group);
    relieve(long_dead, false);
    for (Group& group : groups_) stand_in(group, missed, spaces);
    for (const NodeId node : spaces.cramped) {
      for (Group& group : groups_) {
        const auto slot = std::ranges::find_if(group, std::bind_front(holds, node));
        if (slot != group.end()) make_room(group, *slot, spaces.unused);
      }
    }
    for (Group& group : groups_) give_back(group);
    for (std::size_t group = 0; group < groups_.size(); ++group) widen(group);
    if (std::ranges::none_of(groups_, [this](const Group& group) { return writable(group); })) add_group();
    for (std::size_t group = 0; moved_ && group < map_.groups.size(); ++group) {
      if (groups_[group] == map_.groups[group])
        balance(groups_[group], spaces.all_unused && map_.domains.kind != DomainKind::node);
    }
    return std::move(groups_);
  }

 private:
  // Writers must not wait for slots that are themselves waiting for open versions, nor for a replacement
  // that cannot begin while a node is down.
  void add_group() {
    const auto enough = [this] { return map_.domains.take_a_stripe(candidates_); };
    if (!enough()) candidates_.insert(candidates_.end(), waiting_.begin(), waiting_.end());
    if (!enough()) return;
    groups_.emplace_back();
    widen(groups_.size() - 1);
  }

  LentSlots::key_type place_of(const Group& group, const Slot& slot) const {
    return {&group - groups_.data(), &slot - group.data()};
  }
  static std::ptrdiff_t slots_of(const Group& group, NodeId node) {
    return std::ranges::count_if(group, std::bind_front(holds, node));
  }
  bool writable(const Group& group) const { return StripeChoice(map_, group).width() > 0; }
  bool same_domain(NodeId a, NodeId b) const { return map_.domains.of(a) == map_.domains.of(b); }
  std::ptrdiff_t fellows(const Group& group, NodeId node) const {
    return std::ranges::count_if(
        group, [&](const Slot& slot) { return !slot.empty() && same_domain(slot.front(), node); });
  }
  bool eases(const Slot& slot, NodeId node) const {
    return !map_.avoided(node) && load_[slot.front()] > load_[node] + 1;
  }

  // Whether it stands in for a node of another domain, so that a segment may use both of its slots.
  bool spans_domains(const Group& group, NodeId node) const {
    return slots_of(group, node) > 1 && std::ranges::any_of(group, [&](const Slot& slot) {
             return holds(node, slot) &&
                    !std::ranges::all_of(slot, [&](NodeId past) { return same_domain(past, node); });
           });
  }

  // Looks at the first `holders` of each other slot. Past ones count too, since they may still have shards.
  bool may_take(const Group& group, const Slot& slot, NodeId node,
                std::size_t holders = remembered_holders) const {
    const bool stays = same_domain(slot.front(), node) && !spans_domains(group, slot.front());
    const auto clashes = [&](NodeId other) { return other == node || (same_domain(other, node) && !stays); };
    return std::ranges::none_of(group, [&](const Slot& other) {
      return &other != &slot &&
             std::ranges::any_of(std::span(other).first(std::min(holders, other.size())), clashes);
    });
  }

  // The slots that the node's domain has beyond its share of the group, times the number of nodes.
  std::ptrdiff_t excess(const Group& group, NodeId node) const {
    const auto size = domain_sizes_.find(map_.domains.of(node));
    return fellows(group, node) * std::ssize(active_) -
           (size != domain_sizes_.end() ? size->second : 0) * std::ssize(group);
  }
  // A past holder of another slot has no unpersisted shards then, and stays listed for the others.
  bool may_cross(const Group& group, const Slot& slot, NodeId node) const {
    return slots_of(group, node) == 0 && excess(group, slot.front()) > 0 && excess(group, node) < 0;
  }

  template <class Fit, class Rank>
  std::optional<NodeId> best(const Fit& fit, const Rank& rank) const {
    std::optional<NodeId> found;
    for (const NodeId node : candidates_) {
      if (fit(node) && (!found || rank(node) < rank(*found))) found = node;
    }
    return found;
  }

  void give(Slot& slot, NodeId node) {
    if (!slot.empty()) --load_[slot.front()];
    ++load_[node];
    std::erase(slot, node);
    slot.insert(slot.begin(), node);
  }

  const ClusterMap& map_;
  const bool moved_;
  LentSlots& lent_;
  const std::vector<NodeId> active_;
  std::map<std::uint32_t, std::ptrdiff_t> domain_sizes_;  ///< In active nodes.
  std::vector<Group> groups_;
  std::vector<std::uint32_t> load_;  ///< How many slots each node holds.
  std::vector<NodeId> candidates_;
  std::vector<NodeId> waiting_;  ///< Successors of nodes that are still active.
  std::map<NodeId, NodeId> successors_;
};

}  // namespace

std::vector<Group> first_groups(const Membership& members) {
  std::vector<NodeId> nodes = active_nodes(members);
  std::vector<std::size_t> offsets(nodes.size());
  std::iota(offsets.begin(), offsets.end(), 0);
  const bool several = nodes.size() > widest_stripe;
  if (several) {
    const Domains domains = domains_of(members);
    if (domains.sizes(nodes).size() < nodes.size()) {
      nodes = interleave(nodes, domains);
    } else {
      // Scattered offsets make a node share groups with many others, which spreads its repair.
      std::ranges::sort(offsets, {}, [](std::size_t offset) { return mix(offset); });
    }
    offsets.resize(widest_stripe);
  }
  std::vector<Group> groups(several ? nodes.size() : 1);
  for (std::size_t first = 0; first < groups.size(); ++first) {
    for (const std::size_t offset : offsets)
      groups[first].push_back({nodes[(first + offset) % nodes.size()]});
  }
  return groups;
}

std::vector<Group> regroup(const ClusterMap& map, const std::function<bool(NodeId)>& long_dead, bool moved,
                           const Spaces& spaces, const std::set<NodeId>& missed, LentSlots* lent) {
  LentSlots unkept;
  return Regrouping(map, moved, lent != nullptr ? *lent : unkept).run(long_dead, spaces, missed);
}

}  // namespace cairn::commit
