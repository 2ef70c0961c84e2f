#include "node/index/range_race.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <thread>

namespace cairn::node {
namespace {

using protocol::BuildRange;
using protocol::BuiltRange;

constexpr NodeId leader = 1000;

enum class Fate : std::uint8_t { stores, fails, merges_and_fails, hangs, merges_and_hangs };

/// Each range's first builder has its number, and meets its fate. A result's `entries` is its nonce.
struct Builders {
  Builders(std::vector<Fate> first, Status second, bool many)
      : fates(std::move(first)), spare(std::move(second)) {
    std::vector<BuildRange> ranges;
    while (ranges.size() < fates.size())
      ranges.push_back({.pages_nonce = static_cast<std::uint32_t>(ranges.size())});
    race = std::make_shared<RangeRace>(ranges, std::bind_front(&Builders::build, this), leader, many);
    std::vector<NodeId> nodes(fates.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    race->start(nodes);
  }

  void build(NodeId node, const BuildRange& range, const Callback<BuiltRange>& done) {
    const BuiltRange built{.entries = range.pages_nonce};
    if (range.pages_nonce >= spare_nonces) {
      EXPECT_TRUE(repeated_on.emplace(range.pages_nonce - spare_nonces, node).second);
      return spare.ok() ? done(built) : done(spare);
    }
    const Fate fate = fates.at(node);
    if (fate == Fate::merges_and_fails || fate == Fate::merges_and_hangs)
      race->hear({range.txn, range.pages_nonce, built});
    if (fate == Fate::stores) done(built);
    if (fate == Fate::fails || fate == Fate::merges_and_fails)
      done(Status{Errc::unavailable, "it is silent"});
  }

  std::vector<Fate> fates;
  Status spare;
  std::map<std::uint32_t, NodeId> repeated_on;
  std::shared_ptr<RangeRace> race;
};

TEST(RangeRace, EndsWithPagesThatAreStoredAndSaysIfTheRootNamesOthers) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Fate> fates(4 + random() % 60);
    for (std::size_t weak = fates.size() / 4; weak > 0; --weak)
      fates[random() % fates.size()] = static_cast<Fate>(random() % 5);
    Builders builders(fates, {}, true);
    std::vector<BuiltRange> parts = builders.race->await_merged({});
    const std::vector<BuiltRange> joined = parts;
    const bool other = builders.race->await_stored(parts, {});
    EXPECT_EQ(other, !std::ranges::equal(parts, joined, {}, &BuiltRange::entries, &BuiltRange::entries))
        << seed;
    for (std::uint32_t range = 0; range < fates.size(); ++range) {
      const bool repeated = fates[range] != Fate::stores;
      ASSERT_EQ(parts[range].entries, range + (repeated ? spare_nonces : 0)) << seed;
      ASSERT_EQ(builders.repeated_on.contains(range), repeated) << seed;
    }
  }
}

TEST(RangeRace, FailsOnceBothTriesHave) {
  Builders builders({Fate::stores, Fate::fails}, {Errc::unavailable, "so is this one"}, false);
  EXPECT_THROW(builders.race->await_merged({}), Unavailable);
  EXPECT_EQ(builders.repeated_on.at(1), leader);
}

TEST(RangeRace, AmongFewNodesALateRangeIsAwaitedUntilTheBuildIsCancelled) {
  Builders builders({Fate::stores, Fate::stores, Fate::stores, Fate::hangs}, {}, false);
  std::stop_source stop;
  const std::jthread canceller([&] {
    std::this_thread::sleep_for(100ms);
    stop.request_stop();
  });
  EXPECT_THROW(builders.race->await_merged(stop.get_token()), Error);
  EXPECT_TRUE(builders.repeated_on.empty());
}

}  // namespace
}  // namespace cairn::node
