// An index that is built while the ranks' last shards are on their way.
#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class EarlyIndex : public testing::Test, public Rig {
 protected:
  EarlyIndex() {
    watch = [this](NodeId, const Relay::Effects& effects) {
      notices += effects.notices.size();
      for (const auto& [id, task] : effects.started) {
        if (const auto* build = std::get_if<BuildTask>(&task)) builds.push_back(*build);
      }
    };
    for (const NodeId rank : {0, 1}) report(rank, writers[rank]);
    settle();
    for (Report& writer : writers) {
      writer.admitted = true;
      writer.writing->txn = verdicts.at(writer.party).txn;
    }
  }

  void hand_in(NodeId rank, Receipt receipt) {
    ++writers[rank].serial;
    writers[rank].writing->receipt = std::move(receipt);
    report(rank, writers[rank]);
  }
  void hand_in_early() {
    for (const NodeId rank : {0, 1}) hand_in(rank, {.early = true});
    settle();
  }
  void finish(NodeId rank, std::uint8_t holders = nodes) {
    hand_in(rank, {.last_holdings = {held_by(holders)}});
  }

  std::array<Report, 2> writers{writer_of(1, 1, 0, 2), writer_of(2, 1, 1, 2)};
  std::vector<BuildTask> builds;
  std::size_t notices = 0;
};

TEST_F(EarlyIndex, LeavesThePollAndOneRoundAfterTheLastFinish) {
  hand_in_early();
  EXPECT_EQ(builds.size(), 1);
  finish(0);
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  finish(1);
  settle(3);
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(builds.size(), 1);
  EXPECT_EQ(repairs, 0);
}

TEST_F(EarlyIndex, ARankHearsOnlyItsTwoVerdictsAndIsThenForgotten) {
  hand_in_early();
  for (const NodeId rank : {0, 1}) finish(rank);
  settle();
  EXPECT_EQ(notices, 4);
  EXPECT_EQ(relays[0].parties() + relays[1].parties(), 0);
  verdicts.clear();
  report(0, writers[0]);
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(relays[0].parties(), 0);
}

TEST_F(EarlyIndex, AReceiptIsAnsweredThoughNoVerdictComes) {
  finish(0);
  notices = 0;
  pass(timing::writer_beat);
  EXPECT_EQ(notices, 1);
}

TEST_F(EarlyIndex, KeysNeedNotComeAgainUnlessTheyAreRevised) {
  hand_in(0, {.keys = "k", .early = true});
  hand_in(0, {});
  EXPECT_EQ(relays[0].receipts_of({1}, {}).keys.at(1), "k");
  hand_in(0, {.revised = true});
  EXPECT_TRUE(relays[0].receipts_of({1}, {1}).keys.empty());
}

TEST_F(EarlyIndex, TheLastHoldersAreJudged) {
  repairs_end = false;
  hand_in_early();
  finish(0, 2);
  finish(1);
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  EXPECT_GT(repairs, 0);
}

TEST_F(EarlyIndex, AnImpossibleLastHolderAborts) {
  Holding holding = held_by(nodes);
  holding.holders.front().slot = 200;
  hand_in(0, {.last_holdings = {holding}});
  settle();
  EXPECT_THAT(verdicts.at(2).ending.message, testing::HasSubstr("a slot that has no shard"));
}

TEST_F(EarlyIndex, ARankThatDiesBeforeItFinishesAborts) {
  hand_in_early();
  finish(0);
  relays[1].disconnected(2);
  pass(2s);
  EXPECT_THAT(verdicts.at(1).ending.message, testing::HasSubstr("rank 1 on \"host\" died"));
}

TEST_F(EarlyIndex, IsBuiltAgainOnceRevisedKeysHaveCome) {
  hand_in_early();
  finish(0);
  ++writers[1].serial;
  writers[1].writing->receipt = {.revised = true};
  relays[1].receive(2, {writers[1]});
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  EXPECT_THROW(relays[1].receipts_of({2}, {}), Unavailable);
  relays[1].keys_arrived(2, true, true);
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  ASSERT_EQ(builds.size(), 2);
  EXPECT_EQ(builds[1].sources.at(1).revised, std::set<PartyId>{2});
}

TEST_F(EarlyIndex, OutlastsItsCoordinator) {
  hand_in_early();
  pass(300ms);
  fail_over();
  pass(300ms);
  finish(0);
  finish(1);
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(builds.size(), 1);
}

TEST_F(EarlyIndex, OutlastsTheHomeOfARank) {
  hand_in_early();
  dead.insert(1);
  pass(timing::node_silence + 200ms);
  dead.clear();
  ++writers[1].serial;
  report(2, writers[1]);
  pass(300ms);
  finish(0);
  ++writers[1].serial;
  writers[1].writing->receipt->early = false;
  report(2, writers[1]);
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(builds.size(), 1);
}

TEST_F(EarlyIndex, OfAnEarlierTermIsNotUsedForOtherKeys) {
  hand_in_early();
  pass(300ms);
  fail_over();
  finish(0);
  hand_in(1, {.revised = true});
  pass(300ms);
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  ASSERT_EQ(builds.size(), 2);
  EXPECT_EQ(builds[1].sources.at(1).revised, std::set<PartyId>{2});
}

TEST_F(EarlyIndex, IsTriedAgainAFewTimes) {
  build_failure = {Errc::unavailable, "a home is silent"};
  hand_in_early();
  pass(2s);
  EXPECT_EQ(builds.size(), 3);
  EXPECT_NE(builds[1].nonces, builds[0].nonces);
  build_failure = {};
  finish(0);
  finish(1);
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
}

TEST(Holdings, CoverOnlyWhatLiesOnTheSameHoldersOfOneSegment) {
  const auto on = [](std::initializer_list<std::uint8_t> slots) {
    Holding holding;
    for (const std::uint8_t slot : slots) {
      holding.placement.slots |= 1U << slot;
      holding.holders.push_back({slot, slot, 1});
    }
    return holding;
  };
  HoldingSet known;
  known.add({on({0, 1, 2, 3}), on({3, 4, 5})});
  const Holding inside = on({0, 1, 3});
  EXPECT_TRUE(known.covers(inside));
  EXPECT_FALSE(known.covers(on({2, 3, 4})));
  std::array others{inside, inside, inside};
  others[0].holders.pop_back();
  others[1].holders.back().boot = 2;
  others[2].placement.group = 1;
  for (const Holding& other : others) EXPECT_FALSE(known.covers(other));
}

TEST(ManyVerdicts, LeaveBeforeTheirRanksAreForgotten) {
  Rig rig;
  constexpr std::uint32_t ranks = 2000;
  for (std::uint32_t rank = 0; rank < ranks; ++rank)
    rig.report(rank % Rig::nodes, writer_of(1 + rank, 1, rank, ranks));
  rig.settle();
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    Report writer = finished(writer_of(1 + rank, 1, rank, ranks));
    writer.writing->txn = rig.verdicts.at(1).txn;
    rig.report(rank % Rig::nodes, writer);
  }
  std::size_t known_when_told = 0;
  rig.watch = [&](NodeId, const Relay::Effects& effects) {
    if (!effects.forgotten.empty()) known_when_told = rig.coordinator->parties();
  };
  rig.settle();
  for (const auto& [party, verdict] : rig.verdicts) ASSERT_EQ(verdict.state, State::committed);
  EXPECT_EQ(rig.verdicts.size(), ranks);
  EXPECT_EQ(known_when_told, ranks);
  EXPECT_EQ(rig.coordinator->parties(), 0);
}

}  // namespace
}  // namespace cairn::commit
