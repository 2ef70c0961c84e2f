// Races as scripts. The simulator in tests/sim searches for new ones.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"
#include "unit/commit/samples.hpp"

namespace cairn::commit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Protocol : public testing::Test, public Rig {
 protected:
  TxnId commit(PartyId party, VersionId version) {
    report(0, finished(writer_of(party, version)));
    settle();
    EXPECT_EQ(verdicts.at(party).state, State::committed);
    relays[0].disconnected(party);
    return verdicts.at(party).txn;
  }

  /// Restarts from version 2, which is then marked unfit.
  Report restart_then_mark() {
    commit(1, 1);
    const TxnId second = commit(2, 2);
    Report claim = claim_of(3, "next");
    report(1, claim);
    settle();
    EXPECT_EQ(restart(), 2);
    ask(query::Mark{second, {true}});
    claim.admitted = true;
    ++claim.serial;
    return claim;
  }

  VersionId restart() {
    const query::Meet alone{
        .run = "run", .job = "next", .agenda = {query::Choice::restart_point, true, true}};
    return ask(alone).records.at(0).version;
  }
};

TEST_F(Protocol, RanksThatDifferAbortAcrossAFailover) {
  Report first = finished(writer_of(1, 1, 0, 2));
  first.writing->options.agreed = {{"the mesh", "a"}, {"rank 0's own", "x"}};
  report(0, first);
  settle();
  fail_over();
  Report second = finished(writer_of(2, 1, 1, 2));
  second.writing->options.agreed = {{"the mesh", "b"}};
  report(1, second);
  settle();
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("differ on the mesh"));
  EXPECT_EQ(verdicts.at(2).state, State::aborted);
}

TEST_F(Protocol, AVersionWaitsForALowerOpenOne) {
  report(0, writer_of(1, 1));
  report(1, finished(writer_of(2, 2)));
  settle();
  EXPECT_EQ(ask(query::Outcome{"run", 2, "job"}).records.at(0).state, State::finished);
  report(0, finished(writer_of(1, 1)));
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(verdicts.at(2).state, State::committed);
}

TEST_F(Protocol, KShardsAreRepairedBeforeTheCommit) {
  shards_after_repair = 2;
  report(0, finished(writer_of(1, 1), 2));
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  shards_after_repair = 3;
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::committed);
}

TEST_F(Protocol, DamageFoundWhileAVersionIsOpenVoidsItsReceipts) {
  report(0, writer_of(1, 1));
  settle();
  ++facts[2].damage;
  pass(100ms);
  shards_after_repair = 2;
  report(0, finished(writer_of(1, 1)));
  settle();
  EXPECT_GT(repairs, 0);
  EXPECT_EQ(verdicts.at(1).state, State::open);
}

TEST_F(Protocol, ASecondProcessForARankAbortsTheVersion) {
  report(0, writer_of(1, 1, 0, 2));
  report(1, writer_of(2, 1, 0, 2));
  settle();
  for (const PartyId party : {1, 2})
    EXPECT_THAT(verdicts.at(party).ending.message, HasSubstr("two processes claimed rank 0"));
}

TEST_F(Protocol, EveryRankOfANewJobIsAdmittedAfterAFailover) {
  fail_over();
  for (const PartyId party : {1, 2, 3}) report(0, claim_of(party, "job"));
  settle();
  EXPECT_EQ(verdicts.size(), 3);
}

TEST_F(Protocol, ALateDismissalDoesNotLeaveAClaimAliveForEver) {
  report(0, claim_of(1, "job"));
  settle();
  relays[0].disconnected(1);
  upward(0);
  report(0, claim_of(1, "job"));
  upward(0);
  downward();
  pass(lease + 1s);
  report(1, claim_of(2, "next"));
  pass(1s);
  EXPECT_EQ(verdicts.at(2).state, State::open);
}

TEST_F(Protocol, AnAdmissionBringsTheMapThoughAnEarlierNoticeWasDropped) {
  report(1, writer_of(1, 1));
  Relay::Effects dropped = relays[1].take(std::nullopt);
  coordinator->receive(std::move(dropped.batch.value()));
  downward();

  const auto notices = relays[1].take(std::nullopt).notices;
  ASSERT_FALSE(notices.empty());
  const VerdictNotice& admission = notices.front().second;
  EXPECT_EQ(admission.verdict.value().state, State::open);
  ASSERT_TRUE(admission.map);
  EXPECT_EQ(admission.map->get().groups, relays[1].map().groups);

  relays[1].receive(1, {writer_of(1, 1), admission.map->get().stamp});
  EXPECT_FALSE(relays[1].take(std::nullopt).notices.at(0).second.map);
}

TEST_F(Protocol, AFormerHomeForgetsAWriterThatMoved) {
  Report writer = writer_of(1, 1);
  report(0, writer);
  settle();
  relays[0].disconnected(1);
  settle();
  ++writer.serial;
  report(1, writer);
  settle();
  EXPECT_EQ(relays[0].parties(), 0);
}

TEST_F(Protocol, ALoneLaunchUnderAnOldTokenSeesTheMark) {
  relays[1].disconnected(restart_then_mark().party);
  pass(lease + 1s);
  report(2, claim_of(4, "next"));
  settle();
  EXPECT_EQ(restart(), 1);
}

TEST_F(Protocol, ADeposedCoordinatorLeavesALaterTermsVersionAlone) {
  Report writer = writer_of(1, 1);
  writer.writing->txn = sample_txn;
  slow_catalog = true;  // No write of a deposed coordinator ever ends.
  report(0, writer);
  settle();
  EXPECT_TRUE(verdicts.empty());
  // If one does, it is not deposed, and the catalog has gone back.
  slow_catalog = false;
  settle();
  EXPECT_EQ(verdicts.at(1).ending.code, Errc::outcome_unknown);
}

TEST_F(Protocol, ARivalWaitsForTheOwnersWritersToFindTheNewCoordinator) {
  Report owner = claim_of(1, "job");
  report(1, owner);
  settle();
  relays[1] = Relay(1, 999, lease);
  fail_over();
  report(2, claim_of(2, "rival"));
  pass(700ms);
  ++owner.serial;
  report(3, owner);
  pass(700ms);
  EXPECT_THAT(verdicts.at(2).ending.message, HasSubstr("has a live writer"));
}

/// Rank 1 calls the coordinator's node home, so nothing that either knew outlives that node.
class LostHome : public Protocol {
 protected:
  LostHome() {
    report(1, first);
    report(0, second);
    settle();
    second.writing->txn = verdicts.at(2).txn;
    ++second.serial;
  }

  void restart_node(NodeId node) {
    relays[node] = Relay(node, ++last_boot, lease);
    relays[node].follow(term);
  }

  void lose_coordinator() {
    restart_node(0);
    fail_over();
  }

  /// The writers stay in touch meanwhile, at node 1.
  void live(Millis time, const std::vector<Report>& writers) {
    for (; time > 0ms; time -= 100ms) {
      for (const Report& writer : writers) report(1, writer);
      pass(100ms);
    }
  }

  BootId last_boot = 999;
  Report first = writer_of(1, 1, 0, 3);
  Report second = writer_of(2, 1, 1, 3);
};

TEST_F(LostHome, AWriterThatDiedWithItIsMissedAfterALease) {
  lose_coordinator();
  live(lease, {first});
  EXPECT_EQ(verdicts.at(1).state, State::open);
  live(200ms, {first});
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("rank 1 died or lost contact"));
}

TEST_F(LostHome, AWriterThatMovesAndOneThatComesLateAbortNothing) {
  lose_coordinator();
  live(lease - 200ms, {first});
  live(3 * lease, {first, second});
  live(200ms, {finished(first), finished(second), finished(writer_of(3, 1, 2, 3))});
  settle(1);  // A holder has restarted, so the others are asked afresh.
  EXPECT_EQ(verdicts.at(2).state, State::committed);
}

TEST_F(LostHome, ADeadWriterIsRememberedThroughRestartsOfEveryNode) {
  for (const NodeId node : {1, 2, 3}) {
    lose_coordinator();
    live(200ms, {first});
    restart_node(node);
    live(200ms, {first});
  }
  lose_coordinator();
  live(lease + 200ms, {first});
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("rank 1 died or lost contact"));
}

/// Every node has shards of the open version.
class OpenLosses : public LostHome {
 protected:
  OpenLosses() {
    repairs_end = false;
    for (NodeId node = 0; node < nodes; ++node) set_bytes(node, 100);
    live(300ms, {first, second});
  }

  void set_bytes(NodeId node, std::uint64_t bytes) { facts[node].open_bytes[second.writing->txn] = bytes; }

  /// Under the boots that the rig's repairs name.
  void restart_all() {
    for (NodeId node = 0; node < nodes; ++node) relays[node] = Relay(node, boot_of(node), lease);
    fail_over();
    live(300ms, {first, second});
  }

  std::vector<std::string> problems() { return ask(query::Health{}).health.problems; }
};

TEST_F(OpenLosses, AFailoverAloneRaisesNoDoubt) {
  lose_coordinator();
  settle();
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(OpenLosses, NorDoesOneBeforeTheFirstShard) {
  report(1, writer_of(9, 2));
  settle();
  lose_coordinator();
  settle();
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(OpenLosses, TheCoordinatorsOwnLossShowsAsSoonAsACopyComes) {
  set_bytes(0, 0);
  lose_coordinator();
  settle();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("node 0 lacks shards")));
}

TEST_F(OpenLosses, LaterShardsDoNotHideALoss) {
  for (const std::uint64_t bytes : {0, 300}) {
    set_bytes(2, bytes);
    live(300ms, {first, second});
    EXPECT_THAT(problems(), ElementsAre(HasSubstr("node 2 lacks shards")));
    EXPECT_EQ(ask(query::Health{}).health.versions_awaiting_repair, 1);
  }
}

TEST_F(OpenLosses, ARestartOfAllLeavesADoubtThatOnlyARepairEnds) {
  restart_all();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("not known whether a node lacks shards")));
  lose_coordinator();
  live(300ms, {first, second});
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("not known whether a node lacks shards")));
  repairs_end = true;
  shards_after_repair = 3;
  restart_all();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("not known whether a node lacks shards")));
  shards_after_repair = nodes;
  ++facts[3].damage;
  live(300ms, {first, second});
  EXPECT_EQ(verdicts.at(2).state, State::open);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(OpenLosses, ACommitEndsTheDoubtToo) {
  restart_all();
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("not known whether a node lacks shards")));
  live(300ms, {finished(first), finished(second), finished(writer_of(3, 1, 2, 3))});
  EXPECT_EQ(verdicts.at(2).state, State::committed);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(OpenLosses, AFullNodeIsAwaitedOnlyIfItHasLostShards) {
  repairs_end = true;
  shards_after_repair = 3;
  set_bytes(0, 50);
  live(300ms, {first, second});
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("node 0 lacks shards")));
  facts[3].pinned_bytes = facts[3].capacity_bytes;
  live(6s, {first, second});
  EXPECT_THAT(problems(), IsEmpty());
  set_bytes(3, 50);
  live(6s, {first, second});
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("node 3 lacks shards")));
}

TEST_F(OpenLosses, ACopyThatIsNoLongerNeededIsStillKeptUp) {
  Membership members(nodes);
  members[2].tenure = Tenure::leaving;  // So it is not chosen again.
  set_members(members);
  set_bytes(3, 200);
  live(300ms, {first, second});
  set_bytes(3, 150);
  for (const NodeId node : {1, 3}) restart_node(node);
  lose_coordinator();
  live(300ms, {first, second});
  EXPECT_THAT(problems(), Contains(HasSubstr("node 3 lacks shards")));
}

/// Another run opens a version as each write ends, so that one is always under way.
class BusyCatalog : public Protocol {
 protected:
  BusyCatalog() { slow_catalog = true; }

  void begin(Millis deadline) {
    writer.writing->options.deadline = deadline;
    report(0, writer);
    settle(1);
  }

  /// Lets that many writes end, each after that time.
  void churn(int writes, Millis each) {
    for (; writes > 0; --writes) {
      Report other = writer_of(others.size() + 2, others.size());
      other.run = "other";
      others.push_back(other);
      for (Millis time = 0ms; time < each; time += 100ms) {
        report(0, writer);
        for (const Report& alive : others) report(1, alive);
        settle(1);
        pass(100ms);
      }
      end_write();
      settle(2);
    }
  }

  State recorded() {
    slow_catalog = false;
    settle();
    return verdicts.at(1).state;
  }

  Report writer = writer_of(1, 1);
  std::vector<Report> others;
};

TEST_F(BusyCatalog, DoesNotStretchTheDeadlineOfAStalledVersion) {
  begin(2s);
  churn(20, 100ms);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  churn(4, 100ms);
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("the deadline of 2s passed"));
}

TEST_F(BusyCatalog, DoesNotKeepAVersionWhoseWritersDiedInAFailover) {
  begin(1h);
  churn(1, 100ms);
  relays[0] = Relay(0, 999, lease);
  fail_over();
  writer = claim_of(1000, "job");
  churn(lease / 100ms + 4, 100ms);
  EXPECT_TRUE(Ledger(catalog).run("run").open.empty());
}

TEST_F(BusyCatalog, DoesNotStretchTheWaitForRoom) {
  Report earlier = writer_of(1000, 1);
  earlier.run = "earlier";
  earlier.writing->spent = earlier.writing->wanted = 3 * GiB;
  others.push_back(earlier);
  report(1, earlier);
  settle(1);
  writer.writing->wanted = GiB;
  writer.writing->options.room_wait = 1s;
  begin(1h);
  churn(14, 100ms);
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("the buffer stayed full"));
}

TEST_F(BusyCatalog, AbortsNoRankThatWaitsForItsAdmission) {
  begin(200ms);
  churn(1, 400ms);
  EXPECT_EQ(recorded(), State::open);
}

TEST_F(BusyCatalog, AbortsNoRankThatWaitsToHearOfItsRoom) {
  begin(300ms);
  churn(2, 100ms);
  writer.writing->wanted = 3 * GiB;
  ++writer.serial;
  churn(2, 400ms);
  EXPECT_EQ(recorded(), State::open);
  EXPECT_GE(verdicts.at(1).allowed, 3 * GiB);
}

TEST_F(BusyCatalog, AWriteThatHangsStopsEveryDeadline) {
  begin(1s);
  churn(1, 100ms);
  churn(1, 4s);
  EXPECT_EQ(recorded(), State::open);
}

TEST_F(Protocol, ANodeThatSpeaksButHearsNothingCountsAsDown) {
  deaf = 3;
  pass(3s);
  EXPECT_FALSE(relays[0].map().up(3));
  deaf.reset();
  pass(1s);
  EXPECT_TRUE(relays[0].map().up(3));
}

TEST(ReplyGate, HoldsRulingsUntilEarlierChangesAreDurable) {
  ReplyGate outbox;
  outbox.add({{"key", "value"}});
  outbox.add(NodeId{0}, NodeUpdate{});
  ASSERT_TRUE(outbox.begin_flush());
  EXPECT_TRUE(outbox.release().rulings.empty());
  outbox.end_flush();
  EXPECT_EQ(outbox.release().rulings.size(), 1);
}

TEST(ReplyGate, AnAnswerNeedsAFlushThatBeganAfterItsQuestion) {
  ReplyGate outbox;
  outbox.want_confirmation();
  ASSERT_TRUE(outbox.begin_flush());
  outbox.add(Ticket{1}, Answer{});
  outbox.end_flush();
  EXPECT_TRUE(outbox.release().answers.empty());
  ASSERT_TRUE(outbox.begin_flush());
  outbox.end_flush();
  EXPECT_EQ(outbox.release().answers.size(), 1);
}

TEST(Founding, ACatalogThatHaltsAtOnceLeavesNoSignOfHavingServed) {
  const auto testimonies_given = [](bool superseded) {
    Record old = sample_record();
    old.txn = make_txn(1, 0);
    old.state = State::committed;
    old.base.reset();
    Ledger ledger({});
    found(ledger, {.testimonies = {{1, old}}, .last_incarnation = 1, .superseded = superseded},
          Membership(Rig::nodes));
    Rig rig;
    const Term term = (Term{2} << 32) + 1;
    rig.coordinator.emplace(Settings{0, term, 2, 0, false, Rig::lease, 600s, term}, std::move(ledger));
    std::size_t given = 0;
    rig.watch = [&](NodeId node, const Relay::Effects& effects) {
      if (node == 0) given += effects.committed.size();
    };
    for (Relay& relay : rig.relays) relay.follow(term);
    rig.settle();
    return given;
  };
  EXPECT_EQ(testimonies_given(false), 1U);
  EXPECT_EQ(testimonies_given(true), 0U);
}

TEST(Founding, OldTestimonyCountsUntilALaterIncarnationHasServed) {
  Record old = sample_record();
  old.state = State::committed;
  Remains remains{.testimonies = {{1, old}}, .last_incarnation = 2};
  Ledger cut_short({});
  found(cut_short, remains, Membership(4));
  EXPECT_NE(cut_short.find(old.txn), nullptr);

  Record newer = old;
  newer.txn = make_txn(2, 0);
  --newer.version;
  remains.testimonies.push_back({2, newer});
  Ledger served({});
  found(served, remains, Membership(4));
  EXPECT_EQ(served.find(old.txn), nullptr);
  EXPECT_NE(served.find(newer.txn), nullptr);
}

}  // namespace
}  // namespace cairn::commit
