// A version that waits for the store goes on while something moves, and ends when nothing does.
#include <gmock/gmock.h>

#include "commit/room/room.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

class Standstill : public testing::Test, public Rig {
 protected:
  static constexpr Millis deadline = 5s;

  /// Opens version 1 of the run or the one after the base, with one rank.
  Writing& begin(PartyId party, const std::string& run, const std::string& job, std::uint64_t spent = 0,
                 std::optional<VersionId> base = {}, WhenFull when_full = WhenFull::wait) {
    Report& writer = writers[party] = writer_of(party, base.value_or(0) + 1);
    writer.writing->options.base = base;
    writer.writing->options.when_full = when_full;
    writer.run = run;
    writer.job = job;
    writer.user = user;
    writer.caller = caller;
    writer.writing->thread = thread;
    writer.writing->options.deadline = deadline;
    report(0, writer);
    settle();
    writer.writing->txn = verdicts.at(party).txn;
    writer.writing->wanted = writer.writing->spent = spent;
    return *writer.writing;
  }

  /// Commits a version, which is never drained.
  void commit(PartyId party, const std::string& run, std::uint64_t footprint) {
    begin(party, run, run);
    Report writer = finished(writers.extract(party).mapped());
    writer.writing->receipt->totals.footprint = footprint;
    report(0, writer);
    settle();
    ASSERT_EQ(verdicts.at(party).state, State::committed);
  }

  /// The writers keep their leases meanwhile, and the busy ones make progress.
  void live(Millis time, const std::set<PartyId>& busy = {}) {
    for (; time > 0ms; time -= 100ms) {
      for (auto& [party, writer] : writers) {
        if (verdicts.at(party).final()) continue;
        writer.writing->progress += busy.count(party);
        ++writer.serial;
        report(0, writer);
      }
      pass(100ms);
    }
  }

  void finish(PartyId party) { writers.at(party) = finished(writers.at(party)); }
  bool open(PartyId party) const { return !verdicts.at(party).final(); }
  const Status& ending(PartyId party) const { return verdicts.at(party).ending; }
  void fill_three_nodes() {
    for (NodeId node = 0; node < 3; ++node) facts[node].pinned_bytes = GiB;
  }

  std::map<PartyId, Report> writers;
  std::string user;  ///< Of those that begin next.
  CredentialId caller = CredentialId::owner;
  std::uint64_t thread = 0;
};

TEST_F(Standstill, AVersionThatHasFilledSomeNodesIsRefused) {
  begin(1, "run", "job", 3 * GiB).held = true;
  fill_three_nodes();
  live(deadline - 1s);
  EXPECT_TRUE(open(1));
  live(2s);
  EXPECT_EQ(ending(1).code, Errc::buffer_full);
}

TEST_F(Standstill, FullNodesCostTheLaterVersionFirst) {
  begin(1, "first", "a", GiB).held = true;
  begin(2, "second", "b", 2 * GiB).held = true;
  fill_three_nodes();
  live(deadline + 1s);
  EXPECT_TRUE(open(1));
  EXPECT_EQ(ending(2).code, Errc::buffer_full);
}

TEST_F(Standstill, FullNodesCostNoOtherUsersModestRun) {
  user = "ada";
  begin(1, "large", "a", 3 * GiB).held = true;
  user = "bob";
  begin(2, "modest", "b", MiB).held = true;
  fill_three_nodes();
  live(deadline + 1s);
  EXPECT_EQ(ending(1).code, Errc::buffer_full);
  EXPECT_TRUE(open(2));
}

TEST_F(Standstill, AJobThatTriesAgainDoesNotKeepAVersionAtFullNodes) {
  begin(1, "first", "a", 3 * GiB).held = true;
  begin(2, "second", "b", MiB).held = true;
  fill_three_nodes();
  live(deadline + 1s);
  EXPECT_EQ(ending(2).code, Errc::buffer_full);
  begin(3, "third", "b", MiB).held = true;
  live(deadline + 1s);
  EXPECT_EQ(ending(1).code, Errc::buffer_full);
  EXPECT_TRUE(open(3));
}

TEST_F(Standstill, ALossThatNodesKeepNothingForIsNotWaitedFor) {
  commit(1, "old", MiB);
  Ledger ledger(catalog);
  Record record = ledger.at(verdicts.at(1).txn);
  record.state = State::persisted;
  record.unfit = true;
  record.loss = {.outlook = ArchiveLoss::Outlook::only_in_buffer};
  ledger.save(record);
  store(ledger.take_changes());
  fail_over();
  live(2s);
  begin(2, "run", "job", 3 * GiB).held = true;
  fill_three_nodes();
  live(deadline + 1s);
  EXPECT_EQ(ending(2).code, Errc::buffer_full);
}

TEST_F(Standstill, FullNodesAreWaitedForWhileSomethingCanDrain) {
  commit(1, "earlier", GiB);
  begin(2, "run", "job", 2 * GiB).held = true;
  fill_three_nodes();
  live(3 * deadline);
  EXPECT_TRUE(open(2));
}

TEST_F(Standstill, VersionsThatPassOneAtFullNodesDoNotKeepItWaiting) {
  begin(1, "run", "job", 3 * GiB).held = true;
  fill_three_nodes();
  live(1s);
  commit(2, "small", KiB);
  live(deadline);
  EXPECT_EQ(ending(1).code, Errc::buffer_full);
}

class Ensemble : public Standstill, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithOneToken, Ensemble, testing::Bool());

TEST_P(Ensemble, RunsThatFitOnlyInTurnCostNoneAnother) {
  constexpr std::uint64_t segment = 64 * MiB;
  constexpr std::uint64_t size = 24 * segment;
  for (PartyId job = 1; job <= 8; ++job)
    begin(job, fmt::format("run-{}", job), fmt::format("job-{}", GetParam() ? 0 : job));
  const auto whole = [](const auto& writer) { return writer.second.writing->spent == size; };
  for (int round = 0; round < 100 && std::ranges::none_of(writers, whole); ++round) {
    for (auto& [job, writer] : writers) {
      ASSERT_TRUE(open(job)) << ending(job).message;
      Writing& writing = *writer.writing;
      if (verdicts.at(job).allowed >= writing.wanted) writing.spent = writing.wanted;
      writing.wanted = std::min(size, writing.spent + segment);
    }
    live(100ms);
  }
  EXPECT_TRUE(std::ranges::any_of(writers, whole));
}

TEST_F(Standstill, AMemberThatPausesDoesNotEndTheRationsOfItsJob) {
  constexpr std::uint64_t share = 400 * MiB;
  begin(1, "paused", "job", MiB);
  begin(2, "idle", "another", 3500 * MiB);
  begin(3, "leading", "job").wanted = share;
  live(deadline + 1s, {1});
  ASSERT_FALSE(open(2));
  writers.at(3).writing->queued = true;
  for (PartyId member = 4; member < 12; ++member) begin(member, fmt::format("run-{}", member), "job");
  for (PartyId member = 4; member < 12; ++member) writers.at(member).writing->wanted = share;
  live(500ms, {1, 3});
  EXPECT_LT(verdicts.at(11).allowed, share);
}

TEST_F(Standstill, AProgramThatWritesRunsInTurnWaitsOnlyOnce) {
  for (PartyId run = 1; run <= 3; ++run) begin(run, fmt::format("run-{}", run), "job");
  Millis waited{0};
  for (PartyId put = 0; put < 36; ++put) {
    const PartyId run = put % 3 + 1;
    Writing& writing = *writers.at(run).writing;
    writing.wanted += 100 * MiB;
    live(100ms, {1, 2, 3});
    for (; verdicts.at(run).allowed < writing.wanted && waited < 20s; waited += 100ms) live(100ms, {1, 2, 3});
    writing.spent = writing.wanted;
  }
  EXPECT_LT(waited, 4s);
}

TEST_F(Standstill, MembersThatPauseStillCountTowardsTheHalf) {
  constexpr std::uint64_t part = 500 * MiB;
  commit(20, "earlier", 2 * GiB);
  for (PartyId member = 1; member <= 3; ++member) begin(member, fmt::format("run-{}", member), "job", part);
  Writing& leading = begin(4, "leading", "job");
  leading.wanted = 2 * part;
  live(4s);
  for (PartyId member = 5; member <= 9; ++member) begin(member, fmt::format("run-{}", member), "job");
  for (PartyId member = 5; member <= 9; ++member) writers.at(member).writing->wanted = part;
  for (NodeFacts& node : facts) node.capacity_bytes = 2 * GiB;
  live(1s);
  ASSERT_GE(verdicts.at(4).allowed, leading.wanted);
  EXPECT_GE(verdicts.at(7).allowed, part);
  EXPECT_LT(verdicts.at(9).allowed, part);
}

TEST_F(Standstill, RoomIsKeptForTwoVersionsOfASmallRun) {
  commit(1, "small", 200 * MiB);
  commit(2, "earlier", 2000 * MiB);
  const std::uint64_t free = writable(4 * GiB) - 2200 * MiB;
  Writing& large = begin(3, "large", "a", free - 300 * MiB);
  large.wanted += 150 * MiB;
  live(1s);
  EXPECT_LT(verdicts.at(3).allowed, large.wanted);
  EXPECT_FALSE(ask(query::Advise{"small", 90 * MiB}).advice.must_wait);
  EXPECT_TRUE(ask(query::Advise{"earlier", MiB}).advice.must_wait);
  begin(4, "small", "small", 0, 1).wanted = 200 * MiB;
  live(200ms);
  EXPECT_GE(verdicts.at(4).allowed, 200 * MiB);
}

TEST_F(Standstill, NoRoomIsKeptThatASmallRunCouldNotTake) {
  commit(1, "small", 60 * MiB);
  commit(2, "earlier", 700 * MiB);
  Writing& leader = begin(3, "leader", "a", 1000 * MiB);
  begin(4, "second", "b", writable(4 * GiB) / 4);
  begin(5, "third", "c", writable(4 * GiB) / 4);
  leader.wanted = writable(4 * GiB) / 2 - 770 * MiB;
  live(1s);
  EXPECT_GE(verdicts.at(3).allowed, leader.wanted);
}

TEST_F(Standstill, NewSmallRunsOverdrawAFullBufferOnlyByALittle) {
  commit(1, "earlier", 2000 * MiB);
  begin(2, "large", "a", writable(4 * GiB) - 2000 * MiB).wanted += MiB;
  for (PartyId job = 3; job <= 5; ++job) {
    begin(job, fmt::format("run-{}", job), fmt::format("job-{}", job)).wanted = 25 * MiB;
    live(200ms);
    EXPECT_EQ(verdicts.at(job).allowed, job < 5 ? 25 * MiB : 0);
  }
}

TEST_F(Standstill, SmallRunsDoNotKeepAVersionFromTheWholeBuffer) {
  commit(1, "small", 100 * MiB);
  Writing& large = begin(2, "large", "a");
  large.wanted = writable(4 * GiB) - 110 * MiB;
  live(200ms);
  ASSERT_GE(verdicts.at(2).allowed, large.wanted);
  large.spent = std::exchange(large.wanted, writable(4 * GiB));
  begin(3, "small", "small", 0, 1).wanted = MiB;
  live(1s);
  EXPECT_EQ(verdicts.at(3).allowed, 0);
  EXPECT_TRUE(open(2) && open(3));
}

TEST_F(Standstill, AVersionThatWaitsForItsQuotaHoldsUpOnlyNewcomersUnderIt) {
  ask(query::SetQuota{{"ada", GiB}});
  commit(1, "ada/earlier", 900 * MiB);
  begin(2, "ada/first", "a").wanted = 200 * MiB;
  begin(3, "ada/second", "b").wanted = MiB;
  begin(4, "adam", "c").wanted = 2500 * MiB;
  live(3 * deadline, {4});
  EXPECT_TRUE(open(2) && open(3));
  EXPECT_EQ(verdicts.at(2).allowed + verdicts.at(3).allowed, 0);
  EXPECT_GE(verdicts.at(4).allowed, 2500 * MiB);
  ask(query::SetQuota{{"ada"}});
  live(200ms);
  EXPECT_GE(verdicts.at(2).allowed, 200 * MiB);
}

TEST_F(Standstill, OfTwoThatFillTheirQuotaTheLaterIsRefused) {
  ask(query::SetQuota{{"ada", GiB}});
  begin(1, "ada/first", "a", 500 * MiB).wanted += 100 * MiB;
  begin(2, "ada/second", "b", 500 * MiB).wanted += 100 * MiB;
  live(500ms);
  EXPECT_THAT(ending(2).message, HasSubstr("buffer quota of 1 GiB"));
  EXPECT_GE(verdicts.at(1).allowed, 600 * MiB);
}

TEST_F(Standstill, JobsThatSaveAtOnceUnderAQuotaTakeTurns) {
  ask(query::SetQuota{{"ada", GiB}});
  for (PartyId job = 1; job <= 10; ++job) begin(job, fmt::format("ada/{}", job), fmt::format("job-{}", job));
  for (int round = 0; round < 20; ++round) {
    for (auto& [job, writer] : writers) {
      Writing& writing = *writer.writing;
      if (verdicts.at(job).allowed < writing.wanted) continue;
      writing.spent = std::exchange(writing.wanted, std::min(writing.wanted + 50 * MiB, 500 * MiB));
    }
    live(100ms);
  }
  for (PartyId job = 1; job <= 10; ++job) EXPECT_TRUE(open(job)) << ending(job).message;
  EXPECT_EQ(writers.at(1).writing->spent, 500 * MiB);
}

TEST_F(Standstill, OneThatYieldsUnderAQuotaGivesUpRoomThatTheLeaderNeeds) {
  ask(query::SetQuota{{"ada", 4 * GiB}});
  Writing& leading = begin(1, "ada/first", "a", 1900 * MiB);
  begin(2, "ada/second", "b", 1500 * MiB).wanted += 600 * MiB;
  leading.wanted += 500 * MiB;
  live(15s, {1, 2});
  EXPECT_EQ(ending(2).code, Errc::buffer_full);
  EXPECT_GE(verdicts.at(1).allowed, leading.wanted);
}

TEST_F(Standstill, ManyRunsOfOneUserLeaveAnotherItsShare) {
  user = "ada";
  commit(1, "small", 200 * MiB);
  user = "bob";
  for (PartyId job = 2; job < 14; ++job) commit(job, fmt::format("member-{}", job), 190 * MiB);
  Writing& next = begin(14, "member-14", "a");
  next.wanted = writable(4 * GiB) - (200 + 12 * 190) * MiB;
  live(1s);
  EXPECT_LT(verdicts.at(14).allowed, next.wanted);
  user = "ada";
  begin(15, "small", "small", 0, 1).wanted = 200 * MiB;
  live(200ms);
  EXPECT_GE(verdicts.at(15).allowed, 200 * MiB);
}

TEST_F(Standstill, AVersionThatTakesNoMoreRoomHasNoneKeptForIt) {
  begin(1, "idle", "a", 1200 * MiB);
  begin(2, "second", "b", 1000 * MiB);
  Writing& third = begin(3, "third", "c", 800 * MiB);
  live(500ms);
  third.wanted += 700 * MiB;
  live(1s);
  EXPECT_LT(verdicts.at(3).allowed, third.wanted);
  live(3s, {1, 2});
  EXPECT_GE(verdicts.at(3).allowed, third.wanted);
  EXPECT_TRUE(open(1) && open(2) && open(3));
}

TEST_F(Standstill, RoomIsKeptOnlyForAVersionThatTheStoreSlowsDown) {
  Writing& leading = begin(1, "leading", "a", 1200 * MiB);
  begin(2, "second", "b", 1000 * MiB);
  Writing& third = begin(3, "third", "c", 800 * MiB);
  const auto grow_for = [&](Millis time) {
    for (; time > 0ms; time -= 500ms) {
      leading.wanted = leading.spent += MiB;
      live(500ms, {1, 2});
    }
  };
  leading.queued = true;
  grow_for(500ms);
  third.wanted += 700 * MiB;
  grow_for(8s);
  EXPECT_LT(verdicts.at(3).allowed, third.wanted);
  leading.queued = false;
  grow_for(4s);
  EXPECT_GE(verdicts.at(3).allowed, third.wanted);
}

TEST_F(Standstill, AVersionIsNotAbortedWhileItSendsItsLastShards) {
  begin(1, "first", "a", 1000 * MiB);
  begin(2, "second", "b", 1200 * MiB);
  begin(3, "third", "c", 1500 * MiB);
  live(500ms);
  writers.at(1).writing->wanted += 500 * MiB;
  live(8s, {2, 3});
  EXPECT_TRUE(open(2) && open(3));
  live(3s, {2, 3});
  EXPECT_EQ(ending(3).code, Errc::buffer_full);
}

TEST_F(Standstill, AVersionThatWillNotWaitMayHaveTheRoomThatIsKeptForAnother) {
  begin(1, "leading", "a", 1200 * MiB);
  begin(2, "second", "b", 1000 * MiB);
  Writing& third = begin(3, "third", "c", 800 * MiB, {}, WhenFull::refuse);
  live(500ms);
  third.wanted += 700 * MiB;
  live(300ms);
  EXPECT_GE(verdicts.at(3).allowed, third.wanted);
}

TEST_F(Standstill, ANodeThatIsBrieflyAwayCostsNoVersion) {
  Writing& first = begin(1, "first", "a", 1500 * MiB);
  begin(2, "second", "b", 1500 * MiB);
  facts[3].disk_failed = true;
  live(500ms, {1, 2});
  first.wanted += 100 * MiB;
  live(deadline - 1s, {2});
  EXPECT_LT(verdicts.at(1).allowed, first.wanted);
  facts[3].disk_failed = false;
  live(500ms, {2});
  EXPECT_GE(verdicts.at(1).allowed, first.wanted);
  EXPECT_TRUE(open(2));
}

TEST_F(Standstill, ANodeThatStaysAwayCostsTheLaterVersion) {
  Writing& first = begin(1, "first", "a", 1500 * MiB);
  begin(2, "second", "b", 1500 * MiB);
  facts[3].disk_failed = true;
  live(500ms, {1, 2});
  first.wanted += 100 * MiB;
  live(deadline + 1s, {2});
  EXPECT_EQ(ending(2).code, Errc::buffer_full);
  EXPECT_GE(verdicts.at(1).allowed, first.wanted);
}

TEST_F(Standstill, AVersionWaitsForANodeOnlyWhileItHoldsUpNoOtherRun) {
  facts[3].disk_failed = true;
  live(500ms);
  begin(1, "large", "a", 2800 * MiB).wanted += 100 * MiB;
  live(2 * deadline);
  EXPECT_TRUE(open(1));
  begin(2, "small", "b").wanted = MiB;
  live(1s);
  EXPECT_THAT(ending(1).message, HasSubstr("another run needs the room"));
  EXPECT_GE(verdicts.at(2).allowed, MiB);
}

TEST_F(Standstill, AJobThatWaitsForTheDrainKeepsItsOtherVersions) {
  commit(1, "earlier", 3 * GiB);
  begin(2, "state", "job").wanted = GiB;
  begin(3, "plots", "job");
  begin(4, "unrelated", "another");
  live(2 * deadline);
  EXPECT_TRUE(open(2) && open(3));
  EXPECT_THAT(ending(4).message, HasSubstr("no progress"));
}

TEST_F(Standstill, StatusNamesRoomWhenItsJobsOtherVersionStopsAVersionsDeadline) {
  commit(1, "earlier", 3 * GiB);
  begin(2, "state", "job").wanted = GiB;
  const TxnId plots = begin(3, "plots", "job").txn;
  repairs_end = false;
  facts[0].open_bytes[plots] = MiB;
  live(1s);
  facts[0].open_bytes.clear();
  live(1s);
  EXPECT_THAT(ask(query::Health{}).health.problems,
              testing::Contains(HasSubstr("another version of its job, to get room")));
}

TEST_F(Standstill, AnIdleVersionThatKeepsTheRoomFromItsOwnJobStillMissesItsDeadline) {
  begin(1, "plots", "job", 3 * GiB);
  begin(2, "state", "job").wanted = GiB;
  live(deadline + 1s);
  EXPECT_THAT(ending(1).message, HasSubstr("no progress"));
  EXPECT_GE(verdicts.at(2).allowed, GiB);
}

TEST_F(Standstill, AnIdleVersionAheadHidesNoDeadlock) {
  begin(1, "idle", "a", KiB);
  Writing& first = begin(2, "first", "b", 1800 * MiB);
  Writing& second = begin(3, "second", "c", 1800 * MiB);
  live(500ms);
  first.wanted = second.wanted = 2500 * MiB;
  live(finishing_grace + 1s, {1, 2});
  EXPECT_EQ(ending(3).code, Errc::buffer_full);
  EXPECT_GE(verdicts.at(2).allowed, first.wanted);
  EXPECT_TRUE(open(1));
}

TEST_F(Standstill, AStalledVersionGivesUpAnotherUsersRoomAfterAMinute) {
  user = "ada";
  begin(1, "large", "a", writable(4 * GiB)).options.deadline = 1h;
  user = "bob";
  begin(2, "small", "b").wanted = 100 * MiB;
  live(58s);
  EXPECT_TRUE(open(1));
  live(4s);
  EXPECT_THAT(ending(1).message, HasSubstr("stood still"));
  EXPECT_GE(verdicts.at(2).allowed, 100 * MiB);
}

TEST_F(Standstill, AStalledVersionThatHoldsUpNoOtherUserKeepsItsDeadline) {
  user = "ada";
  begin(1, "large", "a", 2 * GiB).options.deadline = 1h;
  begin(2, "also-large", "b").wanted = 3 * GiB;
  live(70s);
  EXPECT_TRUE(open(1) && open(2));
}

TEST_F(Standstill, AModestRunIsNotAbortedForAnotherUsersLargeVersion) {
  user = "ada";
  Writing& large = begin(1, "large", "a", writable(4 * GiB) - 100 * MiB);
  user = "bob";
  Writing& small = begin(2, "small", "b", 100 * MiB);
  live(500ms);
  large.wanted += 10 * MiB;
  live(2 * finishing_grace, {2});
  EXPECT_TRUE(open(1) && open(2));
  small.wanted += 100 * MiB;
  live(500ms);
  EXPECT_THAT(ending(1).message, HasSubstr("fair share"));
  EXPECT_GE(verdicts.at(2).allowed, small.wanted);
}

TEST_F(Standstill, AnotherUsersJobWithTheSameTokenStopsNoDeadline) {
  user = "ada";
  commit(1, "earlier", 3 * GiB);
  begin(2, "state", "job").wanted = GiB;
  user = "";  // Its rank 0 has yet to come.
  begin(3, "plots", "job");
  user = "bob";
  begin(4, "unrelated", "job");
  live(2 * deadline);
  EXPECT_TRUE(open(2) && open(3));
  EXPECT_THAT(ending(4).message, HasSubstr("no progress"));
}

TEST_F(Standstill, OneUsersOpenVersionsLeaveAnotherAShareOfTheLimit) {
  for (PartyId party = 1; party <= limits::open_versions + 2; ++party) {
    Report writer = writer_of(party, 1);
    writer.run = fmt::format("run-{}", party);
    writer.user = party <= limits::open_versions + 1 ? "ada" : "bob";
    report(0, writer);
    if (party >= limits::open_versions) settle();
  }
  EXPECT_THAT(ending(limits::open_versions + 1).message, HasSubstr("which is the limit"));
  EXPECT_TRUE(open(limits::open_versions + 2));
}

TEST_F(Standstill, AQuotaDoesNotCountTheParityThatADeadNodeAdds) {
  ask(query::SetQuota{{"ada", 500 * MiB}});
  facts[3].disk_failed = true;
  live(500ms);
  Writing& writing = begin(1, "ada/run", "a");
  writing.wanted = 600 * MiB;
  live(500ms);
  EXPECT_GE(verdicts.at(1).allowed, writing.wanted);
  writing.spent = std::exchange(writing.wanted, 760 * MiB);
  live(500ms);
  EXPECT_THAT(ending(1).message, HasSubstr("can never fit in the buffer quota"));
}

TEST_F(Standstill, AQuotaForAPatternOrAMistypedPrefixIsRefused) {
  commit(1, "ada/melt", MiB);
  commit(2, "odd*/melt", MiB);
  for (const char* prefix : {"ada/*", "ada*", "*", "/ada/", "./ada/", "Ada/", "ada/ ", "/"})
    EXPECT_EQ(ask(query::SetQuota{{prefix, GiB}}).status.code, Errc::invalid) << prefix;
  for (const char* prefix : {"ada/", "ada", "ad", "ada-", "ada/new/", "bob/", "odd*/"})
    EXPECT_TRUE(ask(query::SetQuota{{prefix, GiB}}).status.ok()) << prefix;
}

TEST_F(Standstill, MembersWithTheirOwnThreadsLeaveThePausedLargestItsHalf) {
  for (thread = 1; thread <= 3; ++thread) {
    Writing& member =
        begin(thread, fmt::format("run-{}", thread), "job", thread < 3 ? 1200 * MiB : 600 * MiB);
    member.options.deadline = 60s;
    live(200ms);
    member.wanted = 1200 * MiB;
    live(5s);
  }
  writers.at(1).writing->wanted = 1800 * MiB;
  live(500ms);
  EXPECT_GE(verdicts.at(1).allowed, 1800 * MiB);
  EXPECT_TRUE(open(2) && open(3));
}

TEST_F(Standstill, AVersionDoesNotWaitForANodeWithWhichItCouldNotFit) {
  facts[3].disk_failed = true;
  live(500ms);
  Writing& writing = begin(1, "large", "a", 2800 * MiB);
  writing.wanted += 100 * MiB;
  writing.foreseen = 3 * GiB;
  fill_three_nodes();
  live(15s);
  EXPECT_TRUE(open(1));
  writing.foreseen = 5 * GiB;
  live(3s);
  EXPECT_THAT(ending(1).message, HasSubstr("can never fit"));
}

TEST_F(Standstill, NoRoomIsKeptForARevokedCredential) {
  const Grant ada{.id = CredentialId{7}, .name = "ada", .access = Access::write, .prefixes = {""}};
  Ledger ledger(catalog);
  ledger.save(ada);
  store(ledger.take_changes());
  fail_over();
  live(2s);
  commit(1, "earlier", 2000 * MiB);
  caller = ada.id;
  commit(2, "small", 200 * MiB);
  caller = CredentialId::owner;
  Writing& large = begin(3, "large", "a");
  large.wanted = writable(4 * GiB) - 2300 * MiB;
  live(1s);
  EXPECT_LT(verdicts.at(3).allowed, large.wanted);
  ask(query::Revoke{ada.id});
  live(200ms);
  EXPECT_GE(verdicts.at(3).allowed, large.wanted);
}

TEST_F(Standstill, WhatTheSmallestNodeCannotTakeIsRefused) {
  facts[2].capacity_bytes = facts[3].capacity_bytes = 100 * MiB;
  live(500ms);
  EXPECT_FALSE(ask(query::Advise{"run", 300 * MiB}).advice.fits);
  begin(1, "run", "job").wanted = 600 * MiB;
  live(3s);
  EXPECT_THAT(ending(1).message, HasSubstr("can never fit"));
}

TEST_F(Standstill, ARankInLineKeepsItsVersionWhileNodesStoreOthersShards) {
  begin(1, "queued", "a", MiB).queued = true;
  begin(2, "idle", "b", MiB);
  for (Millis time = 0ms; time < 3 * deadline; time += 1s) {
    facts[1].pinned_bytes += MiB;
    live(1s);
  }
  EXPECT_TRUE(open(1));
  EXPECT_THAT(ending(2).message, HasSubstr("no progress"));
  live(deadline + 1s);
  EXPECT_THAT(ending(1).message, HasSubstr("no progress"));
}

TEST_F(Standstill, AnHeirWaitsForItsBasesRepairWhileThatMoves) {
  commit(1, "run", GiB);
  repairs_end = false;
  facts[3].owed_bytes = 256 * MiB;
  ++facts[3].damage;
  live(500ms);
  begin(2, "run", "run", 0, 1);
  finish(2);
  const Millis limit = deadline + timing::seal_grace;
  for (Millis time = 0ms; time < 2 * limit; time += 1s) {
    facts[3].owed_bytes -= MiB;
    live(1s);
  }
  EXPECT_TRUE(open(2));
  live(limit + 1s);
  EXPECT_THAT(ending(2).message, HasSubstr("awaits repair"));
}

TEST_F(Standstill, ABuildOutlastsARanksMoveToAnotherHome) {
  int builds = 0;
  watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) builds += std::holds_alternative<BuildTask>(task) ? 1 : 0;
  };
  begin(1, "run", "job");
  finish(1);
  report(0, writers.at(1));
  settle(1);
  ++writers.at(1).serial;
  report(1, writers.at(1));
  settle();
  EXPECT_EQ(verdicts.at(1).state, State::committed);
  EXPECT_EQ(builds, 1);
}

}  // namespace
}  // namespace cairn::commit
