#include "catalog/seating.hpp"

#include <gtest/gtest.h>

#include "base/clock.hpp"

namespace cairn::catalog {
namespace {

struct Seating : testing::Test {
  /// Every node that is not silent is ready.
  Nodes choose(const Nodes& current, const std::map<NodeId, Millis>& silent = {}) const {
    Availability nodes{.silent = silent};
    for (NodeId node = 0; node < members.size(); ++node) {
      if (!silent.contains(node)) nodes.ready.insert(node);
    }
    return choose_seats(current, members, nodes, 60s);
  }

  Membership members = Membership(7);
  const Nodes first{0, 1, 2, 3, 4};
};

TEST_F(Seating, OneSilentMemberKeepsItsSeatForAWhile) {
  EXPECT_EQ(choose({2, 3, 4, 5, 6}), (Nodes{2, 3, 4, 5, 6}));
  EXPECT_EQ(choose(first, {{1, 59s}}), first);
  EXPECT_EQ(choose(first, {{1, 61s}}), (Nodes{0, 2, 3, 4, 5}));
  members.resize(5);
  EXPECT_EQ(choose(first, {{1, 61s}}), first);
}

TEST_F(Seating, TwoSilentMembersDoNot) {
  EXPECT_EQ(choose(first, {{0, 3s}, {1, 2s}}), (Nodes{2, 3, 4, 5, 6}));
  members.resize(5);
  EXPECT_EQ(choose(first, {{0, 3s}, {1, 2s}}), (Nodes{1, 2, 3, 4}));
  EXPECT_EQ(choose({1, 2, 3, 4}, {{0, 3s}, {1, 2s}}), (Nodes{1, 2, 3, 4}));
  EXPECT_EQ(choose({1, 2, 3, 4}), first);
}

TEST_F(Seating, ALeavingMemberGoesOnceFourOthersRun) {
  members[0].tenure = Tenure::leaving;
  EXPECT_EQ(choose(first), (Nodes{1, 2, 3, 4, 5}));
  members.resize(5);
  EXPECT_EQ(choose(first), (Nodes{1, 2, 3, 4}));
  EXPECT_EQ(choose(first, {{0, 3s}}), (Nodes{1, 2, 3, 4}));
  EXPECT_EQ(choose(first, {{1, 3s}}), first);
  members.resize(6);
  EXPECT_EQ(choose(first, {{1, 3s}}), (Nodes{1, 2, 3, 4, 5}));
}

TEST_F(Seating, SeatsSpreadOverRacks) {
  members.resize(10);
  for (NodeId node = 0; node < 10; ++node) members[node].rack = std::to_string(node / 2);
  EXPECT_EQ(choose(first), (Nodes{0, 2, 4, 6, 8}));
  EXPECT_EQ(choose({1, 3, 5, 7, 9}), (Nodes{1, 3, 5, 7, 9}));
}

TEST_F(Seating, SeatsSpreadOverTheNumbersIfNoRackIsNamed) {
  members.resize(64);
  const Nodes apart{0, 13, 26, 39, 52};
  EXPECT_EQ(choose(first), apart);
  EXPECT_EQ(choose(apart), apart);
  EXPECT_EQ(choose(apart, {{13, 59s}}), apart);
  EXPECT_EQ(choose(apart, {{13, 61s}}), (Nodes{0, 14, 26, 39, 52}));
  for (NodeId node = 0; node < 64; ++node) members[node].host = std::to_string(node);
  EXPECT_EQ(choose(first), apart);
}

TEST_F(Seating, ThreeFoundersTakeASilentFourth) {
  EXPECT_EQ(founding_seats(members, {2, 5, 6}), (Nodes{0, 2, 5, 6}));
  EXPECT_EQ(founding_seats(members, {1, 2, 3, 4, 5, 6}), (Nodes{1, 2, 3, 4, 5}));
}

}  // namespace
}  // namespace cairn::catalog
