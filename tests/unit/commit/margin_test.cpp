// How many failures a version survives, and how it gets them back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

struct Margin : testing::Test, Rig {
  void write(VersionId version, std::uint8_t holders = nodes) {
    const Report writer = writer_of(version, version);
    report(0, writer);
    settle();
    report(0, finished(writer, holders));
    settle();
  }

  /// Nodes 0 to 2 report shards of an open version. After `time`, node 3 restarts with none.
  std::vector<std::string> problems_of_restart_after(Millis time) {
    report(0, writer_of(1, 1));
    settle();
    for (NodeId node = 0; node < 3; ++node) facts[node].open_bytes[verdicts.at(1).txn] = 100;
    pass(time);
    relays[3] = Relay(3, boot_of(3) + 10, lease);
    relays[3].follow(term);
    pass(200ms);
    return ask(query::Health{}).health.problems;
  }
};

TEST_F(Margin, WithOneShardToSpareTheHoldersAreAskedAfresh) {
  shards_after_repair = 3;
  deaf = 2;
  write(1, 3);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  deaf.reset();
  pass(500ms);
  EXPECT_EQ(verdicts.at(1).state, State::committed);
}

TEST_F(Margin, NodesThatDiedWhileAVersionWaitedDoNotCount) {
  report(0, writer_of(1, 1));
  write(2);
  pass(500ms);
  dead = {2, 3};
  ask(query::Abort{verdicts.at(1).txn});
  pass(500ms);
  EXPECT_EQ(verdicts.at(2).state, State::open);
  dead = {3};
  settle();
  EXPECT_EQ(verdicts.at(2).state, State::committed);
}

TEST_F(Margin, ADiskThatIsLostAfterTheSurveyHasItRepeated) {
  report(0, writer_of(1, 1));
  settle();
  shards_after_repair = 3;
  watch = [this](NodeId, const Relay::Effects&) {
    if (repairs != 1 || shards_after_repair != 3) return;
    shards_after_repair = 2;
    facts[2] = {.capacity_bytes = GiB / 2, .damage = 1};
    relays[2].pass(timing::node_beat);
  };
  report(0, finished(writer_of(1, 1), 2));
  pass(2s);
  EXPECT_EQ(shards_after_repair, 2);
  EXPECT_EQ(verdicts.at(1).state, State::open);
}

TEST_F(Margin, AHolderThatARecoveryHasFoundIsListedForGood) {
  for (int copies = 0; copies < 2; ++copies) EXPECT_TRUE(ask(query::Relist{0, {{1, 3}}}).status.ok());
  EXPECT_EQ(ask(query::Relist{1, {{1, 3}}}).status.code, Errc::invalid);
  EXPECT_EQ(Ledger(catalog).groups(), (std::vector<Group>{{{0}, {1, 3}, {2}, {3}}}));
}

TEST_F(Margin, RepairGoesOnFromWhereAnUpheavalFoundIt) {
  constexpr VersionId versions = 40;
  for (VersionId version = 1; version <= versions; ++version) write(version);
  std::set<TxnId> surveyed;
  watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* repair = std::get_if<RepairTask>(&task))
        surveyed.insert(repair->portion.root.segment.id.pack.txn);
    }
  };
  for (VersionId upheaval = 0; upheaval < versions; ++upheaval) {
    ++facts[3].damage;
    pass(100ms);
    settle(3);
    if (upheaval == 0) {
      EXPECT_TRUE(surveyed.contains(verdicts.at(versions).txn));
      ASSERT_LT(surveyed.size(), versions);
    }
  }
  EXPECT_EQ(surveyed.size(), versions);
}

TEST_F(Margin, ANodeThatRestartsJustAsShardsCameMayHaveLostThem) {
  EXPECT_THAT(problems_of_restart_after(200ms),
              testing::Contains(testing::HasSubstr("perhaps lacks shards")));
}

TEST_F(Margin, SoMayOneThatIsBackBeforeTheOthersReportTheirs) {
  report(0, writer_of(1, 1));
  settle();
  relays[3] = Relay(3, boot_of(3) + 10, lease);
  relays[3].follow(term);
  settle();
  facts[0].open_bytes[verdicts.at(1).txn] = 100;
  pass(200ms);
  EXPECT_THAT(ask(query::Health{}).health.problems,
              testing::Contains(testing::HasSubstr("perhaps lacks shards")));
}

TEST_F(Margin, ANodeThatRestartsLongAfterHasLostNone) {
  EXPECT_THAT(problems_of_restart_after(1s), testing::IsEmpty());
}

TEST_F(Margin, OneNodeAtMostIsSetAsideForItsDiskAndOnlyIfItCanBeSpared) {
  const auto down = [this] {
    pass(300ms);
    return relays[0].map().down_nodes();
  };
  facts[2].disk_stalled = true;
  EXPECT_THAT(down(), testing::ElementsAre(2));
  facts[1].disk_stalled = true;
  EXPECT_THAT(down(), testing::ElementsAre(2));
  facts[3].disk_failed = true;
  EXPECT_THAT(down(), testing::ElementsAre(3));
  facts.assign(nodes, {GiB});
  EXPECT_THAT(down(), testing::IsEmpty());
}

/// Version 1 is committed, and all nodes keep reporting shards of version 2.
struct Deaths : Margin {
  Deaths() {
    write(1);
    report(0, writer_of(2, 2));
    settle();
    store_for(300ms);
    watch = [this](NodeId, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        if (const auto* repair = std::get_if<RepairTask>(&task))
          (repair->awaited ? urgent : others).push_back(*repair);
      }
    };
  }

  void store_for(Millis time) {
    for (; time > 0ms; time -= 100ms) {
      for (NodeFacts& node : facts) ++node.open_bytes[verdicts.at(2).txn];
      Report writer = writer_of(2, 2);
      writer.serial = writer.writing->progress = ++progress;
      report(0, writer);
      pass(100ms);
    }
  }

  std::uint64_t progress = 0;
  std::vector<RepairTask> urgent;
  std::vector<RepairTask> others;
};

TEST_F(Deaths, TheMarginIsRebuiltWhileTheRanksWrite) {
  dead = {3};
  store_for(2s);
  EXPECT_THAT(urgent, testing::IsEmpty());
  dead = {2, 3};
  store_for(3s);
  ASSERT_EQ(urgent.size(), 2);
  EXPECT_TRUE(urgent[0].open == verdicts.at(2).txn && urgent[0].sparing);
  EXPECT_EQ(urgent[0].lost_slots, (LostSlots{{0, 0b1100}}));
}

TEST_F(Deaths, ANewCoordinatorDoesTheSame) {
  dead = {3};
  fail_over();
  store_for(3s);
  EXPECT_THAT(others, testing::IsEmpty());
  dead = {2, 3};
  store_for(3s);
  EXPECT_EQ(urgent.size(), 2);
}

TEST_F(Deaths, OtherRepairsWaitOnlyWhileTheRanksKeepStoring) {
  dead = {3};
  store_for(5s);
  EXPECT_THAT(others, testing::IsEmpty());
  pass(2500ms);
  EXPECT_THAT(others, testing::Not(testing::IsEmpty()));
}

TEST_F(Deaths, AndForAMinuteAtMost) {
  dead = {3};
  store_for(62s);
  EXPECT_EQ(verdicts.at(2).state, State::open);
  EXPECT_THAT(others, testing::Not(testing::IsEmpty()));
}

TEST_F(Deaths, TheCommitSurveysEveryGroupOnlyAfterDamage) {
  repairs_end = false;
  Report writer = writer_of(2, 2);
  writer.serial = writer.writing->progress = progress;
  report(0, finished(writer, 2));
  pass(300ms);
  ASSERT_THAT(urgent, testing::Not(testing::IsEmpty())) << verdicts.at(2).ending.message;
  EXPECT_EQ(urgent.back().lost_slots.size(), 1);
  facts[2] = {.capacity_bytes = GiB / 2, .damage = 1};
  pass(300ms);
  EXPECT_THAT(urgent.back().lost_slots, testing::IsEmpty());
}

TEST(StandIns, TheOnlySpareServesForASecondNode) {
  const Membership members(17);
  ClusterMap map;
  map.set_members(members);
  map.set_groups(first_groups(members));
  const NodeId nobody = members.size();
  for (const NodeId dead : {16U, nobody, 15U, nobody, 16U}) {
    for (NodeId node = 0; node < members.size(); ++node) map.nodes[node].up = node != dead;
    map.set_groups(regroup(map, [&](NodeId node) { return node == dead; }, false));
    for (const Group& group : map.groups) {
      std::set<NodeId> holders{dead};
      for (const Slot& slot : group) ASSERT_TRUE(holders.insert(slot.front()).second) << dead;
    }
  }
}

}  // namespace
}  // namespace cairn::commit
