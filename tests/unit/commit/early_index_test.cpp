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

TEST_F(EarlyIndex, LeavesOneRoundAfterTheLastFinish) {
  hand_in_early();
  EXPECT_EQ(builds.size(), 1);
  finish(0);
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  finish(1);
  settle(2);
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

}  // namespace
}  // namespace cairn::commit
