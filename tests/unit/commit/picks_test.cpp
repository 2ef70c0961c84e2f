// All ranks of a job get one version, or an error, and no version mixes two of its tries.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "commit/protocol/timing.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

/// Two versions have committed. The job's ranks do what the library does.
class Job : public Rig {
 public:
  struct Process {
    PickId pick = 0;
    VersionId begun = 0;
    std::uint32_t attempt = 0;
    std::uint64_t id = 0;  ///< From its first restart on.
  };

  explicit Job(std::uint32_t size) : ranks(size) {
    for (const VersionId version : {1, 2}) {
      report(0, finished(writer_of(++last_id_, version)));
      settle();
    }
    report(0, claim_of(++last_id_, "job"));
    settle();
  }

  query::Asker asker(std::uint32_t rank) {
    const Process& me = ranks[rank];
    return {"job",      me.attempt, rank,        static_cast<std::uint32_t>(ranks.size()),
            ++last_id_, me.pick,    me.begun > 0};
  }

  query::Restart restart_of(std::uint32_t rank) {
    query::Restart question{"run", asker(rank)};
    if (ranks[rank].id == 0) ranks[rank].id = ++last_id_;
    question.asker.process = ranks[rank].id;
    return question;
  }

  /// Each request stays in `copies`.
  Answer call(const Query& query) {
    for (Ask request{query};; request.turn = *answer.again_with) {
      if (!deliver(copies.emplace_back(request)).again_with) return answer;
    }
  }

  /// Empty for an error or a wait.
  std::optional<VersionId> hear(std::uint32_t rank, const Answer& given) {
    if (!given.status.ok() || !given.waits_for.empty()) return std::nullopt;
    ranks[rank].pick = given.pick;
    return given.records.at(0).version;
  }

  std::optional<VersionId> restart(std::uint32_t rank) { return hear(rank, call(restart_of(rank))); }

  /// As the command does. Returns whether it succeeded.
  bool restore(std::uint32_t rank, bool fails = false) {
    ranks[rank] = {.attempt = ranks[rank].attempt};
    const query::Asker me = asker(rank);
    call(query::Restoring{"run", me});
    if (call(query::Peek{"run", asker(rank)}).records.empty() || fails) return false;
    return call(query::Restoring{"run", me, true}).status.ok();
  }

  /// Hands in a rank's part of a step.
  PartyId save(std::uint32_t rank, std::int64_t step = 10) {
    Process& me = ranks[rank];
    const auto size = static_cast<std::uint32_t>(ranks.size());
    me.begun =
        call(query::NextId{"run", "job", me.attempt, size, step, me.begun, rank, true, me.pick}).next_id;
    Report part = finished(writer_of(++last_id_, me.begun, rank, size));
    part.writing->attempt = me.attempt;
    part.writing->options.step = step;
    part.pick = me.pick;
    report(rank, part);
    settle();
    return part.party;
  }

  void mark(VersionId version, bool unfit) {
    ask(query::Mark{ask(query::Open{"run", version}).records.at(0).txn, {unfit}});
  }

  VersionId newest_fit() { return ask(query::Newest{"run", true}).records.at(0).version; }

  void change_coordinator() {
    fail_over();
    settle();
  }

  std::vector<Process> ranks;
  std::vector<Ask> copies;

 private:
  std::uint64_t last_id_ = 0;
};

class TwoRanks : public testing::Test, public Job {
 protected:
  TwoRanks() : Job(2) {}

  void restart_both(VersionId expected) {
    for (const std::uint32_t rank : {1, 0}) ASSERT_EQ(restart(rank), expected) << answer.status.message;
  }

  void save_both() {
    save(1);
    ASSERT_EQ(verdicts.at(save(0)).state, State::committed);
  }
};

TEST_F(TwoRanks, GoBackTogetherThoughOneHasAskedMoreOften) {
  EXPECT_EQ(restart(0), 2);
  EXPECT_EQ(restart(0), 2);
  EXPECT_EQ(restart(1), 2);
  mark(2, true);
  restart_both(1);
  save_both();
}

TEST_F(TwoRanks, ACommitBetweenTheirCallsRefusesTheSecond) {
  restart_both(2);
  save(0);
  EXPECT_EQ(restart(0), 2);
  ASSERT_EQ(verdicts.at(save(1)).state, State::committed);
  EXPECT_EQ(restart(1), std::nullopt);
  EXPECT_THAT(answer.status.message, HasSubstr("higher attempt"));
}

TEST_F(TwoRanks, TheirSecondTryIsSavedWithoutTheFirst) {
  restart_both(2);
  const PartyId first_try = save(0);
  restart_both(2);
  save_both();
  EXPECT_EQ(verdicts.at(first_try).state, State::aborted);
}

TEST_F(TwoRanks, ARankThatHasNotGoneBackDoesNotJoinOneThatHas) {
  restart_both(2);
  restart(0);
  save(0);
  EXPECT_THAT(verdicts.at(save(1)).ending.message, HasSubstr("different calls of restart"));
}

TEST_F(TwoRanks, OneMayRestartForBoth) {
  restart(0);
  save_both();
}

TEST_F(TwoRanks, ANewLaunchUnderTheirTokenMayStartRankByRank) {
  restart_both(2);
  ranks.assign(2, {});
  EXPECT_EQ(restart(0), 2);
  save(0);
  EXPECT_EQ(restart(1), 2);
  EXPECT_EQ(verdicts.at(save(1)).state, State::committed);
}

TEST_F(TwoRanks, ANewLaunchWaitsForTheirOpenVersion) {
  restart_both(2);
  save(0);
  ranks.assign(2, {});
  EXPECT_EQ(restart(1), std::nullopt);
  EXPECT_THAT(answer.waits_for, HasSubstr("version 3"));
}

TEST_F(TwoRanks, ANewLaunchGetsWhatTheySavedAcrossAFailover) {
  restart_both(2);
  save(0);
  change_coordinator();
  save(1);
  ranks.assign(2, {});
  restart_both(3);
}

TEST_F(TwoRanks, LateCopiesOfTheirCallsMakeNoPick) {
  restart_both(2);
  save_both();
  for (const Ask& copy : copies) deliver(copy);
  mark(3, true);
  restart_both(2);
}

TEST_F(TwoRanks, LateCopiesOfALaterStepAbortNothingAfterTheyHaveGoneBack) {
  restart_both(2);
  const PartyId skipped = save(1, 20);
  save(0, 30);
  ASSERT_THAT(verdicts.at(skipped).ending.message, HasSubstr("rank 0 skipped step 20"));
  ASSERT_EQ(verdicts.at(save(1, 30)).state, State::committed);
  const std::vector<Ask> late = copies;
  mark(4, true);
  restart_both(2);
  const PartyId first = save(1);
  for (const Ask& copy : late) deliver(copy);
  save(0);
  EXPECT_EQ(verdicts.at(first).state, State::committed) << verdicts.at(first).ending.message;
}

TEST_F(TwoRanks, ALateReaderGetsTheVersionThatTheFirstIsStillReading) {
  const query::Asker first = asker(0);
  const Answer given = call(query::Peek{"run", first});
  report(0, finished(writer_of(100, 3)));
  settle();
  const query::Peek late{"run", asker(1)};
  EXPECT_THAT(call(late).waits_for, HasSubstr("still be reading"));
  call(query::Reading{"run", given.records.at(0).txn, first.call, given.pick});
  EXPECT_EQ(call(late).records.at(0).version, 2);
}

TEST_F(TwoRanks, ALateReaderIsRefusedTheVersionOfOneThatHasDied) {
  call(query::Peek{"run", asker(0)});
  report(0, finished(writer_of(100, 3)));
  settle();
  const query::Peek late{"run", asker(1)};
  EXPECT_TRUE(call(late).records.empty());
  pass(2 * timing::reading_life);
  EXPECT_EQ(call(late).status.code, Errc::refused);
}

TEST_F(TwoRanks, ANewCoordinatorKnowsWhatIsBeingRead) {
  const TxnId txn = call(query::Peek{"run", {"reader", 0, 0, 1, 7}}).records.at(0).txn;
  change_coordinator();
  pass(timing::reading_beat);
  EXPECT_TRUE(Ledger(catalog).run("run").being_read.contains(txn));
  pass(timing::reading_life);
  EXPECT_TRUE(Ledger(catalog).run("run").being_read.empty());
}

TEST_F(TwoRanks, ALateOneMayLookFirstAsTheOtherDid) {
  for (const std::uint32_t rank : {0, 1}) {
    call(query::Peek{"run", asker(rank)});
    ASSERT_EQ(restart(rank), 2) << answer.waits_for;
    save(rank);
  }
  EXPECT_EQ(newest_fit(), 3);
}

TEST_F(TwoRanks, BothMayLookFirstAndGoBackLater) {
  for (const std::uint32_t rank : {0, 1}) {
    call(query::Peek{"run", asker(rank)});
    restart(rank);
  }
  for (const std::uint32_t rank : {1, 0, 0, 1}) EXPECT_EQ(restart(rank), 2);
  save_both();
}

TEST_F(TwoRanks, EachMayRestartTwiceWithoutWaitingForTheOther) {
  for (const std::uint32_t rank : {0, 1}) {
    EXPECT_EQ(restart(rank), 2);
    EXPECT_EQ(restart(rank), 2);
    save(rank);
  }
  EXPECT_EQ(newest_fit(), 3);
}

TEST_F(TwoRanks, OneGoesBackToJoinTheOthersNewProcess) {
  restart_both(2);
  ranks[1] = {};
  restart_both(2);
  save_both();
}

TEST_F(TwoRanks, EachMayRestartTwiceAcrossFailovers) {
  for (const std::uint32_t rank : {0, 0, 1, 1}) {
    EXPECT_EQ(restart(rank), 2);
    change_coordinator();
  }
  save_both();
}

TEST_F(TwoRanks, EachMayRunTwoProgramsWithoutWaitingForTheOther) {
  for (const std::uint32_t rank : {0, 1}) {
    EXPECT_EQ(restart(rank), 2);
    ranks[rank] = {};
    EXPECT_EQ(restart(rank), 2);
    save(rank);
  }
  EXPECT_EQ(newest_fit(), 3);
}

TEST_F(TwoRanks, OneMayRepeatARestartThatFailed) {
  restart(0);
  call(restart_of(1));
  save(0);
  change_coordinator();
  EXPECT_EQ(restart(1), 2);
  EXPECT_EQ(verdicts.at(save(1)).state, State::committed);
}

TEST_F(TwoRanks, ANewProcessDoesNotJoinTheOthersEarlierTry) {
  restart_both(2);
  ranks[1] = {};
  restart(1);
  save(0);
  save(1);
  EXPECT_EQ(newest_fit(), 2);
  restart(0);
  save_both();
}

TEST_F(TwoRanks, ANewProcessWaitsThoughBothLookedFirst) {
  for (const std::uint32_t rank : {0, 1}) {
    call(query::Peek{"run", asker(rank)});
    restart(rank);
  }
  save(0);
  ranks[1] = {};
  EXPECT_EQ(restart(1), std::nullopt);
  EXPECT_THAT(answer.waits_for, HasSubstr("version 3"));
}

TEST_F(TwoRanks, AChildSavesTheTryOfItsRank) {
  restart_both(2);
  restart(0);
  save(0);
  ranks[1] = {};
  EXPECT_THAT(verdicts.at(save(1)).ending.message, HasSubstr("different calls of restart"));
}

TEST_F(TwoRanks, ACommandThatHasNotGoneBackDoesNotJoinOneThatHas) {
  ASSERT_TRUE(restore(1));
  change_coordinator();
  save(1);
  EXPECT_THAT(verdicts.at(save(0)).ending.message, HasSubstr("restored less often"));
}

TEST_F(TwoRanks, LateCopiesOfARestoreDoNotCountAsGoingBack) {
  ASSERT_TRUE(restore(0));
  const std::vector<Ask> late = copies;
  ASSERT_TRUE(restore(1));
  for (const Ask& copy : late) deliver(copy);
  save_both();
  ASSERT_TRUE(restore(1));
  for (const Ask& copy : late) {
    if (std::holds_alternative<query::Restoring>(copy.query)) deliver(copy);
  }
  save(1, 20);
  EXPECT_THAT(verdicts.at(save(0, 20)).ending.message, HasSubstr("restored less often"));
}

TEST_F(TwoRanks, ARestoreByIdEndsTheVersionOfAnEarlierTry) {
  const PartyId first_try = save(0);
  const query::Asker me = asker(1);
  for (const bool done : {false, true}) ask(query::Restoring{"run", me, done});
  settle();
  EXPECT_THAT(verdicts.at(first_try).ending.message, HasSubstr("before rank 1 restored"));
}

TEST_F(TwoRanks, EachMayRestoreTwiceAcrossAFailover) {
  for (const std::uint32_t rank : {0, 1}) {
    ASSERT_TRUE(restore(rank));
    change_coordinator();
    ASSERT_TRUE(restore(rank));
    save(rank);
  }
  EXPECT_EQ(newest_fit(), 3);
  EXPECT_TRUE(Ledger(catalog).run("run").tallies.empty());
}

TEST_F(TwoRanks, OneOrBothMayRepeatARestoreThatFailedInOne) {
  for (const bool both : {false, true}) {
    ASSERT_TRUE(restore(0));
    ASSERT_FALSE(restore(1, true));
    ASSERT_TRUE(restore(1));
    ASSERT_TRUE(!both || restore(0));
    save_both();
  }
}

TEST(Restores, ThatFailedAndWereRepeatedByAllDoNotCountAsGoingBack) {
  for (const unsigned failing : {0b01, 0b10, 0b11}) {
    Job job(2);
    for (const std::uint32_t rank : {0, 1}) job.restore(rank, (failing >> rank & 1) != 0);
    for (const std::uint32_t rank : {0, 1, 1}) ASSERT_TRUE(job.restore(rank));
    job.save(1);
    EXPECT_THAT(job.verdicts.at(job.save(0)).ending.message, HasSubstr("restored less often")) << failing;
  }
}

TEST(Restarts, StillBindAChildThatSavesAfterTheFirstCommit) {
  for (const bool both : {false, true}) {
    Job job(2);
    const auto child_saves = [&](std::uint32_t rank, std::int64_t step) {
      job.ranks[rank] = {};
      return job.save(rank, step);
    };
    for (const std::uint32_t rank : {0, 1}) ASSERT_TRUE(job.restart(rank));
    child_saves(0, 10);
    ASSERT_EQ(job.verdicts.at(child_saves(1, 10)).state, State::committed);
    job.ranks = {{}, {}};
    ASSERT_TRUE(job.restart(1));
    if (both) ASSERT_TRUE(job.restart(0));
    child_saves(1, 20);
    EXPECT_EQ(job.verdicts.at(child_saves(0, 20)).state, both ? State::committed : State::aborted);
  }
}

TEST(Restarts, OfRanksThatMoveBetweenWorkersGiveTheNewestFitVersionOrAnError) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Job job(3);
    std::vector<std::vector<Job::Process>> workers(3, job.ranks);
    std::vector<std::uint32_t> worker_of{0, 1, 2};
    std::vector<std::uint32_t> order = worker_of;
    std::uint32_t attempt = 0;
    bool unfit = false;
    for (int round = 0; round < 12; ++round) {
      const bool marks = random() % 4 == 0;
      if (marks) job.mark(2, unfit = !unfit);
      if (random() % 8 == 0) job.change_coordinator();
      std::ranges::shuffle(worker_of, random);
      std::ranges::shuffle(order, random);
      bool refused = false;
      for (const std::uint32_t rank : order) {
        Job::Process& process = workers[worker_of[rank]][rank];
        job.ranks[rank] = process;
        job.ranks[rank].attempt = attempt;
        const auto given = job.restart(rank);
        process = job.ranks[rank];
        if (given) ASSERT_EQ(given, unfit ? 1 : 2);
        refused |= !given;
      }
      ASSERT_TRUE(marks || !refused);
      if (refused) ++attempt;
    }
  }
}

TEST(Restores, StayCountedWhenTheClockJumps) {
  for (const bool fails_over : {false, true}) {
    Job job(2);
    job.coordinator->set_wall_clock(std::chrono::weeks(1));
    ASSERT_TRUE(job.restore(1));
    if (fails_over) job.fail_over();
    job.coordinator->set_wall_clock(std::chrono::weeks(9));
    job.settle();
    const query::Asker other{.job = "other", .ranks = 2, .call = 1};
    job.call(query::Restoring{"run", other});
    job.call(query::Peek{"run", other});
    EXPECT_THAT(job.verdicts.at(job.save(0)).ending.message, HasSubstr("restored less often"));
  }
}

TEST_F(TwoRanks, NoVersionIsNoAnswerOnceThereIsAnUnfitOne) {
  call(query::Peek{"new", asker(0)});
  Report writer = finished(writer_of(100, 1));
  writer.run = "new";
  report(0, writer);
  settle();
  ask(query::Mark{verdicts.at(100).txn, {true}});
  EXPECT_EQ(call(query::Peek{"new", asker(1)}).status.code, Errc::refused);
}

TEST_F(TwoRanks, NoVersionIsAnAnswerToo) {
  EXPECT_TRUE(call(query::Peek{"new", asker(0)}).records.empty());
  Report writer = finished(writer_of(100, 1));
  writer.run = "new";
  writer.job = "other";
  report(0, writer);
  settle();
  EXPECT_EQ(call(query::Peek{"new", asker(1)}).status.code, Errc::refused);
}

/// Rounds in which each rank calls restart once, with random events before each call.
class RandomOrders : public Job {
 public:
  explicit RandomOrders(std::uint64_t seed) : Job(2 + seed % 2), random_(seed), work_(ranks.size()) {}

  /// Returns whether all ranks got a version.
  bool round() {
    ++round_;
    std::set<VersionId> fresh{newest_fit()};
    std::set<std::optional<VersionId>> got;
    std::vector<std::uint32_t> order(ranks.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    for (const std::uint32_t rank : order) {
      ranks[rank].attempt = attempt_;
      work_[rank] = 0;
      const query::Restart question = restart_of(rank);
      // All but the last answer are lost with the connection.
      do {
        while (random_() % 3 == 0) happen(), fresh.insert(newest_fit());
        call(question);
      } while (random_() % 5 == 0);
      const auto version = hear(rank, answer);
      got.insert(version);
      if (version) work_[rank] = round_;
    }
    const bool agreed = !got.contains(std::nullopt);
    EXPECT_TRUE(!agreed || (got.size() == 1 && fresh.contains(**got.begin()))) << "round " << round_;
    if (!agreed) ++attempt_;
    for (const std::uint32_t rank : order) {
      if (random_() % 4 > 0) save_work(rank);
    }
    if (random_() % 5 == 0) relaunch();
    return agreed;
  }

  /// Returns how many versions have committed.
  int check_versions() {
    std::map<TxnId, std::set<int>> tries;
    for (const auto& [party, round] : parts_) {
      if (verdicts.at(party).state == State::committed) tries[verdicts.at(party).txn].insert(round);
    }
    for (const auto& [txn, rounds] : tries) EXPECT_EQ(rounds.size(), 1);
    return static_cast<int>(tries.size());
  }

 private:
  void happen() {
    const auto readable = Ledger(catalog).run("run").readable;
    switch (random_() % 4) {
      case 0:
        return mark(random_() % 2 == 0 ? readable.rbegin()->first : std::max<VersionId>(2, newest_fit()),
                    random_() % 3 > 0);
      case 1:
        return change_coordinator();
      case 2:
        return save_work(random_() % ranks.size());
      default:
        if (!copies.empty()) deliver(copies[random_() % copies.size()]);
    }
  }

  void save_work(std::uint32_t rank) {
    if (work_[rank] > 0) parts_[save(rank)] = work_[rank];
  }

  void relaunch() {
    const Ledger ledger(catalog);
    for (const auto& [version, txn] : ledger.run("run").open) ask(query::Abort{txn, "its launch has died"});
    ranks.assign(ranks.size(), {});
    std::ranges::fill(work_, 0);
  }

  std::mt19937_64 random_;
  int round_ = 0;
  std::uint32_t attempt_ = 0;
  std::vector<int> work_;  ///< For each rank, the round that it goes on from. 0 if it has no state.
  std::map<PartyId, int> parts_;
};

TEST(Restarts, InRandomOrdersGiveOneVersionAndMixNone) {
  constexpr int seeds = 150;
  constexpr int rounds = 8;
  int agreed = 0;
  int committed = 0;
  for (int seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomOrders job(seed);
    for (int round = 0; round < rounds; ++round) agreed += job.round() ? 1 : 0;
    committed += job.check_versions();
  }
  // Refusing everything would be safe too.
  EXPECT_GT(agreed, seeds * rounds / 2);
  EXPECT_GT(committed, seeds);
}

/// A job of programs or of commands goes back again and again. Its ranks hear of that one by one, and until
/// then save their earlier try. Any may be replaced by a new process as it goes back, and all may look first.
class RandomTries : public Job {
 public:
  explicit RandomTries(std::uint64_t seed)
      : Job(2 + seed % 2), commands_(seed % 3 == 0), random_(seed), work_(ranks.size()) {}

  /// Returns whether a version of this try has committed.
  bool next_try() {
    ++try_;
    const bool look = !commands_ && try_ == 1 && random_() % 2 == 0;
    std::vector<std::uint32_t> steps;
    for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) steps.insert(steps.end(), look ? 2 : 1, rank);
    std::ranges::shuffle(steps, random_);
    std::set<std::uint32_t> looked;
    for (const std::uint32_t rank : steps) {
      while (random_() % 2 == 0)
        random_() % 4 == 0 ? change_coordinator() : save_work(random_() % ranks.size());
      if (look && looked.insert(rank).second) {
        call(query::Peek{"run", asker(rank)});
      } else if (!go_back(rank)) {
        return raise_attempt(), false;
      }
    }
    const std::size_t saving = random_() % 2 == 0 ? ranks.size() : random_() % ranks.size();
    for (std::uint32_t rank = 0; rank < saving; ++rank) save_work(rank);
    std::map<TxnId, std::set<int>> tries;
    for (const auto& [party, of_try] : parts_) {
      if (verdicts.at(party).state == State::committed) tries[verdicts.at(party).txn].insert(of_try);
    }
    for (const auto& [txn, found] : tries) EXPECT_EQ(found.size(), 1) << "try " << try_;
    return std::ranges::any_of(tries, [&](const auto& entry) { return entry.second.contains(try_); });
  }

 private:
  bool go_back(std::uint32_t rank) {
    if (random_() % 3 == 0) ranks[rank] = {.attempt = ranks[rank].attempt};
    work_[rank] = try_;
    return commands_ ? restore(rank) : restart(rank).has_value();
  }

  /// A rank saves once in a try.
  void save_work(std::uint32_t rank) {
    if (const int of_try = std::exchange(work_[rank], 0); of_try > 0) parts_[save(rank)] = of_try;
  }

  void raise_attempt() {
    ranks.assign(ranks.size(), {.attempt = ranks[0].attempt + 1});
    std::ranges::fill(work_, 0);
    const Ledger ledger(catalog);
    for (const auto& [version, txn] : ledger.run("run").open) ask(query::Abort{txn, "its launch has died"});
  }

  bool commands_;
  std::mt19937_64 random_;
  int try_ = 0;
  std::vector<int> work_;  ///< For each rank, the try that it has yet to save, or 0.
  std::map<PartyId, int> parts_;
};

TEST(Restarts, OfNewProcessesAndCommandsInRandomOrdersMixNoTries) {
  constexpr int seeds = 600;
  int saved = 0;
  for (int seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomTries job(seed);
    for (int tries = 0; tries < 5; ++tries) saved += job.next_try() ? 1 : 0;
  }
  EXPECT_GT(saved, seeds);
}

}  // namespace
}  // namespace cairn::commit
