// Shares by speed, on a model in which each node works off a queue at its own rate.
#include "commit/core/shares.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "commit/ledger/groups.hpp"
#include "commit/protocol/stripes.hpp"

namespace cairn::commit {
namespace {

/// Loads are in the seconds that a node of speed 1 needs.
struct QueuedNodes {
  static constexpr NodeId count = 20;
  static constexpr double beat_s = 0.1;

  std::vector<double> portions() const {
    std::vector<double> all = sent;
    for (NodeId node = 0; node < shares.reliefs().size(); ++node)
      all[node] *= 1 - shares.reliefs()[node] / 100.0;
    const double mean = std::reduce(all.begin(), all.end()) / count;
    for (double& portion : all) portion /= mean;
    return all;
  }

  void offer(double load) {
    for (NodeId node = 0; const double portion : portions()) queues[node++] += load * portion;
  }

  /// Each node's speed varies by up to a fifth from beat to beat.
  void beat() {
    now += timing::node_beat;
    LiveFacts live;
    for (NodeId node = 0; node < count; ++node) {
      const double luck = 0.8 + static_cast<double>(mix(now.count() + node) % 401) / 1000;
      const double done = std::min(queues[node], speeds[node] * luck * beat_s);
      queues[node] -= done;
      Intake& intake = facts[node].intake;
      intake.clock_ms += timing::node_beat.count();
      intake.bytes += static_cast<std::uint64_t>(done * 1e8);
      intake.shards = intake.bytes / (512 * KiB);
      intake.byte_ms += static_cast<std::uint64_t>((queues[node] * 100 + done * sync_ms) * 1e8);
      live.push_back(&facts[node]);
    }
    shares.observe(live, now);
  }

  /// The stall of a job that offers more only while no node has more than `window` waiting.
  double checkpoint(double load = 5, double window = 100) {
    const Millis began = now;
    for (int left = static_cast<int>(load * 100); left > 0 || std::ranges::max(queues) > 0; beat()) {
      for (; left > 0 && std::ranges::max(queues) < window; --left) offer(0.01);
    }
    const std::chrono::duration<double> stall = now - began;
    for (int rest = 0; rest < 20; ++rest) beat();
    return stall.count();
  }

  std::vector<double> speeds = std::vector<double>(count, 1);
  std::vector<double> sent = speeds;  ///< How much writers would give each with no reliefs.
  double sync_ms = 10;
  std::vector<double> queues = std::vector<double>(count);
  std::vector<NodeFacts> facts{count};
  Millis now{0};
  Shares shares;
};

ClusterMap map_of_racks(NodeId nodes, NodeId in_a_rack) {
  Membership members(nodes);
  for (NodeId node = 0; node < nodes; ++node) members[node].rack = std::to_string(node / in_a_rack);
  ClusterMap map{.nodes = std::vector<NodeView>(nodes, {.up = true}), .groups = first_groups(members)};
  map.set_members(members);
  return map;
}

/// In how many of a hundred wide stripes each node is, each of which must have at least `least_width`.
std::vector<double> percent_of_stripes(const ClusterMap& map, std::size_t least_width) {
  const StripeChoice choice(map, map.groups[0], [](NodeId) { return true; });
  std::vector<double> percents(map.nodes.size());
  for (std::uint64_t draw = 0; draw < 10'000; ++draw) {
    const std::uint16_t slots = choice.draw(choice.width(), mix(draw));
    std::set<std::uint32_t> domains;
    for (std::size_t slot = 0; slot < map.groups[0].size(); ++slot) {
      if ((slots >> slot & 1) == 0) continue;
      percents[map.groups[0][slot].front()] += 0.01;
      EXPECT_TRUE(domains.insert(map.domains.of(map.groups[0][slot].front())).second);
    }
    EXPECT_GE(domains.size(), least_width);
  }
  return percents;
}

TEST(Shares, SlowerNodesEndWithTheOthersInEveryLaterCheckpoint) {
  for (const double window : {100.0, 0.5}) {
    QueuedNodes nodes;
    std::fill_n(nodes.speeds.begin(), 4, 0.5);
    nodes.checkpoint(5, window);
    for (int version = 0; version < 30; ++version) EXPECT_LT(nodes.checkpoint(5, window), 1.1 * 5 / 0.9);
  }
}

TEST(Shares, EqualNodesLoseUnderOnePercentToChance) {
  for (const double window : {100.0, 0.5}) {
    QueuedNodes nodes;
    for (int version = 0; version < 30; ++version) {
      nodes.checkpoint(5, window);
      const auto& reliefs = nodes.shares.reliefs();
      EXPECT_LT(std::accumulate(reliefs.begin(), reliefs.end(), 0U), QueuedNodes::count);
    }
  }
}

TEST(Shares, ANodeThatIsRelievedForGoodStaysSo) {
  QueuedNodes nodes;
  nodes.shares.relieve(3);
  for (int version = 0; version < 5; ++version) nodes.checkpoint();
  EXPECT_EQ(nodes.shares.reliefs().at(3), 100);
}

TEST(Shares, ANodeThatIsOnlySentLessGetsNoRelief) {
  QueuedNodes nodes;
  nodes.sync_ms = 2000;
  std::fill_n(nodes.sent.begin(), 4, 0.3);
  for (int version = 0; version < 5; ++version) nodes.checkpoint(5, 0.1);
  EXPECT_TRUE(nodes.shares.reliefs().empty());
}

TEST(Shares, ANodeThatRestartsAsFastAsTheOthersGetsItsShareBack) {
  for (const double window : {100.0, 0.5}) {
    QueuedNodes nodes;
    nodes.speeds[3] = 0.5;
    nodes.checkpoint(5, window);
    EXPECT_NEAR(nodes.shares.reliefs().at(3), 53, 10);
    nodes.speeds[3] = 1;
    nodes.facts[3] = {};
    for (int version = 0; version < 4; ++version) nodes.checkpoint(5, window);
    EXPECT_EQ(nodes.shares.reliefs(), std::vector<std::uint8_t>(QueuedNodes::count));
  }
}

TEST(Shares, ReliefsEndBeforeTheyWouldFillTheOtherNodes) {
  ClusterMap map = map_of_racks(12, 1);
  const std::vector<std::uint8_t> reliefs{50, 0, 50};
  for (const auto& [demand, relief] : {std::pair(Demand{400 * MiB, 400 * MiB, GiB}, 50),
                                       {{450 * MiB, 450 * MiB, GiB}, 0},
                                       {{800 * MiB, 400 * MiB, GiB}, 50},
                                       {{850 * MiB, MiB, GiB}, 0}}) {
    const MapStamp before = map.stamp;
    weigh_pace_against_room(reliefs, demand, map);
    EXPECT_EQ(map.nodes[2].relief, relief);
    EXPECT_GT(map.stamp, before);
  }
}

TEST(Shares, NineTenthsOfTheRoomFitBesideASlowerNodeInRacksToo) {
  constexpr std::uint64_t limit = 20'000 * MiB;
  for (const auto& [count, in_a_rack] : {std::pair(6, 1), {12, 1}, {12, 3}, {16, 4}, {12, 2}, {10, 2}}) {
    for (const std::uint8_t relief : {0, 55, 90}) {
      ClusterMap map = map_of_racks(count, in_a_rack);
      map.nodes[0].slow.disk = relief == 0;
      std::vector<std::uint64_t> held(count);
      for (std::uint64_t all = 0; all < limit / 10 * 9;) {
        weigh_pace_against_room(std::array{relief}, {all, all, limit}, map);
        const StripeChoice choice(map, map.groups[0], [&](NodeId node) { return !map.spared(node); });
        const std::uint16_t slots = choice.draw(choice.width(), mix(all));
        const std::uint64_t shard = MiB / (std::popcount(slots) - Protection::least_parity);
        for (int slot = 0; slot < count; ++slot)
          held[map.groups[0][slot].front()] += (slots >> slot & 1) * shard;
        all += std::popcount(slots) * shard;
      }
      // Writers are granted 22 parts of a node's 24, and it takes one more.
      EXPECT_LE(100 * std::ranges::max(held) * count / limit, 100 * 23 / 22)
          << count << " nodes in racks of " << in_a_rack << ", relief " << +relief;
    }
  }
}

TEST(Shares, StripesGoWithoutANodeAsOftenAsItsReliefSays) {
  ClusterMap map = map_of_racks(16, 1);
  map.nodes[1].relief = map.nodes[9].relief = 50;
  map.nodes[2].relief = 80;
  for (NodeId node = 0; const double percent : percent_of_stripes(map, 14))
    EXPECT_NEAR(percent, 100 - map.nodes[node++].relief, 2);
}

TEST(Shares, AStripeKeepsThreeQuartersOfItsDataShards) {
  for (const auto& [count, width] : {std::pair(4U, 4U), {5, 5}, {6, 5}, {12, 10}, {16, 13}}) {
    ClusterMap map = map_of_racks(count, 1);
    for (NodeView& node : map.nodes) node.relief = 90;
    for (const double percent : percent_of_stripes(map, width))
      EXPECT_NEAR(percent, 100.0 * width / count, 2);
  }
}

TEST(Shares, InARackTheOtherNodesTakeOver) {
  ClusterMap map = map_of_racks(16, 4);
  map.nodes[0].relief = 60;
  const std::vector<double> percents = percent_of_stripes(map, 4);
  EXPECT_NEAR(percents[0], 10, 2);
  EXPECT_NEAR(percents[1], 30, 2);
  EXPECT_NEAR(percents[4], 25, 2);
}

}  // namespace
}  // namespace cairn::commit
