// All ranks of a job get one version, or an error, and no version mixes two of its tries.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "commit/protocol/timing.hpp"
#include "commit/versions/crowd.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

const query::Agenda to_restart{query::Choice::restart_point, true, true};
const query::Agenda to_peek{query::Choice::restart_point};
const query::Agenda to_restore{.goes_back = true};

/// Two versions have committed. The job's ranks do what the library does.
class MeetingJob : public Rig {
 public:
  static constexpr Millis deadline = 2s;

  struct Process {
    MeetingId ticket = 0;
    VersionId begun = 0;
    std::optional<query::Meet> call;  ///< While it is inside one.
    Ticket request = 0;
    Answer result;
  };

  explicit MeetingJob(std::uint32_t size) : ranks(size) {
    for (const VersionId version : {1, 2}) {
      report(0, finished(writer_of(++last_id_, version)));
      settle();
    }
  }

  query::Meet question(std::uint32_t rank, const query::Agenda& agenda) {
    return {"run", token, attempt, rank, static_cast<std::uint32_t>(ranks.size()), agenda};
  }

  void enter(const query::Meet& question) {
    ranks[question.rank].call = question;
    send(question.rank);
  }
  void enter(std::uint32_t rank, const query::Agenda& agenda = to_restart) { enter(question(rank, agenda)); }

  /// Sends the rank's request, or a copy of it. Each stays in `copies`.
  void send(std::uint32_t rank) {
    ranks[rank].request = ++last_id_;
    const Ask ask{.query = *ranks[rank].call, .hold = hold};
    if (!crowd) return coordinator->ask(last_id_, copies.emplace_back(ask));
    crowd->add(ask, [this, id = last_id_](Result<Answer> given) { answers[id] = given.value(); });
  }

  /// What a node does with the `crowd`, in both directions.
  void pass_on() {
    for (Crowd::Joint& joint : crowd ? crowd->take() : std::vector<Crowd::Joint>()) {
      joints_[++last_id_] = std::move(joint.replies);
      coordinator->ask(last_id_, copies.emplace_back(joint.ask));
    }
  }
  void pass_back() {
    std::erase_if(joints_, [this](const auto& joint) {
      const auto given = answers.extract(joint.first);
      if (given) std::ranges::for_each(joint.second, [&](const auto& reply) { reply(given.mapped()); });
      return !given.empty();
    });
  }

  /// Unlike the rig's, these two tell their own answer from those that a meeting lets go meanwhile.
  Answer deliver(const Ask& copy) {
    coordinator->ask(++last_id_, copy);
    downward();
    const auto given = answers.extract(last_id_);
    return given ? given.mapped() : Answer{};
  }
  Answer ask(const Query& query) {
    for (Ask request{query};;) {
      const Answer given = deliver(request);
      if (std::holds_alternative<query::NextId>(query)) copies.push_back(request);
      if (!given.again_with) return given;
      request.turn = *given.again_with;
    }
  }

  /// Returns whether the rank had an answer.
  bool hear(std::uint32_t rank) {
    pass_back();
    Process& me = ranks[rank];
    const auto given = answers.extract(me.request);
    if (!me.call || !given) return false;
    me.result = given.mapped();
    if (!me.result.waits_for.empty() && me.result.meeting != 0) {
      me.call->named = me.result.meeting;
      return send(rank), true;
    }
    if (went_on(rank) && me.call->agenda == to_restart) me.ticket = me.result.meeting;
    me.call.reset();
    return true;
  }

  /// Until all have ended their calls or wait. No time passes.
  void converse() {
    for (bool news = true; std::exchange(news, false);) {
      pass_on();
      downward();
      for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) news |= hear(rank);
    }
  }

  void wait(Millis time) {
    converse();
    pass(time);
    converse();
  }

  bool went_on(std::uint32_t rank) const {
    return ranks[rank].result.status.ok() && ranks[rank].result.waits_for.empty();
  }

  /// What the rank's last call gave it.
  std::string got(std::uint32_t rank) const {
    const Answer& result = ranks[rank].result;
    if (ranks[rank].call) return "waiting";
    if (!went_on(rank)) return result.waits_for + result.status.message;
    return result.records.empty() ? "none" : std::to_string(result.records.front().version);
  }

  /// What all were given, which must be the same.
  std::string all_got() const {
    for (std::uint32_t rank = 1; rank < ranks.size(); ++rank) EXPECT_EQ(got(rank), got(0)) << rank;
    return got(0);
  }

  std::string meet(const query::Agenda& agenda = to_restart) {
    for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) enter(rank, agenda);
    converse();
    return all_got();
  }

  /// Hands in a rank's part of a step.
  PartyId save(std::uint32_t rank, std::int64_t step = 10) {
    Process& me = ranks[rank];
    const auto size = static_cast<std::uint32_t>(ranks.size());
    me.begun = ask(query::NextId{"run", token, attempt, size, step, me.begun, rank, true, me.ticket}).next_id;
    Report part = finished(writer_of(++last_id_, me.begun, rank, size));
    part.job = token;
    part.writing->attempt = attempt;
    part.writing->options.step = step;
    part.ticket = me.ticket;
    report(rank % nodes, part);
    settle();
    return part.party;
  }

  void mark(VersionId version, bool unfit) {
    ask(query::Mark{ask(query::Open{"run", version}).records.at(0).txn, {unfit}});
  }

  VersionId newest_fit() { return ask(query::Newest{"run", true}).records.at(0).version; }
  std::string owner() const { return Ledger(catalog).run("run").record.owner; }

  /// The ranks whose requests it held send them again.
  void change_coordinator() {
    fail_over();
    settle();
    pass_back();
    for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) {
      if (ranks[rank].call && !answers.contains(ranks[rank].request)) send(rank);
    }
  }

  std::vector<Process> ranks;
  std::vector<Ask> copies;
  std::string token = "job";
  std::uint32_t attempt = 0;
  Millis hold = deadline;
  std::optional<Crowd> crowd;  ///< If set, requests wait here until they are passed on.

 private:
  std::map<Ticket, std::vector<Callback<Answer>>> joints_;
  std::uint64_t last_id_ = 1000;
};

class ThreeRanks : public testing::Test, public MeetingJob {
 protected:
  ThreeRanks() : MeetingJob(3) {}

  Verdict save_all(std::int64_t step = 10) {
    save(2, step);
    save(1, step);
    return verdicts.at(save(0, step));
  }

  /// All have been given an ID, and have yet to hear that.
  void draw(const query::Agenda& agenda = to_restart) {
    for (const std::uint32_t rank : {0, 1, 2}) enter(rank, agenda);
    downward();
  }

  /// Another job has a live writer, and ours asks to take over.
  void enter_as_rival(std::uint32_t rank, Status objection = {}) {
    report(0, claim_of(500, "job"));
    settle();
    token = "rival";
    query::Meet mine = question(rank, to_restart);
    mine.take_over = true;
    mine.objection = std::move(objection);
    enter(mine);
  }
};

TEST_F(ThreeRanks, ThatFoundNoRestartPointDoNotTakeVersionZeroForNone) {
  Report first = finished(writer_of(400, 0));
  first.run = "other";
  report(0, first);
  settle();
  token = "rival";
  for (const std::uint32_t rank : {0, 1, 2}) {
    query::Meet mine = question(rank, to_restart);
    mine.run = "other";
    mine.take_over = true;
    mine.agenda.checked.emplace();
    enter(mine);
  }
  wait(1s);
  EXPECT_THAT(got(0), HasSubstr("another restart point"));
}

TEST_F(ThreeRanks, WaitForTheLastAndGetWhatIsTheRestartPointThen) {
  enter(0);
  enter(2);
  wait(1s);
  EXPECT_EQ(got(0), "waiting");
  mark(2, true);
  enter(1);
  converse();
  EXPECT_EQ(all_got(), "1");
  EXPECT_EQ(save_all().state, State::committed);
  EXPECT_EQ(meet(), "3");
}

TEST_F(ThreeRanks, AllNameTheOneThatDidNotCome) {
  enter(0);
  wait(1s);
  enter(2);
  wait(deadline);
  for (const std::uint32_t rank : {0, 2}) EXPECT_EQ(got(rank), "rank 1 of 3 did not come");
}

TEST_F(ThreeRanks, DoNotMeetInTurn) {
  enter(0);
  wait(1s);
  enter(1);
  wait(1500ms);
  enter(2);
  wait(1s);
  EXPECT_EQ(got(0), "rank 2 of 3 did not come");
  EXPECT_EQ(got(1), "rank 0 of 3 left before the others came");
}

TEST_F(ThreeRanks, DoNotCountOneThatDiedInItsCall) {
  enter(1);
  ranks[1] = {};
  enter(0);
  enter(2);
  wait(deadline);
  for (const std::uint32_t rank : {0, 2}) EXPECT_EQ(got(rank), "rank 1 of 3 did not come");
}

TEST_F(ThreeRanks, MeetTheNewProcessOfOneThatDiedAfterTheDraw) {
  draw();
  ranks[1] = {};
  wait(1s);
  enter(1);
  converse();
  EXPECT_EQ(all_got(), "2");
}

TEST_F(ThreeRanks, DoNotGoOnOnceOneHasBeenRefused) {
  draw();
  hear(0);
  pass(deadline + 200ms);
  hear(0);
  ASSERT_THAT(got(0), HasSubstr("did not come"));
  for (const Ask& copy : std::vector(copies)) deliver(copy);
  wait(deadline + 200ms);
  EXPECT_FALSE(went_on(1) || went_on(2));
  EXPECT_TRUE(Ledger(catalog).run("run").meetings.empty());
}

TEST_F(ThreeRanks, MeetThroughAFailoverAtAnyPoint) {
  for (int heard = 0; heard <= 6; ++heard) {
    const bool unfit = heard % 2 == 0;
    mark(2, unfit);
    draw();
    for (int next = 0; next < heard; ++next) hear(next % 3), downward();
    answers.clear();
    change_coordinator();
    converse();
    EXPECT_EQ(all_got(), unfit ? "1" : "2") << heard;
    EXPECT_TRUE(ranks[0].ticket == ranks[1].ticket && ranks[1].ticket == ranks[2].ticket) << heard;
  }
}

TEST_F(ThreeRanks, OneWhoseAnswerWasLostGetsTheOthersVersion) {
  for (const query::Agenda& agenda : {to_restart, to_peek}) {
    mark(2, false);
    draw(agenda);
    for (const std::uint32_t rank : {0, 1, 2}) hear(rank);
    downward();
    answers.erase(ranks[1].request);
    mark(2, true);
    change_coordinator();
    converse();
    EXPECT_EQ(all_got(), "2");
  }
}

TEST_F(ThreeRanks, OneWhoseRefusalWasLostGetsItAgain) {
  for (const VersionId version : {1, 2}) mark(version, true);
  draw();
  for (const std::uint32_t rank : {0, 1, 2}) hear(rank);
  downward();
  send(1);
  converse();
  EXPECT_THAT(all_got(), HasSubstr("every version of run \"run\" is unfit"));
}

TEST_F(ThreeRanks, OneWhoseRefusalWasLostInAFailoverIsToldThatAllHadCome) {
  for (const VersionId version : {1, 2}) mark(version, true);
  draw();
  for (const std::uint32_t rank : {0, 1, 2}) hear(rank);
  downward();
  for (const std::uint32_t rank : {0, 2}) hear(rank);
  answers.clear();
  change_coordinator();
  send(1);
  wait(2 * deadline);
  EXPECT_THAT(got(1), HasSubstr("may have been refused"));
}

TEST_F(ThreeRanks, NoAnswerLeavesBeforeTheRecordIsDurable) {
  draw();
  for (const std::uint32_t rank : {0, 1, 2}) hear(rank);
  slow_catalog = true;
  converse();
  EXPECT_EQ(all_got(), "waiting");
}

TEST_F(ThreeRanks, LateCopiesOfTheirCallsChangeNothing) {
  ASSERT_EQ(meet(), "2");
  const std::vector<Ask> late = copies;
  ASSERT_EQ(meet(), "2");
  const PartyId first = save(1);
  const auto stored = catalog;
  for (int times = 0; times < 3; ++times) {
    for (const Ask& copy : late) deliver(copy);
  }
  EXPECT_EQ(catalog, stored);
  save(0);
  save(2);
  EXPECT_EQ(verdicts.at(first).state, State::committed);
}

TEST_F(ThreeRanks, LateCopiesDoNotStandInForARank) {
  ASSERT_EQ(meet(), "2");
  const std::vector<Ask> late = copies;
  enter(0);
  enter(1);
  for (const Ask& copy : late) deliver(copy), converse();
  EXPECT_EQ(got(0), "waiting");
  enter(2);
  converse();
  EXPECT_EQ(all_got(), "2");
}

TEST_F(ThreeRanks, LateCopiesOfALaterStepAbortNothingAfterTheyHaveGoneBack) {
  meet();
  const PartyId skipped = save(1, 20);
  ASSERT_EQ(save_all(30).state, State::committed);
  ASSERT_THAT(verdicts.at(skipped).ending.message, HasSubstr("skipped step 20"));
  const std::vector<Ask> late = copies;
  mark(4, true);
  ASSERT_EQ(meet(), "2");
  const PartyId first = save(1);
  for (const Ask& copy : late) deliver(copy);
  save(0);
  save(2);
  EXPECT_EQ(verdicts.at(first).state, State::committed) << verdicts.at(first).ending.message;
}

TEST_F(ThreeRanks, TheirSecondTryIsSavedWithoutTheFirst) {
  for (const query::Agenda& agenda : {to_restore, to_restart}) {
    meet(agenda);
    const PartyId first_try = save(0);
    meet(agenda);
    settle();
    EXPECT_THAT(verdicts.at(first_try).ending.message, HasSubstr("its job restarted or restored"));
    change_coordinator();
    EXPECT_EQ(save_all().state, State::committed);
  }
}

TEST_F(ThreeRanks, APeekOrARefusedCallAbortsNothing) {
  const PartyId first = save(0);
  meet(to_peek);
  enter(1);
  wait(deadline);
  ASSERT_FALSE(went_on(1));
  save(1);
  save(2);
  EXPECT_EQ(verdicts.at(first).state, State::committed);
}

TEST_F(ThreeRanks, GetTheVersionThatTheyHadFinished) {
  report(0, writer_of(100, 3));
  for (Process& rank : ranks) rank.begun = 3;
  ASSERT_EQ(save_all().state, State::open);
  EXPECT_EQ(meet(), "waiting");
  ask(query::Abort{verdicts.at(100).txn, "by hand"});
  wait(500ms);
  EXPECT_EQ(all_got(), "4");
}

TEST_F(ThreeRanks, AReplacedProcessDoesNotJoinTheNewTry) {
  meet();
  const Process replaced = std::exchange(ranks[0], {});
  meet();
  ranks[0] = replaced;
  EXPECT_THAT(save_all().ending.message, HasSubstr("different calls of restart"));
}

TEST_F(ThreeRanks, AChildSavesTheJobsLatestTry) {
  meet();
  ranks[1] = {};
  ASSERT_EQ(save_all().state, State::committed);
  const Process replaced = ranks[0];
  meet();
  ranks = {replaced, {}, {}};
  EXPECT_THAT(save_all(20).ending.message, HasSubstr("different calls of restart"));
}

TEST_F(ThreeRanks, OneMayRestartAloneForAll) {
  EXPECT_EQ(ask(query::Meet{.run = "run", .job = "job", .agenda = to_restart}).records.at(0).version, 2);
  EXPECT_EQ(save_all().state, State::committed);
}

TEST_F(ThreeRanks, TakeTheRunOverOnlyWhenAllHaveCome) {
  enter_as_rival(0);
  enter_as_rival(1);
  wait(1s);
  EXPECT_EQ(owner(), "job");
  enter_as_rival(2);
  converse();
  EXPECT_EQ(all_got(), "2");
  EXPECT_EQ(owner(), "rival");
}

TEST_F(ThreeRanks, KeepTheRunUntilTheirOwnClaimsCome) {
  meet();
  report(1, claim_of(500, "other"));
  pass(300ms);
  report(2, claim_of(501, "job"));
  pass(1s);
  EXPECT_TRUE(verdicts.at(500).refusal());
  EXPECT_EQ(owner(), "job");
}

TEST_F(ThreeRanks, AreRefusedTogetherBesideALiveWriter) {
  report(0, claim_of(500, "job"));
  token = "rival";
  settle();
  meet();
  wait(1s);
  EXPECT_THAT(all_got(), HasSubstr("which has a live writer"));
}

TEST_F(ThreeRanks, AreNotRefusedBecauseANewCoordinatorStillWaitsForTheLastJob) {
  report(0, claim_of(500, "job"));
  settle();
  relays[0] = Relay(0, boot_of(0), lease);
  fail_over();
  settle();
  token = "next";
  meet();
  wait(deadline + 200ms);
  EXPECT_THAT(all_got(), HasSubstr("may still have a live writer"));
  for (const Process& rank : ranks) EXPECT_EQ(rank.result.status.code, Errc::unavailable);
}

TEST_F(ThreeRanks, OnesObjectionRefusesAllAndFencesNobody) {
  enter_as_rival(0);
  enter_as_rival(1, {Errc::not_found, "its folder is in use"});
  enter_as_rival(2);
  converse();
  EXPECT_EQ(all_got(), "rank 1 cannot go on, so no rank does: its folder is in use");
  EXPECT_EQ(ranks[0].result.status.code, Errc::refused);
  EXPECT_EQ(owner(), "job");
}

TEST_F(ThreeRanks, MustMakeTheSameCall) {
  enter(0, to_restore);
  enter(1, to_restore);
  enter(2, {.goes_back = true, .subject = "7"});
  converse();
  EXPECT_THAT(all_got(), HasSubstr("ranks 0 and 2 of job \"job\" make different calls"));
}

TEST_F(ThreeRanks, DoNotMeetThoseOfAnotherAttemptOrPurpose) {
  enter(0);
  enter(1, to_peek);
  attempt = 1;
  enter(2);
  wait(deadline);
  EXPECT_EQ(got(0), "ranks 1-2 of 3 did not come");
  EXPECT_EQ(got(1), "ranks 0, 2 of 3 did not come");
}

TEST_F(ThreeRanks, NoVersionIsAnAnswerToo) {
  for (const std::uint32_t rank : {0, 1, 2}) enter({"new", "job", 0, rank, 3, to_restart});
  converse();
  EXPECT_EQ(all_got(), "none");
}

TEST_F(ThreeRanks, ANewCoordinatorKnowsWhatIsBeingRead) {
  meet(to_peek);
  change_coordinator();
  pass(timing::reading_beat);
  EXPECT_TRUE(Ledger(catalog).run("run").being_read.contains(ranks[0].result.records.at(0).txn));
  pass(timing::reading_life);
  EXPECT_TRUE(Ledger(catalog).run("run").being_read.empty());
}

TEST_F(ThreeRanks, TheirTicketOutlastsAJumpOfTheClock) {
  coordinator->set_wall_clock(std::chrono::weeks(1));
  meet(to_restore);
  fail_over();
  coordinator->set_wall_clock(std::chrono::weeks(9));
  settle();
  token = "other";
  meet(to_peek);
  EXPECT_TRUE(Ledger(catalog).run("run").meetings.contains({"job", 0, 3, true}));
}

TEST(Meetings, Of8000RanksTakeTwoRequestsEachAndOneRecord) {
  constexpr std::uint32_t size = 8000;
  MeetingJob job(size);
  job.hold = timing::longest_hold;
  for (std::uint32_t rank = 0; rank < size; ++rank) {
    job.enter(rank);
    if (rank % 400 == 0) job.wait(1s);
  }
  job.converse();
  EXPECT_EQ(job.all_got(), "2");
  EXPECT_EQ(job.copies.size(), 2 * size);
  EXPECT_EQ(Ledger(job.catalog).run("run").meetings.size(), 1);
}

/// Each rank calls, hears, gives up, is replaced and saves at random, beside marks, failovers and late
/// copies.
class RandomMeetings : public MeetingJob {
 public:
  RandomMeetings(std::uint64_t seed, bool in_crowd)
      : MeetingJob(2 + seed % 2),
        agenda_(seed % 3 == 0 ? to_restore : to_restart),
        random_(seed),
        tries_(ranks.size()) {
    if (in_crowd) crowd.emplace();
  }

  void step() {
    const auto rank = static_cast<std::uint32_t>(random_() % ranks.size());
    Process& me = ranks[rank];
    const auto chance = random_() % 100;
    if (chance < 3) {
      change_coordinator();
    } else if (chance < 6) {
      mark(2, random_() % 2 == 0);
    } else if (chance < 12 && !copies.empty()) {
      deliver(copies[random_() % copies.size()]);
    } else if (chance < 14) {
      pass(500ms);
    } else if (chance < 16) {
      me = {};
      tries_[rank] = 0;
    } else if (chance < 20 && me.call) {
      send(rank);
    } else if (me.call) {
      if (chance % 3 == 0) pass_on();
      downward();
      note_draws();
      if (hear(rank) && !me.call && went_on(rank)) go_on(rank);
    } else if (chance < (tries_[rank] == 0 ? 60 : 30)) {
      enter(rank, agenda_);
    } else if (const MeetingId of_try = std::exchange(tries_[rank], 0)) {
      parts_[save(rank)] = of_try;
    }
    note_draws();
  }

  /// Returns how many versions have committed.
  int check_versions() {
    std::map<TxnId, std::set<MeetingId>> tries;
    for (const auto& [party, of_try] : parts_) {
      if (verdicts.at(party).state == State::committed) tries[verdicts.at(party).txn].insert(of_try);
    }
    for (const auto& [txn, found] : tries) EXPECT_EQ(found.size(), 1);
    return static_cast<int>(tries.size());
  }

  std::map<MeetingId, std::string> given;

 private:
  static bool inside(const Process& rank) { return rank.call.has_value(); }

  void note_draws() {
    for (const auto& [ticket, reply] : answers)
      all_inside_.try_emplace(reply.meeting, std::ranges::all_of(ranks, inside));
  }

  void go_on(std::uint32_t rank) {
    const MeetingId id = tries_[rank] = ranks[rank].result.meeting;
    EXPECT_TRUE(all_inside_.at(id));
    EXPECT_EQ(given.try_emplace(id, got(rank)).first->second, got(rank));
  }

  query::Agenda agenda_;
  std::mt19937_64 random_;
  std::vector<MeetingId> tries_;  ///< For each rank, the one that it has yet to save, or 0.
  std::map<PartyId, MeetingId> parts_;
  std::map<MeetingId, bool> all_inside_;
};

void meet_in_random_orders(bool in_crowd, int steps) {
  constexpr int seeds = 300;
  std::size_t met = 0;
  int committed = 0;
  for (int seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomMeetings job(seed, in_crowd);
    for (int step = 0; step < steps; ++step) job.step();
    met += job.given.size();
    committed += job.check_versions();
  }
  // Refusing everything would be safe too.
  EXPECT_GT(met, 4 * seeds);
  EXPECT_GT(committed, seeds / 2);
}

TEST(Meetings, InRandomOrdersGiveOneVersionAndMixNoTries) { meet_in_random_orders(false, 300); }
TEST(Meetings, InRandomOrdersOfJointRequestsDoSoToo) { meet_in_random_orders(true, 450); }

TEST(Meetings, Of8000RanksOn80HostsTakeTwoRequestsForEachHost) {
  MeetingJob job(8000);
  job.crowd.emplace();
  for (std::uint32_t rank = 0; rank < 8000; ++rank) {
    query::Meet mine = job.question(rank, to_restart);
    mine.origin = fmt::format("host {}", rank % 80);
    mine.call = mix(rank);
    job.hold = job.deadline + Millis(rank % 97);
    job.enter(mine);
  }
  job.converse();
  EXPECT_EQ(job.all_got(), "2");
  EXPECT_EQ(job.copies.size(), 2 * 80);
}

TEST(Meetings, ARankBeyondItsJobFailsAlone) {
  MeetingJob job(2);
  query::Meet wrong = job.question(0, to_restart);
  wrong.others = {{1, 0}, {2, 0}};
  EXPECT_EQ(job.ask(wrong).status.code, Errc::invalid);
  job.crowd.emplace();
  EXPECT_THROW(job.crowd->add({wrong}, {}), Invalid);
  EXPECT_EQ(job.meet(), "2");
}

/// Ranks come in a random order, and a few differ or stay away. Returns what each got, and then for how long
/// the version was being read as they ended their reads one by one.
std::vector<std::string> meet_unalike(std::uint64_t seed, bool in_crowd) {
  std::mt19937_64 random(seed);
  const auto size = static_cast<std::uint32_t>(2 + random() % 70);
  MeetingJob job(size);
  if (in_crowd) job.crowd.emplace();
  const query::Agenda agenda = std::array{to_restart, to_peek, to_restore}[random() % 3];
  std::vector<std::uint32_t> order(size);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  for (const std::uint32_t rank : order) {
    query::Meet mine = job.question(rank, agenda);
    mine.call = rank + 1;
    mine.origin = fmt::format("host {}", random() % 3);
    const auto oddity = random() % (8 * size);
    if (oddity == 0) mine.objection = {Errc::not_found, "it has no folder"};
    if (oddity == 1) mine.agenda.subject = "another";
    if (oddity == 2) ++mine.attempt;
    if (oddity != 3) job.enter(mine);
    if (random() % 16 == 0) job.wait(Millis(random() % 100));
  }
  job.wait(2 * job.deadline);
  std::vector<std::string> seen;
  seen.reserve(2 * std::size_t{size});
  for (std::uint32_t rank = 0; rank < size; ++rank) seen.push_back(job.got(rank));
  for (const std::uint32_t rank : order) {
    for (const Record& record : job.ranks[rank].result.records)
      job.ask(query::Reading{.run = "run", .txn = record.txn, .call = rank + 1, .ended = true});
    seen.push_back(Ledger(job.catalog).run("run").being_read.empty() ? "free" : "read");
  }
  return seen;
}

TEST(Meetings, JointRequestsEndAsSingleOnesDo) {
  std::map<std::string, int> endings;
  for (std::uint64_t seed = 0; seed < 100 && !testing::Test::HasFailure(); ++seed) {
    const std::vector<std::string> joint = meet_unalike(seed, true);
    EXPECT_EQ(joint, meet_unalike(seed, false)) << seed;
    for (const char* ending : {"did not come", "different calls", "no folder", "none", "read"})
      endings[ending] +=
          std::ranges::any_of(joint, [&](const auto& one) { return one.find(ending) != one.npos; });
  }
  for (const auto& [ending, count] : endings) EXPECT_GT(count, 2) << ending;
}

}  // namespace
}  // namespace cairn::commit
