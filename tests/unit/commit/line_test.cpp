// Which version a new one continues, and what follows from that.
#include "commit/ledger/line.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commit/ledger/former_reads.hpp"
#include "commit/ledger/parent_choice.hpp"
#include "commit/ledger/sources.hpp"
#include "unit/commit/samples.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Opened {
  VersionId version = 0;
  VersionId next = UINT64_MAX;
  std::optional<TxnId> txn;  ///< Unless it is that ID's.
};

struct Saving {
  std::string job = "second";
  History history = History::check;
  std::optional<Opened> source;
  bool judged = true;  ///< It has its ID from the store.
  std::optional<VersionId> base;
  Intent intent;
  std::string origin;
  std::optional<VersionId> from;
};

/// Job "first" has saved steps 60, 80 and 100 as versions 1 to 3.
class Lines : public testing::Test, public Rig {
 protected:
  Lines() {
    log_answers = true;
    for (VersionId id = 1; id <= 3; ++id) save(id, static_cast<std::int64_t>(40 + 20 * id), {"first"});
  }

  Report begin(VersionId id, std::optional<std::int64_t> step, const Saving& how, std::uint32_t rank = 0,
               std::uint32_t ranks = 1) {
    Report writer = writer_of(++parties_, id, rank, ranks);
    writer.job = how.job;
    writer.take_over = true;
    if (const auto& read = how.source)
      writer.opened = {{read->txn ? *read->txn : shown(read->version).txn, read->next}};
    writer.intent = how.intent;
    writer.intent.takes_next_id = how.judged;
    writer.origin = how.origin;
    writer.writing->options = {
        .step = step, .base = how.base, .history = how.history, .allow_empty = true, .from = how.from};
    if (step && how.judged) writer.next_step = {*step};
    report(0, writer);
    settle();
    writer.writing->txn = verdicts.at(writer.party).txn;
    writer.admitted = true;
    return writer;
  }

  Verdict end(const Report& writer) {
    report(0, finished(writer));
    settle();
    return verdicts.at(writer.party);
  }

  void save(VersionId id, std::optional<std::int64_t> step, const Saving& how = {}) {
    const Verdict verdict = end(begin(id, step, how));
    ASSERT_EQ(verdict.state, State::committed) << verdict.ending.message;
  }

  std::string refusal(VersionId id, std::optional<std::int64_t> step, const Saving& how = {}) {
    return verdicts.at(begin(id, step, how).party).ending.message;
  }

  void change_coordinator() {
    fail_over();
    settle();
  }

  void read(VersionId id, query::ReadAs as, const std::string& job, const std::string& origin = "") {
    ASSERT_TRUE(ask(query::DidRead{"run", job, origin, shown(id).txn, as}).status.ok());
  }
  void restore(VersionId id, const std::string& job = "second") { read(id, query::ReadAs::restore, job); }
  void restart(VersionId id, const std::string& job = "second") { read(id, query::ReadAs::restart, job); }
  void get(VersionId id, const std::string& job = "second") { read(id, query::ReadAs::get, job); }
  void note(VersionId id, const std::string& job) {
    save(id, shown(point()).step, {.job = job, .base = point(), .intent = {BaseIs::noted}});
  }
  /// The next coordinator finds the catalog so.
  void change_catalog(const std::function<void(Ledger&)>& change) {
    Ledger ledger(catalog);
    change(ledger);
    store(ledger.take_changes());
    change_coordinator();
  }
  void rewind(VersionId id, VersionId original, const std::string& job = "second") {
    save(id, shown(original).step,
         {.job = job, .history = History::branch, .base = original, .intent = {BaseIs::original}});
  }
  Record shown(VersionId id) { return ask(query::Open{"run", id}).records.at(0); }
  void mark(VersionId id, bool unfit = true) { ask(query::Mark{shown(id).txn, {unfit}}); }
  VersionId point() { return ask(query::Newest{"run", true}).records.at(0).version; }

  std::vector<VersionId> abandoned() {
    std::vector<VersionId> ids;
    for (const Record& record : ask(query::Versions{"run"}).records) {
      if (record.abandoned) ids.push_back(record.version);
    }
    return ids;
  }

  /// What `--keep-last` does not keep, whether or not something else spares it.
  std::set<VersionId> beyond_last(std::uint64_t count) {
    const PruneReport plan = ask(query::PlanPrune{"run", Retention{count}}).prune;
    std::set<VersionId> ids(plan.pruned.begin(), plan.pruned.end());
    for (const auto& [id, reason] : plan.spared) ids.insert(id);
    return ids;
  }

  static Saving back_to(VersionId id, const std::string& job = "second") {
    return {.job = job, .history = History::branch, .from = id};
  }

  const Saving branch{.history = History::branch};
  const Saving afresh{.history = History::afresh};

 private:
  PartyId parties_ = 0;
};

TEST(Line, KnowsACopyThatAnEarlierReleaseMade) {
  Ledger ledger({});
  const auto add = [&](VersionId id, std::int64_t step, std::uint64_t footprint) {
    Record record{
        .txn = TxnId{id}, .run = "run", .version = id, .state = State::persisted, .order = id, .step = step};
    record.totals = {.bytes = 1000, .footprint = footprint, .blocks = 1, .index_footprint = 100};
    if (id > 1) record.base = Base{.version = id - 1, .txn = TxnId{id - 1}};
    ledger.save(record);
    return original_of(ledger, ledger.at(record.txn)).version;
  };
  EXPECT_EQ(add(1, 10, 2000), 1);
  EXPECT_EQ(add(2, 10, 100), 1);
  EXPECT_EQ(add(3, 10, 2000), 3);
  EXPECT_EQ(add(4, 20, 100), 4);
}

TEST_F(Lines, ABranchContinuesTheOneRestoreThatItsStepAllows) {
  restore(3);
  restore(1);
  change_coordinator();
  save(4, 90, branch);
  save(5, 95);
  change_coordinator();
  EXPECT_EQ(shown(1).parent, std::nullopt);
  EXPECT_EQ(shown(4).parent, 1);
  EXPECT_EQ(shown(5).parent, 4);
  EXPECT_THAT(abandoned(), ElementsAre(2, 3));
  mark(5);
  mark(4);
  EXPECT_EQ(point(), 1);
  EXPECT_EQ(ask(query::Newest{"run"}).records.at(0).version, 5);
}

TEST_F(Lines, AJobsOwnSaveOutdatesItsRestore) {
  restore(1);
  save(4, 70, branch);
  save(5, 110, branch);
  EXPECT_EQ(shown(5).parent, 4);
  restore(1);
  EXPECT_THAT(refusal(6, 120, branch), HasSubstr("versions 1 and 5. Name the version"));
  save(6, 120, back_to(1));
  EXPECT_THAT(abandoned(), ElementsAre(2, 3, 4, 5));
}

TEST_F(Lines, ABranchWithNoSourceNamesItsParent) {
  for (const std::optional<std::int64_t> step : {std::optional(10), {100}, {200}, {}}) {
    EXPECT_THAT(refusal(4, step, branch), HasSubstr("--history afresh"));
    EXPECT_THAT(refusal(4, step, {.history = History::branch, .base = 2}), HasSubstr("second history"));
  }
  for (const VersionId none : {0, 4, 9})
    EXPECT_THAT(refusal(4, 100, back_to(none)), HasSubstr("no earlier version"));
  save(4, 100, back_to(2));
  EXPECT_EQ(shown(4).parent, 2);
  save(5, 200, back_to(3, "third"));
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, AFreshStartAbandonsAll) {
  get(3);
  save(4, 10, afresh);
  EXPECT_EQ(shown(4).parent, std::nullopt);
  EXPECT_THAT(abandoned(), ElementsAre(1, 2, 3));
  mark(4);
  EXPECT_THAT(ask(query::Newest{"run", true}).status.message, HasSubstr("unfit or abandoned"));
}

TEST_F(Lines, ALookOrABaseAbandonsNothing) {
  get(1, "first");
  save(4, 110, {.job = "first", .source = Opened{1}, .base = 1});
  save(5, std::nullopt, {.history = History::trust, .source = Opened{1}});
  save(6, 120, {.job = "third", .history = History::trust, .judged = false});
  mark(6);
  save(7, std::nullopt, {.job = "fourth", .judged = false});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, ABranchChoosesNoneOfSeveralSources) {
  EXPECT_THAT(refusal(4, 120, {"first", History::branch, Opened{1}}), HasSubstr("versions 1 and 3"));
  for (const auto& [job, order] : {std::pair("a", std::array{1, 2}), {"b", {2, 1}}}) {
    for (const VersionId id : order) restore(id, job);
    EXPECT_THAT(refusal(4, 90, {job, History::branch}), HasSubstr("with --from"));
  }
  save(4, 90, back_to(2, "b"));
  EXPECT_THAT(abandoned(), ElementsAre(3));
  read(1, query::ReadAs::look, "b");
  save(5, 95, {"b", History::branch});
  EXPECT_EQ(shown(5).parent, 4);
}

TEST_F(Lines, AStoresSaveOutdatesItsReadUnderAnyToken) {
  save(4, 120, {"second", History::check, Opened{3}});
  EXPECT_THAT(refusal(5, 140, {"third", History::check, Opened{3, 4}}), HasSubstr("neither saved nor read"));
  save(5, 140, {.job = "third", .source = Opened{3, 4}, .judged = false});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, ALookAtALaterStepDoesNotHideARestore) {
  restore(1);
  save(4, 90, {.history = History::branch, .source = Opened{3}});
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ACopyContinuesItsBaseWhateverItsJobHasDone) {
  restore(1);
  EXPECT_THAT(refusal(4, 80, {.history = History::branch, .base = 2}),
              HasSubstr("its base is not on the line"));
  rewind(4, 2);
  EXPECT_THAT(abandoned(), ElementsAre(3));
  rewind(5, 3);
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, WithoutARestartPointAJobContinuesWhatItRestored) {
  save(4, 10, afresh);
  mark(4);
  for (const VersionId id : {2, 3}) restore(id, "unsure");
  EXPECT_THAT(refusal(5, 120, {"unsure"}), HasSubstr("with --from"));
  restore(3, "third");
  save(5, 120, {"third"});
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, RanksThatContinueDifferentVersionsAbort) {
  mark(3);
  begin(4, 120, {.source = Opened{2}}, 1, 2);
  EXPECT_THAT(verdicts.at(begin(4, 120, {.source = Opened{3}}, 0, 2).party).ending.message,
              HasSubstr("continue different versions"));
  begin(5, 120, {.source = Opened{2}}, 0, 2);
  EXPECT_THAT(verdicts.at(begin(5, 120, {.source = Opened{1}}, 1, 2).party).ending.message,
              HasSubstr("second history"));
  begin(6, 120, back_to(1), 0, 2);
  EXPECT_THAT(verdicts.at(begin(6, 120, back_to(2), 1, 2).party).ending.message,
              HasSubstr("continue different versions"));
  EXPECT_EQ(point(), 2);
}

TEST_F(Lines, AnOwnIdGoesBackOnlyWithBranch) {
  EXPECT_THAT(refusal(4, 70, {.job = "first", .source = Opened{1}, .judged = false}),
              HasSubstr("already has version 3"));
  EXPECT_THAT(refusal(4, 70, {.history = History::branch, .source = Opened{1}, .judged = false}),
              HasSubstr("only read version 1"));
  save(10, 70, {.history = History::branch, .judged = false, .from = 1});
  EXPECT_EQ(shown(10).parent, 1);
}

TEST_F(Lines, AVersionThatIsMarkedFitMeanwhileIsNotAbandoned) {
  mark(3);
  restore(2);
  const Report writer = begin(4, 110, {});
  mark(3, false);
  EXPECT_THAT(end(writer).ending.message, HasSubstr("second history"));
  EXPECT_EQ(point(), 3);
  mark(3);
  const Report with_own_id = begin(5, 110, {.judged = false});
  mark(3, false);
  EXPECT_THAT(end(with_own_id).ending.message, HasSubstr("second history"));
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, ALookDoesNotAnswerARewind) {
  restore(3);
  save(4, 120);
  rewind(5, 2);
  restore(5);
  get(5);
  for (const std::optional<std::int64_t> step : {std::optional(120), {140}, {}})
    EXPECT_THAT(refusal(6, step), HasSubstr("versions 4 and 5. If it continues version 5, give --from 5"));
  restart(5);
  change_coordinator();
  save(6, 140);
  EXPECT_EQ(shown(6).parent, 5);
}

TEST_F(Lines, ARewindAbandonsARestore) {
  restore(3);
  rewind(4, 2, "colleague");
  for (const History history : {History::check, History::trust})
    EXPECT_THAT(refusal(5, 140, {.history = history, .judged = false}), HasSubstr("saved or read version 3"));
  restore(4);
  EXPECT_THAT(refusal(5, 140, {.judged = false}), HasSubstr("give --from 4"));
  EXPECT_THAT(refusal(5, 140, {.judged = false, .from = 3}), HasSubstr("named version 3"));
  save(5, 140, {.judged = false, .from = 4});
  save(6, 150, {.judged = false});
}

TEST_F(Lines, AnOwnIdVouchesOutsideBatchJobsUntilTheRunGoesBack) {
  const auto own_id = [](const char* job, const char* origin = "") {
    return Saving{.job = job, .judged = false, .origin = origin};
  };
  EXPECT_THAT(refusal(4, 110, own_id("a", "SLURM_JOB_ID=1")), HasSubstr("--history trust"));
  save(4, 110, own_id("b", "process 1"));
  get(1, "c");
  save(5, 120, own_id("c"));
  save(6, 130, own_id("d", "process 1"));
  restore(5, "e");
  EXPECT_THAT(refusal(7, 140, own_id("e")), HasSubstr("saved or read version 5"));
  rewind(7, 5, "f");
  EXPECT_THAT(refusal(8, 140, own_id("g")), HasSubstr("--history trust"));
}

TEST_F(Lines, ANoteIsTheSameStateForEveryJob) {
  restore(3);
  note(4, "observer");
  note(5, "another");
  save(6, 120);
  EXPECT_EQ(shown(6).parent, 5);
  EXPECT_THAT(abandoned(), IsEmpty());
  begin(7, 140, {});
  EXPECT_THAT(refusal(8, 120, {.base = 6, .intent = {BaseIs::noted}}), HasSubstr("put the note again"));
}

TEST_F(Lines, ANoteIsNoSource) {
  restore(3);
  rewind(4, 2, "colleague");
  note(5, "second");
  EXPECT_THAT(refusal(6, 140), HasSubstr("saved or read version 3"));
}

TEST_F(Lines, AJobWhoseRestoreWasAbandonedPutsOnNoBase) {
  restore(3);
  rewind(4, 2, "colleague");
  for (const VersionId base : {3U, 1U, 4U}) {
    for (const std::optional<std::int64_t> step : {std::optional(80), {120}, {}})
      EXPECT_THAT(refusal(5, step, {.judged = false, .base = base}), HasSubstr("second history")) << base;
  }
}

TEST_F(Lines, ARunThatHasGivenUpStepsTakesPutsOnAnyBase) {
  save(4, std::nullopt, {.job = "first"});
  save(5, std::nullopt, {.job = "one", .judged = false, .base = 4});
  save(6, std::nullopt, {.job = "another", .judged = false, .base = 1});
}

TEST_F(Lines, APutOnAnOlderStepDoesNotGoBack) {
  EXPECT_THAT(refusal(4, std::nullopt, {.job = "put", .judged = false, .base = 1}),
              HasSubstr("neither saved nor read"));
  save(4, std::nullopt, {.job = "put", .judged = false, .base = 3});
  EXPECT_THAT(refusal(5, 90, {.job = "other", .judged = false}), HasSubstr("already has version 3"));
  restore(4, "third");
  save(5, std::nullopt, {.job = "third", .base = 1});
}

TEST(Line, ReadersPushOutNoWritersRead) {
  Ledger ledger({});
  ledger.save(Record{.txn = TxnId{1}, .run = "run", .version = 1, .state = State::persisted, .order = 1});
  note_use(ledger, "run", "PBS_JOBID=writer", true);
  for (int job = 0; job < 1100; ++job) note_use(ledger, "run", fmt::format("PBS_JOBID={}", job), false);
  EXPECT_EQ(ledger.run("run").reads.size(), 1025);
  EXPECT_TRUE(ledger.run("run").reads.contains({"PBS_JOBID=writer", "PBS_JOBID=writer"}));
}

TEST_F(Lines, AStepThatHasGoneBackAnswersARewindToo) {
  restore(3);
  save(4, 120);
  rewind(5, 2);
  restore(5);
  save(6, 100);
  EXPECT_EQ(shown(6).parent, 5);
}

TEST_F(Lines, ABranchCountsItsStepsAnewOnlyIfItNamesItsParent) {
  restore(3);
  EXPECT_THAT(refusal(4, 10, branch), HasSubstr("has a later step"));
  EXPECT_THAT(refusal(4, 10, {.from = 3}), HasSubstr("--history branch --from 3"));
  save(4, 10, back_to(3));
  EXPECT_EQ(shown(4).parent, 3);
}

TEST_F(Lines, ABaseThatOnlySparesBytesIsNoParent) {
  // As the command does, which is told to do without a base that it leaves.
  const auto save_off = [&](VersionId id, History history) {
    Saving how{.history = history, .base = id - 1, .intent = {BaseIs::bytes}};
    EXPECT_EQ(refusal(id, 100, how), other_choice_of_base);
    how.base.reset();
    save(id, 100, how);
  };
  restore(2);
  save_off(4, History::branch);
  EXPECT_THAT(abandoned(), ElementsAre(3));
  save_off(5, History::afresh);
  EXPECT_THAT(abandoned(), ElementsAre(1, 2, 3, 4));
}

TEST_F(Lines, AFreshStartIsRefusedWithNoStepOrItsOwnId) {
  EXPECT_THAT(refusal(4, std::nullopt), HasSubstr("neither saved nor read"));
  EXPECT_THAT(refusal(4, std::nullopt, {.base = 3, .intent = {BaseIs::bytes}}), HasSubstr("neither saved"));
  EXPECT_THAT(refusal(4, 10, {.judged = false}), HasSubstr("already has version 3"));
  save(4, std::nullopt, {.job = "put", .history = History::trust, .base = 3});
  save(5, std::nullopt, {.job = "another", .history = History::trust});
  EXPECT_THAT(refusal(6, std::nullopt), HasSubstr("neither saved nor read"));
  restore(5);
  save(6, std::nullopt);
}

TEST_F(Lines, EveryRestoreIsASource) {
  restore(1, "first");
  restore(3, "first");
  change_coordinator();
  for (const Saving& how : {Saving{.job = "first"}, Saving{.job = "first", .judged = false},
                            Saving{.job = "first", .history = History::trust},
                            Saving{.job = "first", .history = History::branch}})
    EXPECT_THAT(refusal(4, 120, how), HasSubstr("versions 1 and 3"));
  save(4, 120, back_to(1, "first"));
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ALookIsNoSource) {
  read(3, query::ReadAs::look, "second");
  EXPECT_THAT(refusal(4, 120), HasSubstr("neither saved nor read"));
  restore(3);
  for (const auto& [id, history] : {std::pair(4, History::check), {5, History::branch}}) {
    read(1, query::ReadAs::look, "second");
    save(id, 30 * id, {.history = history});
  }
  EXPECT_THAT(abandoned(), IsEmpty());
  read(1, query::ReadAs::look, "plot", "SLURM_JOB_ID=9");
  EXPECT_EQ(ask(query::Deeds{"run", true}).deeds.at(0).by.batch_job, "SLURM_JOB_ID=9");
}

TEST_F(Lines, RestoresUnderManyTokensPushOutNoOtherJobs) {
  restore(1);
  for (int step = 1; step <= 1030; ++step)
    read(2, query::ReadAs::restore, std::to_string(step), "SLURM_JOB_ID=9");
  save(4, 120, branch);
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ABranchFollowsNoLook) {
  get(3);
  get(1);
  EXPECT_THAT(refusal(4, 90, branch), HasSubstr("only read version 1"));
  EXPECT_THAT(refusal(4, 120), HasSubstr("give --from 3"));
}

TEST_F(Lines, ACopyIsNoJobsOwnSave) {
  restore(3);
  save(4, 120);
  rewind(5, 3);
  get(1);
  EXPECT_THAT(refusal(6, 140), HasSubstr("second history"));
  EXPECT_THAT(refusal(6, 140, {.judged = false}), HasSubstr("second history"));
}

TEST_F(Lines, AJobThatHasTheOriginalContinuesTheCopy) {
  restore(2);
  rewind(4, 2);
  save(5, 90);
  EXPECT_EQ(shown(5).parent, 4);
}

TEST_F(Lines, AnUnfitCopyTakesItsOriginalsWithIt) {
  rewind(4, 2);
  rewind(5, 4);
  mark(5);
  EXPECT_EQ(point(), 1);
}

TEST_F(Lines, ARestoreCountsThoughItsVersionWasPrunedMeanwhile) {
  Ledger ledger({});
  for (const VersionId id : {1, 2, 3}) {
    Record record = shown(id);
    if (id == 1) record.state = State::pruned;
    ledger.save(record);
  }
  note_read(ledger, {"run", "second", "", shown(1).txn, query::ReadAs::restore});
  Report writer = writer_of(9, 4);
  writer.job = "second";
  writer.writing->options = {.step = 120, .history = History::branch};
  Record record{.run = "run", .version = 4};
  choose_parent(ledger, writer, record);
  EXPECT_EQ(record.parent, 1);
}

TEST_F(Lines, AnOutdatedBaseFencesNobody) {
  save(4, 100, {"first"});
  for (const NamedBy named : {NamedBy::newest, NamedBy::restart, NamedBy::step})
    EXPECT_THAT(refusal(5, std::nullopt, {.base = 3, .intent = {.base_named = named}}),
                HasSubstr("put again"));
  save(5, 120, {"first"});
}

TEST_F(Lines, OnlyAnOriginThatNamesOneStartTiesTokensTogether) {
  VersionId id = 3;
  for (const auto& [origin, ties] : {std::pair("SLURM_JOB_ID=1", true),
                                     {"SLURM_JOB_ID=1 SLURM_RESTART_COUNT=1 SLURM_JOB_START_TIME=5", true},
                                     {"PBS_JOBID=1 script=ab", true},
                                     {"process 7", true},
                                     {"SLURM_JOB_ID=1 SLURM_RESTART_COUNT=1", false},
                                     {"PBS_JOBID=1", false},
                                     {"LSB_JOBID=1", false}}) {
    const std::string token = fmt::format("token-{}", id);
    read(id, query::ReadAs::restore, token, origin);
    ++id;
    if (!ties)
      EXPECT_THAT(refusal(id, 100 + id, {.job = "other", .origin = origin}), HasSubstr("neither saved"));
    save(id, 100 + id, {.job = ties ? "after-" + token : token, .origin = origin});
  }
}

TEST_F(Lines, AReadOfALostVersionDoesNotCountForItsSuccessor) {
  const TxnId lost = shown(3).txn;
  ask(query::Lose{lost, "gone"});
  save(3, 90, {.job = "third", .judged = false});
  for (const TxnId read : {lost, make_txn(1, 1 << 16)})
    EXPECT_THAT(refusal(4, 120, {.source = Opened{.version = 3, .txn = read}}), HasSubstr("second history"));
}

TEST_F(Lines, ALostVersionDoesNotLieBeyondOneThatWasSavedSince) {
  ask(query::Lose{shown(3).txn, "gone"});
  ask(query::Lose{shown(2).txn, "gone"});
  const Opened lost{.version = 3, .txn = ask(query::Outcome{"run", 3, "first"}).records.at(0).txn};
  save(2, 70, {.judged = false});
  EXPECT_THAT(refusal(4, 120, {.job = "third", .source = lost}), HasSubstr("second history"));
}

TEST_F(Lines, AfterVoidedSourcesAJobReadsAgain) {
  restore(3);
  change_catalog(void_sources);
  for (const Saving& how : {Saving{"first"}, Saving{"second"}, Saving{.job = "new", .judged = false},
                            Saving{"first", History::trust}, Saving{.job = "first", .from = 3},
                            Saving{"first", History::afresh}, Saving{.job = "first", .source = Opened{3}}})
    EXPECT_THAT(refusal(4, 120, how), HasSubstr("--trust-jobs"));
  restore(3);
  save(4, 120);
  change_coordinator();
  save(5, 140);
  change_catalog(void_sources);
  EXPECT_THAT(refusal(6, 160), HasSubstr("--trust-jobs"));
  change_catalog(trust_jobs);
  save(6, 160);
}

TEST_F(Lines, AReadDuringASaveOutlastsIt) {
  restore(3);
  const Report writer = begin(4, 120, {});
  restore(3);  // As a slow rank reports it.
  end(writer);
  const Report next = begin(5, 140, {});
  restore(1);
  EXPECT_THAT(refusal(6, 160), HasSubstr("versions 1 and 5"));
  EXPECT_EQ(end(next).state, State::committed);
  EXPECT_THAT(refusal(6, 160), HasSubstr("versions 1 and 5"));
}

TEST_F(Lines, ANoteDoesNotOutdateTheRestoreBeforeABranch) {
  restore(1);
  note(4, "second");
  save(5, 90, branch);
  EXPECT_EQ(shown(5).parent, 1);
}

TEST_F(Lines, AGetOfTheMeshDoesNotOutrankTheJobsOwnSave) {
  get(1, "first");
  EXPECT_THAT(refusal(4, 100, {"first", History::branch}), HasSubstr("versions 1 and 3"));
  save(4, 100, {"first"});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, WhatAGuessedParentSparedIsPinnedOnce) {
  save(4, 70, back_to(1));
  change_catalog([&](Ledger& ledger) {
    Record record = ledger.at(shown(4).txn);
    record.other_sources = {3};
    ledger.save(record);
    ledger.save("run", Rule{.keep = Retention{2}, .revision = 1, .follows_line = true});
  });
  for (const VersionId id : {1, 2, 3, 4}) EXPECT_EQ(shown(id).pinned, id == 3) << id;
  ask(query::Mark{shown(3).txn, {.pinned = false}});
  change_coordinator();
  EXPECT_FALSE(shown(3).pinned);
}

TEST_F(Lines, WhatALongerStreakSparedIsPinned) {
  change_catalog([&](Ledger& ledger) {
    for (const auto& [id, streak] : {std::pair(1, 1), {2, 2}, {3, 1}}) {
      Record record = ledger.at(shown(id).txn);
      record.streak = streak;
      ledger.save(record);
    }
  });
  for (const VersionId id : {1, 2, 3}) EXPECT_EQ(shown(id).pinned, id == 2) << id;
}

TEST_F(Lines, TheReadsThatAnEarlierReleaseStoredCount) {
  const auto restored = [](const char* job, VersionId id, VersionId next) {
    return FormerStart{.job = job, .version = id, .restores = true, .restored = FormerRead{id, next}};
  };
  catalog["starts/run"] = encode_stored(std::vector{restored("first", 1, 2), restored("behind", 2, 4)});
  catalog["start/3/run/6/second/"] = encode_stored(std::pair(std::string("run"), restored("second", 3, 4)));
  change_coordinator();
  EXPECT_FALSE(catalog.contains("starts/run") || catalog.contains("start/3/run/6/second/"));
  change_coordinator();
  EXPECT_THAT(refusal(4, 120, {"behind", History::trust}), HasSubstr("saved or read version 2"));
  for (const char* job : {"first", "second"})
    EXPECT_TRUE(check_history(Ledger(catalog), claim_of(9, job), {}).ok()) << job;
  save(4, 120);
}

TEST_F(Lines, ACopyAndItsOriginalAreOneOfTheLastVersions) {
  rewind(4, 2);
  EXPECT_THAT(beyond_last(2), ElementsAre(3));
  EXPECT_THAT(beyond_last(3), ElementsAre(3));
}

TEST_F(Lines, AnEarlierLookAtTheOriginalDoesNotUndoARewind) {
  get(2, "first");
  rewind(4, 2, "first");
  EXPECT_THAT(refusal(5, 120, {"first"}), HasSubstr("saved or read version 3"));
}

TEST_F(Lines, ABatchJobThatHasPeekedUsesTheRun) {
  ask(query::Meet{
      .run = "run", .job = "reader", .agenda = {query::Choice::restart_point}, .origin = "PBS_JOBID=9"});
  EXPECT_EQ(ask(query::Deeds{"run", true}).deeds.at(0).by.batch_job, "PBS_JOBID=9");
}

TEST_F(Lines, AnAbandonedCopyIsUnfitAlone) {
  rewind(4, 1);
  rewind(5, 3);
  mark(4);
  EXPECT_FALSE(shown(1).unfit);
}

TEST_F(Lines, ABoundByStepCountsUnfitVersions) {
  mark(3);
  EXPECT_EQ(ask(query::AtStep{"run", 110, true}).records.at(0).version, 3);
}

TEST_F(Lines, ARestartAbandonsTheUnfitVersionsThatItSkips) {
  mark(3);
  restore(2);
  save(4, std::nullopt);
  mark(3, false);
  mark(4);
  EXPECT_EQ(point(), 2);
}

TEST_F(Lines, AJobThatGoesOnFromItsUnfitVersionKeepsItOnTheLine) {
  mark(3);
  save(4, 120, {"first"});
  EXPECT_EQ(shown(4).parent, 3);
}

TEST_F(Lines, AnAbandonedVersionIsNoStartForAnOrdinarySave) {
  save(4, 70, back_to(1));
  mark(4);
  restore(3, "third");
  EXPECT_THAT(refusal(5, 110, {"third"}), HasSubstr("second history"));
  EXPECT_THAT(refusal(5, 110, {"third", History::trust}), HasSubstr("second history"));
  restore(1, "third");
  save(5, 70, {"third"});
  EXPECT_THAT(abandoned(), ElementsAre(2, 3, 4));
}

TEST_F(Lines, AnOpenVersionAbandonsNothing) {
  const Report writer = begin(4, 70, back_to(1));
  EXPECT_THAT(abandoned(), IsEmpty());
  ask(query::Abort{writer.writing->txn, "no"});
  restore(3);
  save(5, 110);
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, AVersionTakesThePlaceOfItsAbortedParent) {
  restore(1);
  const Report first = begin(4, 70, branch);
  const Report second = begin(5, 110, {});
  const Report third = begin(6, 120, {});
  ask(query::Abort{first.writing->txn, "no"});
  change_coordinator();
  end(third);
  EXPECT_EQ(end(second).state, State::committed);
  EXPECT_EQ(shown(5).parent, 1);
  EXPECT_EQ(shown(6).parent, 5);
  EXPECT_THAT(abandoned(), ElementsAre(2, 3));
}

TEST_F(Lines, AVersionDoesNotUndoItsAbortedParentsWayBack) {
  restore(1);
  const Report first = begin(4, 70, branch);
  const Report second = begin(5, 75, branch);
  ask(query::Abort{first.writing->txn, "no"});
  EXPECT_EQ(end(second).state, State::committed);
  EXPECT_EQ(shown(5).parent, 1);
}

TEST_F(Lines, VersionsThatOpenOutOfOrderFormOneLine) {
  mark(3);
  restore(2);
  const Report higher = begin(5, 120, {.judged = false});
  save(4, 100, {.judged = false});
  end(higher);
  EXPECT_EQ(shown(5).parent, 4);
  EXPECT_THAT(abandoned(), ElementsAre(3));
}

TEST_F(Lines, OneRankMayReadForAll) {
  const Report early = begin(4, 120, {.history = History::trust}, 1, 2);
  const Report reader = begin(4, 120, {.history = History::trust, .source = Opened{3}}, 0, 2);
  change_coordinator();
  end(early);
  EXPECT_EQ(end(reader).state, State::committed);
  EXPECT_EQ(shown(4).parent, 3);
}

TEST_F(Lines, ALostBranchLeavesTheOldLine) {
  save(4, 70, back_to(1));
  ask(query::Lose{shown(4).txn, "gone"});
  EXPECT_THAT(abandoned(), IsEmpty());
  restore(3);
  save(5, 110);
  EXPECT_EQ(shown(5).parent, 3);
}

TEST_F(Lines, ARestoreOutdatesItsJobsLostSave) {
  ask(query::Lose{shown(3).txn, "gone"});
  restart(1, "first");
  EXPECT_THAT(refusal(4, 120, {"first"}), HasSubstr("saved or read version 1"));
  save(4, 120, {"first", History::branch});
  EXPECT_EQ(shown(4).parent, 1);
  EXPECT_THAT(abandoned(), ElementsAre(2));
}

TEST_F(Lines, ASaveOutdatesItsJobsLostOnesWithHigherIds) {
  const Saving own_id{.job = "first", .judged = false};
  for (const VersionId id : {10U, 20U}) save(id, 100 + id, own_id);
  for (const VersionId id : {20U, 10U}) ask(query::Lose{shown(id).txn, "gone"});
  restore(3, "first");
  for (const VersionId id : {5U, 15U, 25U}) save(id, 100 + id, own_id);
  EXPECT_EQ(shown(15).parent, 5);
  EXPECT_EQ(shown(25).parent, 15);
}

TEST_F(Lines, ASaveOutdatesARestoreThoughItsIdWasOpenThen) {
  begin(4, 110, {"first"});
  restore(3);
  save(4, 110);
  change_coordinator();
  save(5, 120);
  EXPECT_EQ(point(), 5);
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, ABranchKeepsASaveWhoseIdWasOpenAtTheRestore) {
  begin(9, 200, {"first"});
  restore(3);
  save(4, 110, branch);
  save(5, 120, branch);
  EXPECT_EQ(shown(5).parent, 4);
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, AnAbortBetweenTwoRestoresForgetsNeither) {
  begin(4, 110, {"first"});
  restore(1);
  Report taker = claim_of(100, "second");
  taker.take_over = true;
  report(0, taker);
  settle();
  restore(3);
  EXPECT_THAT(refusal(5, 110, branch), HasSubstr("versions 1 and 3"));
}

TEST_F(Lines, OutlivesTheRecordOfItsFork) {
  save(4, 70, back_to(1));
  save(5, 80);
  Ledger ledger({});
  for (const VersionId id : {1, 2, 3, 5}) ledger.save(shown(id));
  const RunLine line(ledger, ledger.run("run"));
  EXPECT_TRUE(line.contains(1) && line.contains(5));
  EXPECT_FALSE(line.contains(2) || line.contains(3));
}

// If each question walked every fork, this would take a quarter of an hour.
TEST(ALineOfManyForks, IsWalkedOnlyAsFarAsNeeded) {
  constexpr VersionId last = 100'001;
  Ledger ledger({});
  for (VersionId id = 1; id <= last; ++id) {
    Record record = sample_record();
    record.txn = make_txn(1, id << 16);
    record.version = record.order = id;
    record.unfit = false;
    record.state = State::persisted;
    if (const VersionId fork = id - 1 + id % 2; fork > 1) record.fork = Fork{fork, fork - 2};
    ledger.save(record);
    ASSERT_EQ(restart_point(ledger, ledger.run("run"))->version, id);
  }
  const RunLine line(ledger, ledger.run("run"));
  for (VersionId id = last + 1; id > 0; --id) ASSERT_EQ(line.contains(id), id % 2 == 1);
}

TEST(RecordsOfAnEarlierRelease, ContinueTheirPredecessors) {
  Ledger ledger({});
  for (const auto& [id, state] : {std::pair(1, State::pruned), {3, State::lost}, {4, State::persisted}}) {
    Record record = sample_record();
    record.txn = make_txn(1, id << 16);
    record.version = id;
    record.state = state;
    ledger.save(record);
  }
  const Ledger::Run& run = ledger.run("run");
  const Record shown = RunLine(ledger, run).shown(*newest_of(ledger, run));
  EXPECT_EQ(shown.parent, 1);
  EXPECT_FALSE(shown.abandoned);
}

}  // namespace
}  // namespace cairn::commit
