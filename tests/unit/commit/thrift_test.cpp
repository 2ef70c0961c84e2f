// When writers must stop wasting room.
#include "commit/core/thrift.hpp"

#include <gtest/gtest.h>

#include "commit/ledger/groups.hpp"
#include "commit/protocol/stripes.hpp"

namespace cairn::commit {
namespace {

ClusterMap map_of_racks(int nodes, int in_a_rack, Protection protection = {}) {
  Membership members(nodes, {.protection = protection});
  for (int node = 0; node < nodes; ++node) members[node].rack = std::to_string(node / in_a_rack);
  ClusterMap map{.nodes = std::vector<NodeView>(nodes, {.up = true}), .groups = first_groups(members)};
  map.set_members(members);
  return map;
}

TEST(Thrift, TheRoomOfSlowNodesIsNeededOneAtATime) {
  ClusterMap map = map_of_racks(12, 1);
  map.nodes[3].slow.link = map.nodes[7].slow.disk = true;
  Thrift thrift;
  for (const auto& [open, spared] : {std::pair(300 * MiB, 2), {600 * MiB, 1}, {700 * MiB, 0}, {0, 2}}) {
    thrift.weigh({.open = open, .limit = GiB}, 1, map);
    EXPECT_EQ(map.spared(3) + map.spared(7), spared);
  }
}

// A stripe can leave out one shard, so writers would wait for a second needed node until it is cured.
TEST(Thrift, OfNodesThatHangOrAreDownOneThatHangsIsNeededOnlyIfNoOtherIs) {
  for (const bool one_is_down : {false, true}) {
    for (std::uint64_t open = 0; open <= GiB; open += 16 * MiB) {
      ClusterMap map = map_of_racks(12, 1);
      for (const NodeId node : {1, 4, 7}) map.nodes[node].slow.disk = true;
      map.nodes[10].up = !one_is_down;
      Thrift().weigh({.open = open, .limit = GiB}, 1, map, [](NodeId) { return true; });
      const int needed = map.nodes[1].needed + map.nodes[4].needed + map.nodes[7].needed +
                         (one_is_down && map.nodes[10].needed);
      EXPECT_LE(needed, 1) << open;
      EXPECT_TRUE(needed == 1 || open < GiB / 2) << open;
    }
  }
}

// With three parity shards a stripe keeps its spares, and goes on around the second node that is down.
TEST(Thrift, WithAWiderMarginTwoNodesThatAreDownMakeTheBufferTightAtHalfTheFill) {
  for (const auto& [parity, down, tight] : {std::tuple(2U, 2U, false), {3, 1, false}, {3, 2, true}}) {
    ClusterMap map = map_of_racks(12, 1, {parity});
    for (NodeId node = 0; node < down; ++node) map.nodes[node].up = false;
    Thrift thrift;
    thrift.weigh({.open = 240 * MiB, .limit = 1000 * MiB}, 1, map);
    EXPECT_FALSE(map.tight);
    thrift.weigh({.open = 260 * MiB, .limit = 1000 * MiB}, 1, map);
    EXPECT_EQ(map.tight, tight) << parity << down;
  }
}

TEST(Thrift, ABufferForTwoVersionsKeepsItsSpares) {
  for (const int nodes : {8, 12, 16, 64}) {
    ClusterMap map = map_of_racks(nodes, 1);
    Thrift thrift;
    thrift.weigh({490 * MiB, 490 * MiB, 1000 * MiB}, 1, map);
    EXPECT_FALSE(map.tight) << nodes;
    thrift.weigh({520 * MiB, 0, 1000 * MiB}, 1, map);
    EXPECT_TRUE(map.tight) << nodes;
    thrift.weigh({MiB, 800 * MiB, 1000 * MiB}, 1, map);
    EXPECT_TRUE(map.tight) << nodes;
  }
}

TEST(Thrift, SparesMustNotBeWhatPushesOutTheRestartPoint) {
  ClusterMap map = map_of_racks(16, 1);
  Thrift thrift;
  for (const auto& [last, tight] : {std::pair(490 * MiB, false), {540 * MiB, true}, {650 * MiB, false}}) {
    thrift.weigh({.open = MiB, .limit = 1000 * MiB, .last = last}, 1, map);
    EXPECT_EQ(map.tight, tight) << last;
  }
}

// The version has 96% of the size that `advise` allows. Node 0 takes only the shards of stripes that have its
// slot.
TEST(Thrift, AVersionThatFillsTheBufferFitsBesideANodeThatIsSlowDownOrSuspected) {
  enum class Fault : std::uint8_t { slow, down, suspected };
  constexpr std::uint64_t limit = 20'000 * MiB;
  for (const auto& [count, in_a_rack, parity] : {std::tuple(4, 1, 2U),
                                                 {5, 1, 2},
                                                 {6, 1, 2},
                                                 {8, 1, 2},
                                                 {12, 1, 2},
                                                 {16, 1, 2},
                                                 {12, 3, 2},
                                                 {16, 4, 2},
                                                 {12, 2, 2},
                                                 {10, 2, 2},
                                                 {7, 1, 3},
                                                 {8, 1, 3},
                                                 {9, 1, 3},
                                                 {10, 1, 3},
                                                 {12, 1, 3},
                                                 {16, 1, 3}}) {
    const Protection protection{parity};
    for (const Fault fault : {Fault::slow, Fault::down, Fault::suspected}) {
      if (in_a_rack > 1 && fault != Fault::slow) continue;
      ClusterMap map = map_of_racks(count, in_a_rack, protection);
      const double data = limit * protection.data_part(StripeChoice(map, map.groups[0]).width());
      map.nodes[0].slow.disk = fault == Fault::slow;
      map.nodes[0].up = fault != Fault::down;
      const auto weigh = [&](NodeId node) { return map.write_weight(node, node == 0); };
      Thrift thrift;
      std::vector<std::uint64_t> held(count);
      std::uint64_t all = 0;
      for (std::uint64_t written = 0; static_cast<double>(written) < data * 0.96; written += MiB) {
        thrift.weigh({.open = all, .limit = limit}, 1, map);
        const StripeChoice choice(map, map.groups[0], weigh, map.tight);
        const std::uint16_t slots = choice.draw(choice.width(), mix(all));
        const std::uint64_t shard = MiB / protection.data_shards(choice.width());
        for (int slot = 0; slot < count; ++slot)
          held[map.groups[0][slot].front()] += (slots >> slot & 1) * shard;
        all += choice.width() * shard;
      }
      SCOPED_TRACE(fmt::format("{} nodes in racks of {}, parity {}, fault {}", count, in_a_rack, parity,
                               static_cast<int>(fault)));
      EXPECT_LE(all, limit);
      // Writers are granted 22 parts of a node's 24, and it takes one more.
      EXPECT_LE(1000 * std::ranges::max(held) * count / limit, 1000 * 23 / 22);
    }
  }
}

}  // namespace
}  // namespace cairn::commit
