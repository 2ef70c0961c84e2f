// The messages and writes that a version waits for, one after another.
#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class Steps : public testing::Test, public Rig {
 protected:
  Steps() {
    watch = [this](NodeId, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        if (const auto* build = std::get_if<BuildTask>(&task)) builds.push_back(*build);
      }
    };
  }

  /// No keys come but those in the receipt.
  void hand_in(NodeId home, Report writer, std::string keys, std::uint8_t holders = nodes) {
    writer = finished(writer, holders);
    writer.writing->receipt->keys = std::move(keys);
    writer.date = relays[home].date();
    relays[home].receive(writer.party, {writer});
  }

  /// Round trips between the nodes and the coordinator. A task takes one more.
  int rounds_until(PartyId party, State state) {
    for (int rounds = 0; rounds < 10; ++rounds) {
      settle(1);
      if (verdicts.contains(party) && verdicts.at(party).state == state) return rounds;
    }
    return -1;
  }

  std::vector<BuildTask> builds;
};

TEST_F(Steps, ASmallVersionWaitsForNoTimerAndItsBuildCallsNoHome) {
  for (const NodeId rank : {0, 1}) report(rank, writer_of(1 + rank, 1, rank, 2));
  EXPECT_EQ(rounds_until(2, State::open), 1);
  hand_in(0, writer_of(1, 1, 0, 2), "a");
  hand_in(1, writer_of(2, 1, 1, 2), "b");
  EXPECT_EQ(rounds_until(2, State::committed), 3);
  ASSERT_EQ(builds.size(), 1);
  EXPECT_TRUE(builds[0].sources.empty());
  EXPECT_EQ(builds[0].keys, (std::vector<std::string>{"a", "b"}));
}

TEST_F(Steps, KeysThatAreTooManyForTheCoordinatorMustReachTheHome) {
  hand_in(0, writer_of(1, 1, 0, 3), "a");
  hand_in(1, writer_of(2, 1, 1, 3), "");
  const std::string many(Receipt::most_key_bytes, 'c');
  hand_in(1, writer_of(3, 1, 2, 3), many);
  settle();
  EXPECT_TRUE(builds.empty());
  EXPECT_EQ(relays[1].receipts_of({2, 3}, {}).keys, (std::map<PartyId, std::string>{{3, many}}));
  relays[1].keys_arrived(2, true);
  EXPECT_EQ(rounds_until(2, State::committed), 3);
  ASSERT_EQ(builds.size(), 1);
  EXPECT_EQ(builds[0].keys, std::vector<std::string>{"a"});
  ASSERT_EQ(builds[0].sources.size(), 1);
  EXPECT_EQ(builds[0].sources[0].home, 1);
  EXPECT_EQ(builds[0].sources[0].writers.size(), 2);
}

TEST_F(Steps, AWholeReceiptsHoldersAreJudgedAlsoByTheNextCoordinator) {
  repairs_end = false;
  hand_in(1, writer_of(1, 1), "a", 2);
  settle();
  fail_over();
  pass(1s);
  EXPECT_EQ(builds.size(), 2);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  EXPECT_GT(repairs, 0);
}

TEST_F(Steps, TheRanksOfACrowdAreAdmittedTogetherAtTheNextTick) {
  for (std::uint32_t rank = 0; rank < 3; ++rank) {
    report(1, writer_of(1 + rank, 1, rank, 100'000));
    EXPECT_FALSE(relays[1].take(std::nullopt).batch);
  }
  relays[1].pass(25ms);
  ASSERT_FALSE(relays[1].heartbeat_due());
  EXPECT_EQ(rounds_until(3, State::open), 1);
  EXPECT_EQ(verdicts.size(), 3);
}

TEST_F(Steps, ALateDismissalDoesNotHideTheDeathOfARankOfACrowd) {
  const Report rank = writer_of(1, 1, 0, 100'000);
  const auto tick = [&] {
    upward(1);
    relays[1].pass(25ms);
    upward(1);
  };
  report(1, rank);
  relays[1].disconnected(1);
  tick();
  report(1, rank);
  tick();
  relays[1].disconnected(1);
  upward(1);
  downward();
  pass(lease);
  report(2, writer_of(2, 1, 1, 100'000));
  pass(200ms);
  EXPECT_THAT(verdicts.at(2).ending.message, testing::HasSubstr("died or lost contact"));
}

}  // namespace
}  // namespace cairn::commit
