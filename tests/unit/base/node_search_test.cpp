#include "base/node_search.hpp"

#include <gtest/gtest.h>

namespace cairn {
namespace {

/// The nodes that a search tries when all fail, starting from node 0.
std::vector<NodeId> walk(const Membership& members, NodeId usable_below, std::size_t moves,
                         std::uint64_t seed) {
  NodeSearch search;
  std::vector<NodeId> path{0};
  while (path.size() <= moves) {
    path.push_back(search.next(
        path.back(), members, [&](NodeId node) { return node < usable_below; },
        mix(mix(seed) + path.size())));
  }
  return path;
}

TEST(NodeSearch, TriesEveryNodeWhateverItBelievesButNoneThatRetired) {
  Membership members(12);
  members[5].tenure = Tenure::retired;
  const std::vector<NodeId> present = present_nodes(members);
  for (NodeId usable = 0; usable <= members.size(); ++usable) {
    for (std::uint64_t seed = 0; seed < 50; ++seed) {
      const std::vector<NodeId> path = walk(members, usable, 3 * present.size(), seed);
      EXPECT_EQ(std::set(path.begin(), path.end()), std::set(present.begin(), present.end()));
      EXPECT_EQ(std::ranges::adjacent_find(path), path.end());
    }
  }
}

TEST(NodeSearch, NodesThatSeemDownGetEveryThirdTurn) {
  const std::vector<NodeId> path = walk(Membership(64), 4, 400, 0);
  for (std::size_t move = 1; move < path.size(); ++move) EXPECT_EQ(path[move] < 4, move % 3 != 0) << move;
}

TEST(NodeSearch, SoonLeavesARowOfNodesThatRetiredUnknownToIt) {
  for (std::uint64_t seed = 0; seed < 100; ++seed)
    EXPECT_GE(std::ranges::max(walk(Membership(64), 64, 12, seed)), 32);
}

TEST(NodeSearch, StaysWithTheOnlyNode) { EXPECT_EQ(walk(Membership(1), 1, 3, 0), std::vector<NodeId>(4)); }

}  // namespace
}  // namespace cairn
