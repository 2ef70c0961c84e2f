#include "client/segments/placement.hpp"

#include <gtest/gtest.h>

#include <set>

#include "commit/ledger/groups.hpp"

namespace cairn::client {
namespace {

/// Placing sends nothing, so these nodes need not exist.
struct Nodes {
  explicit Nodes(std::uint32_t count)
      : links(network, std::vector<Address>(count)),
        map{.nodes = std::vector<commit::NodeView>(count, {.up = true}),
            .groups = commit::first_groups(Membership(count))} {
    publish();
  }

  void publish() {
    ++map.stamp.serial;
    links.adopt(map);
  }

  void take_down(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) map.nodes[node].up = false;
    publish();
  }

  std::set<NodeId> holders(std::uint32_t segment, std::uint32_t length = 8 * MiB) {
    const format::SegmentId id{{.number = segment}};
    const format::SegmentRef placed{id, length, placer.place(id, length).value()};
    std::set<NodeId> nodes;
    for (std::uint32_t shard = 0; shard < placed.placement.shards(); ++shard)
      EXPECT_TRUE(nodes.insert(map.holders(placed, shard).front()).second);
    return nodes;
  }

  net::Network network{"secret", 1};
  Links links;
  commit::ClusterMap map;
  Placer placer{links, 0};
};

TEST(Placement, ALargeSegmentUsesEveryNodeUpToSixteen) {
  for (const std::uint32_t count : {4, 6, 16, 17, 100}) {
    Nodes nodes(count);
    EXPECT_EQ(nodes.holders(0).size(), std::min(count, 16U));
    EXPECT_EQ(nodes.placer.data_shards(), std::min(count, 16U) - 2);
  }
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
      seen.insert(
          Placer(nodes.links, same_rank ? 0 : version, writers).place({{TxnId{version}}}, 100).value().slots);
    return seen.size();
  };
  EXPECT_EQ(choices(1000, true), 1U);
  EXPECT_GE(choices(1000, false), 8U);
  EXPECT_GE(choices(8, true), 8U);
}

TEST(Placement, ALargeJobsRankKeepsItsGroupForItsFirstPack) {
  Nodes nodes(64);
  for (const NodeId node : nodes.holders(0)) nodes.map.nodes[node].fill = 20;
  nodes.publish();
  Placer placer(nodes.links, 0, 8000);
  const auto last_group_in = [&](std::uint32_t pack) {
    for (std::uint32_t offset = 0; offset < 30 * MiB; offset += MiB)
      placer.place({{.number = pack}, offset}, MiB);
    return placer.place({{.number = pack}, 30 * MiB}, MiB).value().group;
  };
  EXPECT_EQ(last_group_in(0), 0);
  EXPECT_NE(last_group_in(1), 0);
}

TEST(Placement, AMapThatIsInUseStaysAsItWas) {
  Nodes nodes(8);
  nodes.take_down({1});
  const auto held = nodes.links.map();
  nodes.take_down({2});
  EXPECT_TRUE(!held->up(1) && held->up(2));
  EXPECT_FALSE(nodes.links.map()->up(2));
}

TEST(Placement, ASlowNodeIsLeftOutUntilItsRoomIsNeeded) {
  Nodes nodes(4);
  nodes.map.nodes[0].slow.disk = true;
  nodes.publish();
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{1, 2, 3}));
  const format::SegmentRef waiting{{}, MiB, nodes.placer.place({}, MiB).value()};
  EXPECT_TRUE(nodes.placer.in_use(waiting));
  nodes.map.nodes[0].needed = true;
  nodes.publish();
  EXPECT_FALSE(nodes.placer.in_use(waiting));
  EXPECT_EQ(nodes.holders(0).size(), 4U);
}

TEST(Placement, ASuspectIsUsedOnlyWhenTooFewOthersAreUp) {
  Nodes nodes(5);
  nodes.links.suspect(0, 1h);
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{1, 2, 3, 4}));
  nodes.take_down({1});
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{2, 3, 4}));
  nodes.take_down({2});
  EXPECT_EQ(nodes.holders(0), (std::set<NodeId>{0, 3, 4}));
  nodes.take_down({3});
  EXPECT_EQ(nodes.placer.place({}, MiB), std::nullopt);
  EXPECT_EQ(nodes.placer.data_shards(), 0U);
}

TEST(Placement, AWriterLeavesAGroupWhoseNodesAreDown) {
  Nodes nodes(64);
  const std::set<NodeId> first = nodes.holders(0);
  nodes.take_down({first.begin(), first.end()});
  for (const NodeId node : nodes.holders(0)) EXPECT_FALSE(first.contains(node));
}

TEST(Placement, AWriterChangesGroupsOnlyForAClearlyEmptierOne) {
  Nodes nodes(64);
  const std::set<NodeId> first = nodes.holders(0);
  const auto holders_when_fuller_by = [&](std::uint8_t percent) {
    for (const NodeId node : first) nodes.map.nodes[node].fill = percent;
    nodes.publish();
    for (std::uint32_t segment = 1; segment < 20; ++segment) nodes.holders(segment);
    return nodes.holders(20);
  };
  EXPECT_EQ(holders_when_fuller_by(1), first);
  EXPECT_NE(holders_when_fuller_by(20), first);
}

TEST(Placement, NodesThatTakeNothingDoNotMakeAGroupLookEmpty) {
  Nodes nodes(64);
  for (commit::NodeView& node : nodes.map.nodes) node.fill = 60;
  for (int small = 4; const NodeId node : nodes.holders(0)) {
    nodes.map.nodes[node].avoided = small > 0;
    nodes.map.nodes[node].fill = small-- > 0 ? 0 : 66;
  }
  nodes.publish();
  for (std::uint32_t segment = 1; segment < 20; ++segment) nodes.holders(segment);
  EXPECT_NE(nodes.placer.place({{.number = 20}}, MiB).value().group, 0);
}

TEST(Placement, RanksOneStrideApartStartInManyGroups) {
  Nodes nodes(64);
  for (const std::uint64_t stride : {1, 32, 63, 64, 128}) {
    std::set<std::uint16_t> groups;
    for (std::uint64_t writer = 0; writer < 32; ++writer)
      groups.insert(Placer(nodes.links, writer * stride, 4096).place({}, MiB).value().group);
    EXPECT_GE(groups.size(), 20U) << stride;
  }
}

TEST(Placement, ALargeJobsRankLeavesAGroupThatIsFillingUp) {
  Nodes nodes(64);
  for (const NodeId node : nodes.holders(0)) nodes.map.nodes[node].fill = 60;
  nodes.publish();
  Placer placer(nodes.links, 0, 8000);
  for (std::uint32_t offset = 0; offset < 20 * MiB; offset += MiB) placer.place({{}, offset}, MiB);
  EXPECT_NE(placer.place({{}, 20 * MiB}, MiB).value().group, 0);
}

}  // namespace
}  // namespace cairn::client
