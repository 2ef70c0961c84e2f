#include "commit/ledger/groups.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "commit/protocol/stripes.hpp"

namespace cairn::commit {
namespace {

/// Racks of these sizes, with a host for each node.
Membership racks(const std::vector<std::uint32_t>& sizes) {
  Membership members;
  for (std::size_t rack = 0; rack < sizes.size(); ++rack) {
    for (std::uint32_t i = 0; i < sizes[rack]; ++i)
      members.push_back({.host = std::to_string(members.size()), .rack = std::to_string(rack)});
  }
  return members;
}

struct Cluster {
  explicit Cluster(const Membership& members) {
    map.set_groups(first_groups(members));
    change(members);
  }

  /// With every node up that is not dead, regroups until nothing moves.
  void change(const Membership& members, const std::set<NodeId>& dead = {}, bool moved = true) {
    map.set_members(members);
    for (NodeId node = 0; node < members.size(); ++node)
      map.nodes[node].up = !dead.contains(node) && !members[node].retired();
    for (int round = 0;; ++round) {
      ASSERT_LT(round, 40);
      auto groups = regroup(map, [&](NodeId node) { return dead.contains(node); }, moved);
      if (groups == map.groups) break;
      map.set_groups(std::move(groups));
    }
    for (const Group& group : map.groups) {
      std::set<NodeId> seen;
      for (const Slot& slot : group) {
        for (const NodeId node : slot) EXPECT_TRUE(seen.insert(node).second && !members[node].retired());
      }
    }
  }

  std::vector<int> loads() const {
    std::vector<int> counts(map.members.size());
    for (const Group& group : map.groups) {
      for (const Slot& slot : group) {
        if (!slot.empty()) ++counts[slot.front()];
      }
    }
    return counts;
  }

  StripeChoice choice(std::size_t group) const {
    return {map, map.groups[group], [this](NodeId node) { return map.write_weight(node); }, true};
  }

  std::vector<NodeId> holders(std::size_t group, std::uint16_t slots) const {
    std::vector<NodeId> nodes;
    for (unsigned rest = slots; rest != 0; rest &= rest - 1)
      nodes.push_back(map.groups[group][std::countr_zero(rest)].front());
    return nodes;
  }

  ClusterMap map;
  LentSlots lent;
};

TEST(Domains, RacksCountWhenThereAreFourOfComparableSize) {
  EXPECT_EQ(domains_of(racks({2, 2, 2, 2})).kind, DomainKind::rack);
  EXPECT_EQ(domains_of(racks({2, 2, 2, 1})).kind, DomainKind::rack);
  EXPECT_EQ(domains_of(racks({2, 2, 2})).kind, DomainKind::host);
  EXPECT_EQ(domains_of(racks({8, 8, 8, 1})).kind, DomainKind::host);
  EXPECT_EQ(domains_of(Membership(6)).kind, DomainKind::node);
}

TEST(Stripes, TheWidthIsThatWhichStoresMost) {
  const auto width = [](const std::vector<std::uint32_t>& sizes) { return best_striping(sizes, {}).width; };
  EXPECT_EQ(width({2, 1, 1, 1, 1, 1}), 6U);
  EXPECT_EQ(width({8, 8, 8, 8, 8, 8, 8, 8, 1}), 8U);
  EXPECT_EQ(width({2, 2, 2, 1}), 4U);
  EXPECT_EQ(width(std::vector<std::uint32_t>(40, 1)), 16U);
}

TEST(Stripes, NoTwoShardsShareARackAndTheNodesFillEvenly) {
  for (const auto& sizes :
       {std::vector<std::uint32_t>{2, 2, 2, 2}, {3, 3, 3, 3, 2, 1}, {8, 8, 8, 8, 8, 8, 8, 8}}) {
    const Cluster cluster(racks(sizes));
    std::vector<double> shards(cluster.map.members.size());
    double total = 0;
    for (std::uint32_t draw = 0; draw < 32'000; ++draw) {
      const std::size_t group = draw % cluster.map.groups.size();
      const StripeChoice choice = cluster.choice(group);
      ASSERT_EQ(choice.width(), best_striping(sizes, {}).width);
      const std::uint32_t width = draw % 3 == 0 ? 3 : choice.width();
      const std::vector<NodeId> nodes = cluster.holders(group, choice.draw(width, mix(draw)));
      ASSERT_EQ(cluster.map.domains.sizes(nodes), std::vector<std::uint32_t>(width, 1));
      for (const NodeId node : nodes) ++shards[node];
      total += width;
    }
    for (const double count : shards) EXPECT_NEAR(count * static_cast<double>(shards.size()) / total, 1, 0.1);
  }
}

TEST(Groups, ADeadNodeGetsItsOwnSlotsBack) {
  const Membership members(20);
  Cluster cluster(members);
  cluster.change(members, {3}, false);
  EXPECT_EQ(cluster.loads()[3], 0);
  cluster.change(members, {}, false);
  for (std::size_t group = 0; group < 20; ++group)
    EXPECT_EQ(cluster.holders(group, 0xffff), Cluster(members).holders(group, 0xffff));
}

TEST(Groups, ANodeThatLacksRoomGivesUpItsSlotsWhileItIsAvoided) {
  const Membership members(20);
  Cluster cluster(members);
  cluster.map.nodes[3].avoided = true;
  cluster.map.set_groups(regroup(cluster.map, [](NodeId) { return false; }, false, {.cramped = {3}}));
  cluster.change(members);
  EXPECT_EQ(cluster.loads()[3], 0);
  cluster.map.nodes[3].avoided = false;
  cluster.change(members);
  EXPECT_GE(cluster.loads()[3], 15);
}

TEST(Groups, ANodeThatLacksRoomTradesOnlyWithAnUnusedOneThatKeepsShardsApart) {
  Cluster cluster(racks({2, 1, 1, 1}));
  const auto after = [&](const Spaces& spaces) {
    return regroup(cluster.map, [](NodeId) { return false; }, false, spaces).front();
  };
  cluster.map.set_groups({{{0}, {1}, {2}, {3}, {4}}});
  cluster.map.nodes[2].avoided = true;
  EXPECT_EQ(after({.cramped = {2}}), cluster.map.groups[0]);
  EXPECT_EQ(after({.cramped = {2}, .unused = {1}}), cluster.map.groups[0]);
  EXPECT_EQ(after({.cramped = {2}, .unused = {1, 4}}), (Group{{0}, {1}, {4, 2}, {3}, {2, 4}}));
}

TEST(Groups, ARetirementLeavesNoNodeWithTwoSlots) {
  Membership members(5);
  Cluster cluster(members);
  cluster.map.set_groups({{{0}, {1}, {4, 2}, {3}, {2, 4}}});
  members[2].tenure = Tenure::retired;
  cluster.change(members);
  EXPECT_EQ(cluster.map.groups[0], (Group{{0}, {1}, {4}, {3}, {}}));
}

TEST(Groups, AStandInNeverJoinsAnotherShardInItsRack) {
  const Membership members = racks({4, 4, 4, 4, 4, 4});
  const Cluster before(members);
  Cluster after(members);
  after.change(members, {0, 5}, false);
  EXPECT_LT(after.loads()[0], 16);
  for (std::uint32_t draw = 0; draw < 2400; ++draw) {
    const std::uint16_t slots = before.choice(draw % 24).draw(6, mix(draw));
    ASSERT_EQ(after.map.domains.sizes(after.holders(draw % 24, slots)).size(), 6U);
  }
}

TEST(Groups, ASuccessorTakesTheSlotsOfItsPredecessor) {
  Membership members(6);
  Cluster cluster(members);
  members.push_back({.replaces = 2});
  cluster.change(members);
  EXPECT_EQ(cluster.loads()[6], 0);
  members[2].tenure = Tenure::leaving;
  cluster.change(members, {}, false);
  EXPECT_EQ(cluster.map.groups[0], (Group{{0}, {1}, {6, 2}, {3}, {4}, {5}}));
}

TEST(Groups, WritersGetANewGroupWhenTheOldOneHasNoPlaceForTheActiveNodes) {
  Membership members(16);
  Cluster cluster(members);
  // The four that stay are past holders of two slots, and may still have shards there.
  members.resize(20);
  for (NodeId node = 0; node < 16; ++node) members[node].tenure = Tenure::leaving;
  cluster.map.groups[0][0] = {0, 16, 17};
  cluster.map.groups[0][1] = {1, 18, 19};
  cluster.change(members, {}, false);
  EXPECT_EQ(cluster.choice(0).width(), 0U);
  ASSERT_EQ(cluster.map.groups.size(), 2U);
  EXPECT_EQ(cluster.choice(1).width(), 4U);
}

TEST(Groups, ASuccessorThatStillWaitsStandsInWhenWritersNeedItsRack) {
  Membership members = racks({2, 1, 1});
  Cluster cluster(members);
  members.push_back({.host = "new", .rack = "3"});
  members.back().replaces = 0;
  cluster.change(members);
  EXPECT_EQ(cluster.loads()[4], 0);
  cluster.change(members, {3});
  EXPECT_EQ(cluster.choice(cluster.map.groups.size() - 1).width(), 3U);
}

TEST(Groups, AClusterGrowsAndShrinksWithEvenLoadsAndFullWidth) {
  Membership members(4);
  Cluster cluster(members);
  const auto check = [&] {
    cluster.change(members);
    const std::vector<NodeId> active = active_nodes(members);
    std::vector<int> loads;
    loads.reserve(active.size());
    for (const NodeId node : active) loads.push_back(cluster.loads()[node]);
    EXPECT_LE(std::ranges::max(loads) - std::ranges::min(loads), 2) << active.size();
    for (std::size_t group = 0; group < cluster.map.groups.size(); ++group)
      ASSERT_EQ(cluster.choice(group).width(), std::min<std::size_t>(active.size(), 16)) << active.size();
  };
  while (members.size() < 40) {
    members.resize(members.size() + 1 + members.size() % 3);
    check();
  }
  for (NodeId node = 0; node + 4 < members.size(); ++node) {
    members[node].tenure = Tenure::leaving;
    cluster.change(members, {}, false);
    members[node].tenure = Tenure::retired;
    check();
  }
}

/// Regroups with nothing in the buffer, and returns the busiest node's shards over the mean.
double unevenness_after_rest(Cluster& cluster) {
  ClusterMap& map = cluster.map;
  const auto next = [&] { return regroup(map, [](NodeId) { return false; }, true, {.all_unused = true}); };
  for (int round = 0; round < 20; ++round) map.set_groups(next());
  EXPECT_EQ(next(), map.groups);
  std::vector<double> shards(map.members.size());
  double total = 0;
  for (std::size_t group = 0; group < map.groups.size(); ++group) {
    const StripeChoice choice = cluster.choice(group);
    for (std::uint64_t draw = 0; draw < 200; ++draw, total += choice.width()) {
      for (const NodeId node : cluster.holders(group, choice.draw(choice.width(), mix(draw << 16 | group))))
        ++shards[node];
    }
  }
  return std::ranges::max(shards) * static_cast<double>(active_nodes(map.members).size()) / total;
}

TEST(Groups, RacksThatHaveShrunkShedSlotsOnceTheBufferIsUnused) {
  Membership members = racks(std::vector<std::uint32_t>(16, 2));
  Cluster cluster(members);
  for (const Tenure tenure : {Tenure::leaving, Tenure::retired}) {
    members[0].tenure = members[2].tenure = tenure;
    cluster.change(members);
  }
  EXPECT_EQ(cluster.loads()[1], 32);
  EXPECT_LT(unevenness_after_rest(cluster), 1.15);
}

TEST(Groups, NewRacksGetTheirShareOnceTheBufferIsUnused) {
  Cluster cluster(racks({4, 4, 4, 4}));
  const Membership all = racks(std::vector<std::uint32_t>(8, 4));
  for (int nodes = 17; nodes <= 32; ++nodes) cluster.change({all.begin(), all.begin() + nodes});
  EXPECT_LT(unevenness_after_rest(cluster), 1.15);
  for (std::size_t group = 0; group < 32; ++group) EXPECT_EQ(cluster.choice(group).width(), 8U) << group;
}

/// Regroups once while those nodes are down, though not for long, and an open version has used them.
void miss(Cluster& cluster, const std::set<NodeId>& missed) {
  ClusterMap& map = cluster.map;
  for (NodeId node = 0; node < map.nodes.size(); ++node) map.nodes[node].up = !missed.contains(node);
  map.set_groups(regroup(map, [](NodeId) { return false; }, false, {}, missed, &cluster.lent));
}

TEST(StandIns, SparesTakeOverAtOnceOnlyWhereTwoDomainsAreMissed) {
  Cluster cluster{Membership(64)};
  const std::vector<Group> before = cluster.map.groups;
  miss(cluster, {7});
  EXPECT_EQ(cluster.map.groups, before);
  miss(cluster, {7, 8});
  EXPECT_NE(cluster.map.groups, before);
  for (std::size_t group = 0; group < before.size(); ++group) {
    const auto dead =
        std::ranges::count_if(before[group], [&](const Slot& slot) { return !cluster.map.up(slot.front()); });
    EXPECT_EQ(cluster.choice(group).width(), dead == 1 ? 15 : 16);
    EXPECT_EQ(cluster.map.groups[group] == before[group], dead < 2);
  }
}

TEST(StandIns, WithNoSpareTwoNodesTakeASecondSlotUntilItsOwnReturns) {
  Cluster cluster{Membership(6)};
  miss(cluster, {4, 5});
  EXPECT_EQ(cluster.loads(), (std::vector{2, 2, 1, 1, 0, 0}));
  EXPECT_EQ(cluster.choice(0).draw(cluster.choice(0).width(), 1), 0b1111);
  miss(cluster, {5});
  EXPECT_EQ(cluster.loads(), (std::vector{1, 2, 1, 1, 1, 0}));
  miss(cluster, {});
  for (NodeId node = 0; node < 6; ++node) EXPECT_EQ(cluster.map.groups[0][node].front(), node);
}

TEST(StandIns, ANewNodeGetsNoSlotOfAnotherRackFromItsNeighbour) {
  Membership members = racks({1, 1, 1, 1, 1, 1});
  Cluster cluster(members);
  miss(cluster, {4, 5});
  members.push_back({.host = "new", .rack = members[cluster.map.groups[0][4].front()].rack});
  cluster.map.set_members(members);
  miss(cluster, {4, 5});
  EXPECT_EQ(std::ranges::count(cluster.holders(0, 0b111111), 6), 0);
  miss(cluster, {});
  EXPECT_EQ(cluster.holders(0, 0b111111), (std::vector<NodeId>{0, 1, 2, 3, 4, 5}));
}

TEST(StandIns, NodesReturnToTheirOwnSlotsThoughTheyOnceStoodInForOthers) {
  Cluster cluster{Membership(6)};
  for (const std::set<NodeId>& missed : {std::set<NodeId>{0, 1}, {2, 3}}) {
    miss(cluster, missed);
    miss(cluster, {});
    EXPECT_EQ(cluster.holders(0, 0b111111), (std::vector<NodeId>{0, 1, 2, 3, 4, 5}));
  }
}

TEST(StandIns, NodesReturnToTheirOwnSlotsAfterAnyStorm) {
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const NodeId nodes = 4 + seed % 5;
    Cluster cluster{Membership(nodes)};
    ClusterMap& map = cluster.map;
    std::set<NodeId> missed;
    for (int step = 0; step < 30; ++step) {
      const NodeId node = random() % nodes;
      map.nodes[node].up = random() % 3 > 0;
      missed.erase(node);
      if (!map.up(node) && random() % 4 > 0) missed.insert(node);
      const auto long_dead = [&](NodeId other) { return seed % 2 == 0 && missed.contains(other); };
      map.set_groups(regroup(map, long_dead, false, {}, missed, &cluster.lent));
    }
    miss(cluster, {});
    for (NodeId node = 0; node < nodes; ++node)
      ASSERT_EQ(map.groups[0][node].front(), node) << "seed " << seed;
  }
}

TEST(StandIns, ANodeThatAwaitsItsOwnShardsTakesASecondSlotLast) {
  Cluster cluster{Membership(5)};
  cluster.map.nodes[3].up = cluster.map.nodes[4].up = false;
  cluster.map.set_groups(regroup(cluster.map, [](NodeId) { return false; }, false, {.emptier = {0}}, {3, 4}));
  EXPECT_EQ(cluster.loads(), (std::vector{1, 2, 2, 0, 0}));
}

TEST(StandIns, ASecondSlotStaysInItsRack) {
  Cluster cluster(racks({2, 2, 2, 2}));
  miss(cluster, {0, 1});
  EXPECT_EQ(cluster.loads(), std::vector(8, 1));
  miss(cluster, {0, 2});
  EXPECT_EQ(cluster.loads(), (std::vector{0, 2, 0, 2, 1, 1, 1, 1}));
}

TEST(Groups, NoHolderIsForgottenUntilTheShardsHaveMoved) {
  for (const bool retire : {false, true}) {
    Membership members(64);
    Cluster cluster(members);
    const std::vector<Group> first = cluster.map.groups;
    std::set<NodeId> dead;
    for (NodeId node = 0; node < 48; ++node) {
      retire ? void(members[node].tenure = Tenure::leaving) : void(dead.insert(node));
      cluster.map.set_members(members);
      cluster.map.nodes[node].up = retire;
      cluster.map.set_groups(regroup(cluster.map, [&](NodeId one) { return dead.contains(one); }, false));
    }
    for (std::size_t group = 0; group < first.size(); ++group) {
      for (std::size_t slot = 0; slot < first[group].size(); ++slot)
        ASSERT_EQ(std::ranges::count(cluster.map.groups[group][slot], first[group][slot].front()), 1);
    }
    for (int round = 0; round < 40; ++round)
      cluster.map.set_groups(regroup(cluster.map, [&](NodeId one) { return dead.contains(one); }, true));
    for (const Group& group : cluster.map.groups) {
      for (const Slot& slot : group) ASSERT_LE(slot.size(), 4);
    }
  }
}

}  // namespace
}  // namespace cairn::commit
