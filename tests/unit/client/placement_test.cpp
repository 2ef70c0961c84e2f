#include "client/segments/placement.hpp"

#include <gtest/gtest.h>

#include <set>

#include "client/cluster/links.hpp"
#include "commit/ledger/groups.hpp"

namespace cairn::client {
namespace {

struct Nodes {
  explicit Nodes(std::uint32_t count)
      : map{.nodes = std::vector<commit::NodeView>(count, {.up = true}),
            .groups = commit::first_groups(Membership(count))} {}

  void take_down(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) map.nodes[node].up = false;
  }
  Placer placer_of(std::uint64_t spread, std::uint32_t writers) {
    return {map, [this](NodeId node) { return suspects.contains(node); }, spread, writers};
  }
  std::set<NodeId> group(std::size_t number) const {
    std::set<NodeId> nodes;
    for (const commit::Slot& slot : map.groups[number]) nodes.insert(slot.front());
    return nodes;
  }
  std::uint16_t group_of(std::uint32_t segment) {
    return placer.place(map, {{.number = segment}}, MiB).value().group;
  }

  std::set<NodeId> holders(std::uint32_t segment, std::uint32_t length = 8 * MiB) {
    const format::SegmentId id{{.number = segment}};
    const format::SegmentRef placed{id, length, placer.place(map, id, length).value()};
    std::set<NodeId> nodes;
    for (std::uint32_t shard = 0; shard < placed.placement.shards(); ++shard)
      EXPECT_TRUE(nodes.insert(map.holders(placed, shard).front()).second);
    return nodes;
  }

  std::set<NodeId> suspects;
  commit::ClusterMap map;
  Placer placer = placer_of(0, 1);
};

TEST(Placement, ALargeSegmentLeavesSparesUnlessTheBufferIsTight) {
  for (const auto& [count, width] :
       {std::pair(4U, 4U), {7, 7}, {8, 7}, {12, 10}, {16, 13}, {17, 13}, {100, 13}}) {
    Nodes nodes(count);
    EXPECT_EQ(nodes.holders(0).size(), width);
    EXPECT_EQ(nodes.placer.data_shards(nodes.map), width - 2);
    nodes.map.tight = true;
    EXPECT_EQ(nodes.holders(0).size(), std::min(count, 16U));
  }
}

TEST(Placement, AMarginOfTwoKeepsItsSparesInATightBuffer) {
  for (const auto& [count, spares] : {std::pair(6U, 0U), {7, 1}, {9, 1}, {10, 2}, {16, 2}})
    EXPECT_EQ(commit::spares_among(count, {3}, true), spares) << count;
}

TEST(Placement, SlowNodesSuspectsAndABusyCoordinatorAreTheSpares) {
  Nodes nodes(16);
  nodes.suspects.insert(2);
  nodes.map.busy_coordinator = nodes.map.nodes[1].slow.link = true;
  const std::set<NodeId> holders = nodes.holders(0);
  EXPECT_EQ(holders.size(), 13U);
  EXPECT_EQ(*holders.begin(), 3U);
}

TEST(Placement, OneNodeThatIsAwayKeepsItsPlaceOnceItsRoomIsNeeded) {
  Nodes nodes(6);
  nodes.take_down({0});
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{1, 2, 3, 4, 5}));
  for (commit::NodeView& node : nodes.map.nodes) node.needed = true;
  EXPECT_EQ(nodes.holders(0).size(), 6U);
  nodes.suspects.insert(1);
  EXPECT_EQ(nodes.holders(0).size(), 5U);
}

TEST(Placement, SmallSegmentsAreNarrowAndSpreadEvenly) {
  Nodes nodes(8);
  EXPECT_EQ(nodes.holders(0, 1).size(), 3U);
  EXPECT_EQ(nodes.holders(0, 48 * KiB).size(), 5U);
  std::vector<int> shards(8);
  for (std::uint32_t segment = 0; segment < 8000; ++segment) {
    for (const NodeId node : nodes.holders(segment, 100)) ++shards[node];
  }
  for (const int count : shards) EXPECT_NEAR(count, 3000, 200);
}

TEST(Placement, OnlyALargeJobsRanksKeepTheirSlotsFromVersionToVersion) {
  Nodes nodes(8);
  const auto choices = [&](std::uint32_t writers, bool same_rank) {
    std::set<std::uint16_t> seen;
    for (std::uint64_t version = 1; version < 50; ++version)
      seen.insert(nodes.placer_of(same_rank ? 0 : version, writers)
                      .place(nodes.map, {{TxnId{version}}}, 100)
                      .value()
                      .slots);
    return seen.size();
  };
  EXPECT_EQ(choices(1000, true), 1U);
  EXPECT_GE(choices(1000, false), 8U);
  EXPECT_GE(choices(8, true), 8U);
}

TEST(Placement, ALargeJobsRankKeepsItsGroupForItsFirstPack) {
  Nodes nodes(64);
  for (const NodeId node : nodes.group(0)) nodes.map.nodes[node].fill = 20;
  Placer placer = nodes.placer_of(0, 8000);
  const auto last_group_in = [&](std::uint32_t pack) {
    for (std::uint32_t offset = 0; offset < 30 * MiB; offset += MiB)
      placer.place(nodes.map, {{.number = pack}, offset}, MiB);
    return placer.place(nodes.map, {{.number = pack}, 30 * MiB}, MiB).value().group;
  };
  EXPECT_EQ(last_group_in(0), 0);
  EXPECT_NE(last_group_in(1), 0);
}

TEST(Placement, AMapThatIsInUseStaysAsItWas) {
  net::Network network{"secret", 1};
  Links links(network, std::vector<Address>(8));
  Nodes nodes(8);
  const auto take_down = [&](NodeId node) {
    nodes.take_down({node});
    ++nodes.map.stamp.serial;
    links.adopt(nodes.map);
  };
  take_down(1);
  const auto held = links.map();
  take_down(2);
  EXPECT_TRUE(!held->up(1) && held->up(2));
  EXPECT_FALSE(links.map()->up(2));
}

TEST(Placement, ASlowNodeIsLeftOutUntilItsRoomIsNeeded) {
  Nodes nodes(4);
  nodes.map.nodes[0].slow.disk = true;
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{1, 2, 3}));
  nodes.map.nodes[0].needed = true;
  EXPECT_EQ(nodes.holders(0).size(), 4U);
}

TEST(Placement, ASuspectIsUsedOnlyWhenTooFewOthersAreUp) {
  Nodes nodes(5);
  nodes.suspects.insert(0);
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{1, 2, 3, 4}));
  nodes.take_down({1});
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{2, 3, 4}));
  nodes.take_down({2});
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{0, 3, 4}));
  nodes.take_down({3});
  EXPECT_EQ(nodes.placer.place(nodes.map, {}, MiB), std::nullopt);
  EXPECT_EQ(nodes.placer.data_shards(nodes.map), 0U);
}

TEST(Placement, AWriterLeavesAGroupWhoseNodesAreDown) {
  Nodes nodes(64);
  const std::set<NodeId> first = nodes.group(0);
  nodes.take_down({first.begin(), first.end()});
  for (const NodeId node : nodes.holders(0)) EXPECT_FALSE(first.contains(node));
}

TEST(Placement, AFewWritersFillTheNodesEvenlyBeforeAnyReport) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    const auto count = static_cast<std::uint32_t>(17 + mix(seed) % 48);
    const auto writers = static_cast<std::uint32_t>(1 + seed % 16);
    Nodes nodes(count);
    nodes.map.tight = true;
    std::vector<double> held(count);
    for (std::uint32_t rank = 0; rank < writers; ++rank) {
      Placer placer = nodes.placer_of(seed + rank, writers);
      for (std::uint32_t segment = 0; segment < 8 * count; ++segment) {
        const format::SegmentId id{{.rank = rank, .number = segment}};
        const format::SegmentRef placed{id, MiB, placer.place(nodes.map, id, MiB).value()};
        for (std::uint32_t shard = 0; shard < widest_stripe; ++shard)
          ++held[nodes.map.holders(placed, shard).front()];
      }
    }
    // Nodes take a 24th more than writers are granted.
    EXPECT_LE(std::ranges::max(held), writers * 8 * widest_stripe * 25.0 / 24) << seed;
  }
}

TEST(Placement, OneOfManyWritersChangesGroupsOnlyForAClearlyEmptierOne) {
  Nodes nodes(65);
  const std::set<NodeId> first = nodes.group(0);
  const auto group_when_fuller_by = [&](std::uint8_t percent) {
    for (const NodeId node : first) nodes.map.nodes[node].fill = percent;
    for (std::uint32_t segment = 1; segment < 20; ++segment) nodes.holders(segment);
    return nodes.group_of(20);
  };
  EXPECT_EQ(group_when_fuller_by(1), 0);
  EXPECT_NE(group_when_fuller_by(20), 0);
}

TEST(Placement, NodesThatTakeNothingDoNotMakeAGroupLookEmpty) {
  Nodes nodes(64);
  for (commit::NodeView& node : nodes.map.nodes) node.fill = 60;
  for (int small = 4; const NodeId node : nodes.group(0)) {
    nodes.map.nodes[node].avoided = small > 0;
    nodes.map.nodes[node].fill = small-- > 0 ? 0 : 66;
  }
  for (std::uint32_t segment = 1; segment < 20; ++segment) nodes.holders(segment);
  EXPECT_NE(nodes.placer.place(nodes.map, {{.number = 20}}, MiB).value().group, 0);
}

TEST(Placement, RanksOneStrideApartStartInManyGroups) {
  Nodes nodes(64);
  for (const std::uint64_t stride : {1, 32, 63, 64, 128}) {
    std::set<std::uint16_t> groups;
    for (std::uint64_t writer = 0; writer < 32; ++writer)
      groups.insert(nodes.placer_of(writer * stride, 4096).place(nodes.map, {}, MiB).value().group);
    EXPECT_GE(groups.size(), 20U) << stride;
  }
}

TEST(Placement, ALargeJobsRankLeavesAGroupThatIsFillingUp) {
  Nodes nodes(64);
  for (const NodeId node : nodes.group(0)) nodes.map.nodes[node].fill = 60;
  Placer placer = nodes.placer_of(0, 8000);
  for (std::uint32_t offset = 0; offset < 20 * MiB; offset += MiB) placer.place(nodes.map, {{}, offset}, MiB);
  EXPECT_NE(placer.place(nodes.map, {{}, 20 * MiB}, MiB).value().group, 0);
}

}  // namespace
}  // namespace cairn::client
