// One fault may cost a version time, but not the version.
#include <gmock/gmock.h>

#include <ctime>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct OneFault : testing::Test, Rig {
  /// All ranks but one are admitted.
  void admit(std::uint32_t count, NodeId home) {
    for (std::uint32_t rank = 0; rank < count; ++rank)
      report(home, ranks.emplace_back(writer_of(rank + 1, 1, rank, count + 1)));
    settle();
    for (Report& rank : ranks) {
      rank.admitted = true;
      rank.writing->txn = verdicts.at(rank.party).txn;
      ++rank.serial;
    }
  }

  /// They turn up at node 0 one by one, over twice the lease.
  void trickle_back(std::size_t count) {
    for (std::size_t back = 1; back <= ranks.size(); ++back) {
      for (std::size_t rank = 0; rank < std::min(back, count); ++rank) report(0, ranks[rank]);
      pass(2 * lease / ranks.size());
    }
  }

  /// A finished version has too few shards, and no repair ends.
  TxnId await_repair() {
    repairs_end = false;
    Report writer = finished(writer_of(1, 1), nodes - 2);
    writer.writing->options.deadline = 1s;
    report(0, writer);
    settle();
    return verdicts.at(1).txn;
  }

  State state() { return Ledger(catalog).at(verdicts.at(1).txn).state; }

  std::vector<Report> ranks;
};

TEST_F(OneFault, OrphansThatStandInLineKeepTheirLeases) {
  admit(12, 3);
  dead = {3};
  pass(timing::node_silence + 200ms);
  trickle_back(12);
  EXPECT_EQ(state(), State::open);
}

TEST_F(OneFault, AnOrphanThatStaysAwayLosesItsLease) {
  admit(12, 3);
  dead = {3};
  trickle_back(3);
  EXPECT_EQ(state(), State::aborted);
}

TEST_F(OneFault, ANewCoordinatorWaitsWhileRanksKeepComingBack) {
  admit(12, 3);
  pass(500ms);
  dead = {3};
  fail_over();
  trickle_back(12);
  EXPECT_EQ(state(), State::open);
}

TEST_F(OneFault, ARankThatHasMovedToALateNodeOutlivesAFailover) {
  admit(1, 2);
  report(3, ranks[0]);
  settle();
  dead = {3};
  fail_over();
  pass(timing::node_silence + 200ms);
  relays[2].disconnected(ranks[0].party);
  pass(timing::return_grace + 400ms);
  dead = {};
  report(3, ranks[0]);
  pass(2s);
  EXPECT_EQ(state(), State::open);
}

TEST_F(OneFault, ANodeThatNeverReportsKeepsNoDeadRankAlive) {
  admit(1, 2);
  dead = {3};
  fail_over();
  pass(timing::node_silence + 200ms);
  relays[2].disconnected(ranks[0].party);
  pass(lease);
  EXPECT_EQ(state(), State::aborted);
}

TEST_F(OneFault, AnIndexThatFoundNoRoomWaitsForNoLaterVersionsDrain) {
  std::vector<std::pair<NodeId, TaskId>> shares;
  bool full = false;
  watch = [&](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (std::holds_alternative<DrainTask>(task)) shares.emplace_back(node, id);
      if (std::holds_alternative<BuildTask>(task) && std::exchange(full, false))
        relays[node].finished(id, {failure(Errc::buffer_full, "full")});
    }
  };
  const auto save = [&](PartyId party, const char* run) {
    Report writer = finished(writer_of(party, party));
    writer.run = run;
    report(0, writer);
    pass(500ms);
  };
  log_answers = packs_are_whole = true;
  fail_over();
  pass(500ms);
  save(2, "modest");
  full = true;
  save(1, "run");
  const auto earlier = shares;
  save(3, "modest");
  ASSERT_EQ(state(), State::open);
  ASSERT_EQ(verdicts.at(3).state, State::committed);
  for (const auto& [node, id] : earlier) relays[node].finished(id, {});
  pass(2s);
  EXPECT_EQ(state(), State::committed);
}

TEST(Orphans, OutlastTheTimeThatTheirHomeTakesToSendThemAway) {
  for (const auto& [nodes, lease] : {std::pair{6U, 1s}, {256U, 10s}}) {
    const Membership members(nodes);
    NodeSessions roster(members, 1, 0, first_groups(members));
    Parties parties(roster, lease);
    Report claim = claim_of(1, "job");
    claim.date.term = 1;
    parties.update(3, claim, 0ms);
    ASSERT_THAT(parties.orphan_all_at(3, 0ms), ElementsAre(1));
    EXPECT_THAT(
        parties.take_lapsed(timing::out_of_touch_among(nodes) + silence_among(nodes, timing::home_silence)),
        IsEmpty());
    EXPECT_THAT(parties.take_lapsed(15s), ElementsAre(1));
  }
}

TEST_F(OneFault, AVersionOutlivesItsDeadlineOnlyWhileItsRepairAdvances) {
  const TxnId txn = await_repair();
  for (Millis time{0}; time < 3 * timing::seal_grace; time += 1s) {
    facts[2].open_bytes[txn] += MiB;
    pass(1s);
  }
  EXPECT_EQ(state(), State::open);
  for (Millis time{0}; time < 2 * timing::seal_grace; time += 1s) {
    facts[2].pinned_bytes += MiB;  // Another job's.
    pass(1s);
  }
  EXPECT_EQ(state(), State::aborted);
}

TEST_F(OneFault, ACommitFirstAwaitsOnlyTheShardsThatItNeeds) {
  std::vector<bool> sparing;
  watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      const auto* repair = std::get_if<RepairTask>(&task);
      if (repair == nullptr || !repair->awaited) continue;
      sparing.push_back(repair->sparing);
      shards_after_repair = repair->sparing ? nodes - 2 : nodes;
    }
  };
  report(0, finished(writer_of(1, 1), nodes - 2));
  pass(1s);
  EXPECT_THAT(sparing, ElementsAre(true, false));
  EXPECT_EQ(state(), State::committed);
}

TEST_F(OneFault, ManyRepairsEndThoughTwoNodesCanDoNone) {
  for (VersionId version = 1; version <= 20; ++version) {
    Report writer = finished(writer_of(version, version));
    writer.writing->receipt->totals.stored_bytes = 70 * MiB;
    report(0, writer);
    settle();
  }
  watch = [&](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (node >= 2 && std::holds_alternative<RepairTask>(task))
        relays[node].finished(id, {failure(Errc::unavailable, "silent")});
    }
  };
  ++facts[1].damage;
  pass(200ms);
  ASSERT_GT(ask(query::Health{}).health.versions_awaiting_repair, 10);
  pass(20s);
  EXPECT_EQ(ask(query::Health{}).health.versions_awaiting_repair, 0);
}

TEST(UnreachableNodes, CountAsDownWhileTheyAreFew) {
  const Membership members(8);
  NodeSessions roster(members, 1, 0, first_groups(members));
  std::uint64_t beat = 0;
  const auto down_with = [&](NodeId unreachable) {
    for (NodeId node = 0; node < members.size(); ++node)
      roster.arrive(
          {node, 1, {1, 1, beat}, NodeFacts{.capacity_bytes = GiB, .unreachable = node < unreachable}}, 0ms);
    ++beat;
    roster.choose_nodes();
    return roster.map().down_nodes();
  };
  EXPECT_THAT(down_with(2), ElementsAre(0, 1));
  EXPECT_THAT(down_with(8), IsEmpty());
  EXPECT_THAT(down_with(1), ElementsAre(0));
  EXPECT_THAT(down_with(0), IsEmpty());
}

// By CPU time, beside what it took to hear the reports at all.
TEST(CrowdedHome, DoesNotWalkItsRanksForEachReport) {
  constexpr std::uint32_t ranks = 8000;
  Relay relay{1, 1, 10s};
  relay.follow(1);
  NodeUpdate ruling{.term = 1, .mark = relay.take(NodeFacts{}).batch.value().mark, .serving = true};
  const auto cost_of = [&](std::uint32_t count, const auto& step) {
    const std::clock_t began = std::clock();
    for (std::uint32_t rank = 0; rank < count; ++rank) step(writer_of(rank + 1, 1, rank, ranks));
    return std::clock() - began;
  };
  const auto hearing = cost_of(ranks, [&](const Report& writer) { relay.receive(writer.party, {writer}); });
  for (PartyId party = 1; party <= ranks; ++party)
    ruling.verdicts.insert(ruling.verdicts.end(), {party, Verdict{.txn = txn_of(1)}});
  relay.receive(ruling);
  relay.take(NodeFacts{});
  const auto finishing = cost_of(ranks - 1, [&](const Report& writer) {
    relay.receive(writer.party, {finished(writer)});
    relay.take(std::nullopt);
  });
  EXPECT_LT(finishing, 20 * hearing + CLOCKS_PER_SEC / 10);
}

}  // namespace
}  // namespace cairn::commit
