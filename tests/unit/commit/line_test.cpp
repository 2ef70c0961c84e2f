// Which version a new one continues, and what follows from that.
#include "commit/ledger/line.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commit/ledger/branch_check.hpp"
#include "commit/ledger/parent_choice.hpp"
#include "unit/commit/samples.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Saving {
  std::string job = "second";
  History history = History::check;
  std::optional<Source> source;
  bool judged = true;  ///< It has its ID from the store.
  std::optional<VersionId> base;
  Intent intent;
  std::string origin;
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
    writer.source = how.source;
    writer.intent = how.intent;
    writer.origin = how.origin;
    writer.writing->options = {.step = step, .base = how.base, .history = how.history, .allow_empty = true};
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

  void restore(VersionId id, const std::string& job = "second", std::uint64_t folder = 0) {
    ask(query::Started{"run", {.job = job, .version = id, .folder = folder}, true});
  }
  void get(VersionId id, const std::string& job = "second") { ask(query::Started{"run", {job, "", id}}); }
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

  const Saving branch{.history = History::branch};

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

TEST_F(Lines, ABranchContinuesWhatItsJobRestoredLast) {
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
  save(6, 120, branch);
  EXPECT_THAT(abandoned(), ElementsAre(2, 3, 4, 5));
}

TEST_F(Lines, AnUnknownBranchGoesByItsBaseOrItsStep) {
  save(4, 100, branch);
  EXPECT_EQ(shown(4).parent, 2);
  save(5, 200, {.job = "third", .history = History::branch, .base = 3});
  EXPECT_THAT(abandoned(), ElementsAre(4));
  save(6, std::nullopt, {"fourth", History::branch});
  save(7, 300, {"fifth", History::branch});
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, AFreshStartAbandonsAll) {
  get(3);
  save(4, 10, branch);
  EXPECT_EQ(shown(4).parent, std::nullopt);
  EXPECT_THAT(abandoned(), ElementsAre(1, 2, 3));
  mark(4);
  EXPECT_THAT(ask(query::Newest{"run", true}).status.message, HasSubstr("unfit or abandoned"));
}

TEST_F(Lines, ALookOrABaseAbandonsNothing) {
  restore(1, "first");
  save(4, 110, {.job = "first", .source = Source{1}, .base = 1});
  save(5, std::nullopt, {.history = History::trust, .source = Source{1}});
  save(6, 5, {.job = "third", .history = History::trust, .judged = false});
  mark(6);
  save(7, std::nullopt, {"fourth"});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, AJobThatAlwaysBranchesMayLookAtOldVersions) {
  save(4, 120, {"first", History::branch, Source{1}});
  restore(4);
  save(5, 140, {"second", History::branch, Source{1}});
  EXPECT_THAT(abandoned(), IsEmpty());
  save(6, 140, {"second", History::branch, Source{2}});
  EXPECT_THAT(abandoned(), ElementsAre(3, 4, 5));
  save(7, 160, {"second", History::branch, Source{5}});
  EXPECT_THAT(abandoned(), ElementsAre(6));
}

TEST_F(Lines, AStoresSaveOutdatesItsReadUnderAnyToken) {
  save(4, 120, {"second", History::branch, Source{3}});
  save(5, 140, {"third", History::branch, Source{3, 4}});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, ALookAtALaterStepDoesNotHideARestore) {
  restore(1);
  save(4, 90, {.history = History::branch, .source = Source{3}});
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ACopyContinuesItsBaseWhateverItsJobHasDone) {
  restore(1);
  save(4, 80, {.history = History::branch, .base = 2});
  EXPECT_THAT(abandoned(), ElementsAre(3));
  save(5, 100, {.history = History::branch, .base = 3});
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, WithoutARestartPointAJobContinuesWhatItRestored) {
  save(4, 10, branch);
  mark(4);
  restore(3, "third");
  save(5, 120, {"third"});
  EXPECT_THAT(abandoned(), ElementsAre(4));
}

TEST_F(Lines, TheLowestRanksReadCountsThoughItJoinsLast) {
  mark(3);
  const Report early = begin(4, 120, {.source = Source{2}}, 1, 2);
  const Report lowest = begin(4, 120, {.source = Source{3}}, 0, 2);
  change_coordinator();
  end(early);
  EXPECT_EQ(end(lowest).state, State::committed);
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, AnOwnIdGoesBackOnlyWithBranch) {
  for (VersionId id = 4; id < 10; id += 2) {
    save(id, 70, {.job = "first", .source = Source{1}, .judged = false});
    save(id + 1, 90, {.job = "first", .judged = false});
  }
  EXPECT_THAT(abandoned(), IsEmpty());
  save(10, 70, {.history = History::branch, .source = Source{1}, .judged = false});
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
  EXPECT_EQ(end(with_own_id).state, State::committed);
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, OnlyARestoreIntoItsFolderAnswersARewind) {
  const Saving in_place{.intent = {.folder = 1}};
  restore(3, "second", 1);
  save(4, 120, in_place);
  rewind(5, 2);
  restore(5, "second", 2);
  get(5);
  EXPECT_THAT(refusal(6, 140, in_place), HasSubstr("state is older"));
  restore(5, "second", 1);
  save(6, 100, in_place);
}

TEST_F(Lines, ARewindAbandonsARestoreIntoAnyFolder) {
  const Saving elsewhere{.judged = false, .intent = {.folder = 2}};
  restore(1, "second", 3);
  restore(3, "second", 1);
  rewind(4, 2, "colleague");
  EXPECT_THAT(refusal(5, 140, elsewhere), HasSubstr("state is older"));
  restore(4, "second", 1);
  save(5, 140, elsewhere);
  // A version that was abandoned already can only have been looked at.
  restore(3, "third", 1);
  save(6, 150, elsewhere);
  save(7, 160, {.job = "third", .judged = false});
}

TEST_F(Lines, AnAbandonedRestoreThatWasAnsweredRefusesNothing) {
  const std::string batch = "PBS_JOBID=1";
  for (const char* job : {"restores", "gets", "notes"}) restore(3, job, 1);
  ask(query::Started{"run", {.job = "script", .origin = batch, .version = 3}, true});
  save(4, 70, {.job = "branches", .history = History::branch, .source = Source{1}, .origin = batch});
  restore(4, "restores", 2);
  get(4, "gets");
  save(5, std::nullopt, {.job = "notes", .base = 4});
  save(6, 80, {.job = "restores", .judged = false});
  save(7, 90, {.job = "gets", .judged = false});
  save(8, 100, {.job = "saves", .judged = false, .origin = batch});
}

TEST_F(Lines, ANoteOnAnAbandonedTryOfTheLastStepDoesNotGoBack) {
  rewind(4, 2);
  restore(4);
  save(5, 100);
  EXPECT_THAT(refusal(6, std::nullopt, {.job = "note", .base = 3}), HasSubstr("neither saved nor read"));
  save(6, std::nullopt, {.job = "note", .base = 5});
  EXPECT_THAT(refusal(7, std::nullopt, {.job = "other", .base = 1}), HasSubstr("neither saved nor read"));
}

TEST_F(Lines, OnlyARestoreFromBeforeARewindStandsForItsCopy) {
  get(2);
  restore(2, "third", 2);
  for (const char* job : {"second", "third"}) restore(3, job, 1);
  rewind(4, 2, "colleague");
  EXPECT_THAT(refusal(5, 140, {.judged = false}), HasSubstr("state is older"));
  save(5, 140, {.job = "third"});
}

TEST_F(Lines, AJobWhoseRestoreWasAbandonedMayOnlyAddANoteToTheLine) {
  restore(3);
  rewind(4, 2, "colleague");
  for (const VersionId base : {3U, 1U, 4U})
    EXPECT_THAT(refusal(5, 120, {.judged = false, .base = base}), HasSubstr("state is older")) << base;
  EXPECT_THAT(refusal(5, 80, {.judged = false, .base = 3}), HasSubstr("state is older"));
  save(5, 80, {.judged = false, .base = 4});
}

TEST_F(Lines, ARunThatHasGivenUpStepsTakesPutsOnAnyBase) {
  save(4, std::nullopt, {.job = "first"});
  save(5, std::nullopt, {.job = "one", .base = 1});
  save(6, std::nullopt, {.job = "another", .base = 1});
}

TEST_F(Lines, ANoteOnAnOlderStepDoesNotGoBack) {
  EXPECT_THAT(refusal(4, std::nullopt, {.job = "note", .base = 1}), HasSubstr("neither saved nor read"));
  rewind(4, 2);
  EXPECT_THAT(refusal(5, std::nullopt, {.job = "note", .base = 3}), HasSubstr("neither saved nor read"));
  save(5, std::nullopt, {.job = "note", .base = 2});
  save(6, std::nullopt, {.job = "another note", .base = 5});
  restore(6, "third");
  save(7, std::nullopt, {.job = "third", .base = 1});
}

TEST(Line, ReadersPushOutNoWritersRead) {
  Ledger ledger({});
  ledger.save(Record{.txn = TxnId{1}, .run = "run", .version = 1, .state = State::persisted, .order = 1});
  note_use(ledger, "run", "PBS_JOBID=writer", true);
  for (int job = 0; job < 1100; ++job) note_use(ledger, "run", fmt::format("PBS_JOBID={}", job), false);
  EXPECT_EQ(ledger.run("run").starts.size(), 1025);
  EXPECT_EQ(ledger.run("run").starts.front().origin, "PBS_JOBID=writer");
}

TEST_F(Lines, AStepThatHasGoneBackAnswersARewindToo) {
  const Saving in_place{.intent = {.folder = 1}};
  restore(3, "second", 1);
  save(4, 120, in_place);
  rewind(5, 2);
  restore(5, "second", 2);
  save(6, 100, in_place);
  EXPECT_EQ(shown(6).parent, 5);
}

TEST_F(Lines, ABranchContinuesWhatItRestoredWhateverItsStep) {
  restore(3);
  save(4, 10, branch);
  EXPECT_EQ(shown(4).parent, 3);
}

TEST_F(Lines, ABaseThatOnlySparesBytesIsNoParent) {
  // As the command does, which is told to do without a base that it leaves.
  const auto save_off = [&](VersionId id, const std::string& job) {
    Saving how{.job = job, .history = History::branch, .base = id - 1, .intent = {BaseIs::bytes}};
    EXPECT_EQ(refusal(id, 100, how), other_choice_of_base);
    how.base.reset();
    save(id, 100, how);
  };
  restore(2);
  save_off(4, "second");
  EXPECT_THAT(abandoned(), ElementsAre(3));
  save_off(5, "unseen");
  EXPECT_THAT(abandoned(), ElementsAre(3, 4));
}

TEST_F(Lines, AFreshStartIsRefusedWithNoStepOrItsOwnId) {
  EXPECT_THAT(refusal(4, std::nullopt), HasSubstr("neither saved nor read"));
  EXPECT_THAT(refusal(4, std::nullopt, {.base = 3, .intent = {BaseIs::bytes}}), HasSubstr("neither saved"));
  EXPECT_THAT(refusal(4, 10, {.judged = false}), HasSubstr("already has version 3"));
  save(4, std::nullopt, {.job = "note", .base = 3});
  save(5, std::nullopt, {.job = "another note", .base = 4});
  EXPECT_THAT(refusal(6, std::nullopt), HasSubstr("neither saved nor read"));
  restore(5);
  save(6, std::nullopt);
}

TEST_F(Lines, AFolderHoldsWhatWasLastRestoredIntoIt) {
  const Intent state{.folder = 1};
  restore(1, "first", 1);
  restore(3, "first", 2);
  change_coordinator();
  for (const Saving& how :
       {Saving{.job = "first", .intent = state}, Saving{.job = "first", .judged = false, .intent = state},
        Saving{.job = "first", .history = History::trust, .intent = state}})
    EXPECT_THAT(refusal(4, 120, how), HasSubstr("older than its restart point"));
  save(4, 120, {.job = "first", .history = History::branch, .intent = state});
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ARestoreElsewhereIsALook) {
  restore(3, "second", 1);
  for (const auto& [id, history] : {std::pair(4, History::check), {5, History::branch}}) {
    restore(1, "second", 2);
    save(id, 30 * id, {.history = history, .intent = {.folder = 1}});
  }
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, RestoresIntoManyFoldersPushOutNoOtherJobs) {
  restore(1);
  for (std::uint64_t folder = 1; folder <= 1030; ++folder) restore(2, "analysis", folder);
  save(4, 120, branch);
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ABranchContinuesWhatItsJobGotAfterTheRestartPoint) {
  get(3);
  get(1);
  save(4, 90, branch);
  EXPECT_EQ(shown(4).parent, 1);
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
  restore(2, "second", 1);
  rewind(4, 2);
  save(5, 90, {.intent = {.folder = 1}});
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
  note_start(ledger, {"run", {"second", "", 1}, true});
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

TEST_F(Lines, ALoneWriterThatFinishesBesideAnotherDoesNotCommit) {
  Report second = begin(4, 120, {.judged = false, .intent = {.presumed_alone = ""}});
  const Report first = second;
  std::tie(second.party, second.job, second.take_over, second.admitted) =
      std::tuple(99, "third", true, false);
  second.writing->txn = TxnId::none;
  report(0, second);
  EXPECT_EQ(end(first).ending.code, Errc::invalid);
  EXPECT_EQ(verdicts.at(second.party).ending.code, Errc::invalid);
}

TEST_F(Lines, AReadOfALostVersionDoesNotCountForItsSuccessor) {
  const TxnId lost = shown(3).txn;
  ask(query::Lose{lost, "gone"});
  save(3, 90, {.job = "third", .judged = false});
  for (const TxnId read : {lost, make_txn(1, 1 << 16)})
    EXPECT_THAT(refusal(4, 120, {.source = Source{.version = 3, .txn = read}}), HasSubstr("second history"));
}

TEST_F(Lines, ALostVersionDoesNotLieBeyondOneThatWasSavedSince) {
  ask(query::Lose{shown(3).txn, "gone"});
  ask(query::Lose{shown(2).txn, "gone"});
  const Source lost{.version = 3, .txn = ask(query::Outcome{"run", 3, "first"}).records.at(0).txn};
  save(2, 70, {.judged = false});
  EXPECT_THAT(refusal(4, 120, {.job = "third", .source = lost}), HasSubstr("second history"));
}

TEST_F(Lines, AReadThatFitsTheStepOutranksARestoreThatDoesNot) {
  restore(3, "second", 1);
  restore(1, "second", 2);
  save(4, 70, {.history = History::branch, .intent = {.folder = 1}});
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ASearchBackwardsEndsBelowTheStep) {
  for (const VersionId id : {3, 2, 1}) get(id);
  save(4, 80, branch);
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ANoteDoesNotOutdateTheRestoreBeforeABranch) {
  restore(1);
  save(4, std::nullopt, {.base = 3});
  save(5, 90, branch);
  EXPECT_EQ(shown(5).parent, 1);
}

TEST_F(Lines, AGetOfTheMeshDoesNotOutrankTheJobsOwnSave) {
  get(1, "first");
  save(4, 100, {"first", History::branch});
  get(1, "first");
  save(5, std::nullopt, {"first", History::branch});
  EXPECT_THAT(abandoned(), IsEmpty());
}

TEST_F(Lines, TheLastVersionsAreKeptWhicheverReadWasTheState) {
  restore(3);
  save(4, 70, {.history = History::branch, .source = Source{1}});
  change_coordinator();
  EXPECT_THAT(beyond_last(2), ElementsAre(2));
  save(5, 75);
  EXPECT_THAT(beyond_last(2), ElementsAre(1, 2, 3));
}

TEST_F(Lines, ALookAloneDoesNotCostTheStepBeforeABranch) {
  get(1);
  save(4, 90, branch);
  EXPECT_THAT(beyond_last(2), ElementsAre(3));
}

TEST_F(Lines, ACopyAndItsOriginalAreOneOfTheLastVersions) {
  rewind(4, 2);
  EXPECT_THAT(beyond_last(2), ElementsAre(3));
  EXPECT_THAT(beyond_last(3), ElementsAre(3));
}

TEST_F(Lines, AnEarlierLookAtTheOriginalDoesNotUndoARewind) {
  get(2, "first");
  rewind(4, 2, "first");
  EXPECT_THAT(refusal(5, 120, {"first"}), HasSubstr("older than its restart point"));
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
  save(4, 70, branch);
  mark(4);
  restore(3, "third");
  EXPECT_THAT(refusal(5, 110, {"third"}), HasSubstr("second history"));
  EXPECT_THAT(refusal(5, 110, {"third", History::trust}), HasSubstr("second history"));
  restore(1, "third");
  save(5, 70, {"third"});
  EXPECT_THAT(abandoned(), ElementsAre(2, 3, 4));
}

TEST_F(Lines, AnOpenVersionAbandonsNothing) {
  const Report writer = begin(4, 70, branch);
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
  const Report early = begin(4, 90, branch, 1, 2);
  const Report reader = begin(4, 90, {.history = History::branch, .source = Source{1}}, 0, 2);
  change_coordinator();
  end(early);
  EXPECT_EQ(end(reader).state, State::committed);
  EXPECT_EQ(shown(4).parent, 1);
}

TEST_F(Lines, ALostBranchLeavesTheOldLine) {
  save(4, 70, branch);
  ask(query::Lose{shown(4).txn, "gone"});
  EXPECT_THAT(abandoned(), IsEmpty());
  restore(3);
  save(5, 110);
  EXPECT_EQ(shown(5).parent, 3);
}

TEST_F(Lines, ARestoreOutdatesItsJobsLostSave) {
  ask(query::Lose{shown(3).txn, "gone"});
  restore(1, "first", 7);
  EXPECT_THAT(refusal(4, 120, {.job = "first", .intent = {.folder = 7}}), HasSubstr("older than"));
  save(4, 120, {.job = "first", .history = History::branch, .intent = {.folder = 7}});
  EXPECT_EQ(shown(4).parent, 1);
  EXPECT_THAT(abandoned(), ElementsAre(2));
}

TEST_F(Lines, ASaveOutdatesItsJobsLostOnesWithHigherIds) {
  const Saving own_id{.job = "first", .judged = false, .intent = {.folder = 7}};
  for (const VersionId id : {10U, 20U}) save(id, 100 + id, own_id);
  for (const VersionId id : {20U, 10U}) ask(query::Lose{shown(id).txn, "gone"});
  restore(3, "first", 7);
  for (const VersionId id : {5U, 15U, 25U}) save(id, 100 + id, own_id);
  EXPECT_EQ(shown(15).parent, 5);
  EXPECT_EQ(shown(25).parent, 15);
}

TEST_F(Lines, ASaveOutdatesARestoreThoughItsIdWasOpenThen) {
  const Saving in_place{.intent = {.folder = 7}};
  begin(4, 110, {"first"});
  restore(3, "second", 7);
  save(4, 110, in_place);
  change_coordinator();
  save(5, 120, in_place);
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

TEST_F(Lines, AnAbortBetweenTwoRestoresKeepsTheirOrder) {
  begin(4, 110, {"first"});
  restore(1, "second", 7);
  Report taker = claim_of(100, "second");
  taker.take_over = true;
  report(0, taker);
  settle();
  restore(3, "second", 8);
  save(5, 110, branch);
  EXPECT_EQ(shown(5).parent, 3);
}

TEST_F(Lines, OutlivesTheRecordOfItsFork) {
  save(4, 70, branch);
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
