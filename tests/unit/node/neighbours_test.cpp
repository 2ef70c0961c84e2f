#include "node/identity/neighbours.hpp"

#include <gtest/gtest.h>

#include <random>

namespace cairn::node {
namespace {

TEST(Neighbours, AreMutualFewAndFarApart) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Membership members(4 + random() % (seed % 4 == 0 ? 1020 : 80));
    for (NodeRecord& member : std::span(members).subspan(4)) {
      if (random() % 4 == 0) member.tenure = Tenure::retired;
    }
    const std::vector<NodeId> present = present_nodes(members);
    const NodeId self = present[random() % present.size()];
    const std::set<NodeId> near = neighbours(members, self);
    for (const NodeId other : near) {
      EXPECT_FALSE(other == self || members[other].retired());
      EXPECT_TRUE(neighbours(members, other).contains(self));
    }
    if (present.size() <= most_all_neighbours) {
      EXPECT_EQ(near.size(), present.size() - 1);
    } else {
      EXPECT_TRUE(near.size() >= 5 && near.size() <= 12);
      EXPECT_GT(*near.rbegin() - *near.begin(), present.size() / 6);
    }
  }
}

TEST(Neighbours, TurnsDoNotGrowWithTheCluster) {
  int turns = 0;
  for (int node = 0; node < 1000; ++node) {
    EXPECT_TRUE(has_turn(most_all_neighbours, 1ms));
    turns += has_turn(1000, 1s) ? 1 : 0;
  }
  EXPECT_TRUE(turns > 100 && turns < 300) << turns;
}

}  // namespace
}  // namespace cairn::node
