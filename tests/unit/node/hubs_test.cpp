#include "node/index/hubs.hpp"

#include <gmock/gmock.h>

#include <random>

namespace cairn::node {
namespace {

std::vector<commit::KeySource> all_of(std::size_t nodes) {
  std::vector<commit::KeySource> sources;
  sources.reserve(nodes);
  for (NodeId node = 0; node < nodes; ++node) sources.push_back({node, {node}});
  return sources;
}

TEST(Hubs, TakeEachSourceOnceAndAreNeverTheLaggards) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const std::size_t nodes = 1 + random() % 1000;
    auto sources = all_of(nodes);
    std::erase_if(sources, [&](const auto&) { return random() % 10 == 0; });
    for (commit::KeySource& source : sources) source.lag = random() % 4 == 0 ? 1s : 0ms;
    std::multiset<NodeId> taken;
    for (const Neighbourhood& homes : choose_hubs(sources, std::uint64_t{1} << random() % 34, nodes)) {
      for (const commit::KeySource& source : homes) {
        taken.insert(source.home);
        EXPECT_THAT(source.writers, testing::ElementsAre(source.home)) << seed;
        EXPECT_LE(homes.front().lag, source.lag) << seed;
      }
    }
    ASSERT_EQ(taken.size(), sources.size()) << seed;
    for (const commit::KeySource& source : sources) EXPECT_TRUE(taken.contains(source.home)) << seed;
  }
}

TEST(Hubs, ANodeWithoutAMapCallsNobody) { EXPECT_THAT(likely_callees(7, 0), testing::IsEmpty()); }

TEST(Hubs, NeedAFewConnectionsForEachNodeAndOpenThemAhead) {
  for (const std::size_t nodes : {65, 250, 1000}) {
    const auto hubs = choose_hubs(all_of(nodes), 2500 * nodes, nodes);
    std::size_t opened = 0;
    for (NodeId node = 0; node < nodes; ++node) opened += likely_callees(node, nodes).size();
    EXPECT_LE(opened, nodes + ranges_per_node * hubs.size() * hubs.size());
    for (const Neighbourhood& homes : hubs) {
      const auto callees = likely_callees(homes.front().home, nodes);
      for (const commit::KeySource& source : homes) EXPECT_THAT(callees, testing::Contains(source.home));
    }
    for (const NodeId builder : choose_builders(hubs, ranges_per_node * hubs.size())) {
      const auto callees = likely_callees(builder, nodes);
      for (const Neighbourhood& homes : hubs) {
        EXPECT_THAT(callees, testing::Contains(homes.front().home));
        EXPECT_NE(builder, homes.front().home);
      }
    }
  }
}

}  // namespace
}  // namespace cairn::node
