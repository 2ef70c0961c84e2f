#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Stage = SweepTask::Stage;

format::FrameRef root_of(VersionId version) { return {{{{txn_of(version)}}, 100, Rig::everywhere}, 0, 100}; }

class Sweeps : public testing::Test {
 protected:
  Sweeps() {
    rig.sweep = [this](const SweepTask& task) {
      tasks[task.stage].push_back(task);
      return task.stage == Stage::find ? TaskResult{.status = listing_trouble, .found = folders}
                                       : TaskResult{trouble};
    };
  }

  /// The next coordinator finds it in the catalog. If it is gone for good, it is swept.
  void add(VersionId version, State state, std::optional<VersionId> base = {}, bool published = true) {
    Record record{txn_of(version), "run", version, "job", 0, 1, state, version};
    record.root = root_of(version);
    record.revision = 2;
    record.published = published ? 2 : 1;
    record.swept = record.gone_for_good();
    if (base) record.base = {*base, txn_of(*base)};
    Ledger ledger({});
    ledger.save(record);
    for (const catalog::Change& change : ledger.take_changes()) rig.catalog[change.key] = *change.value;
  }

  void serve(Millis time) {
    rig.fail_over();
    rig.pass(time);
  }

  std::set<TxnId> ended() {
    std::set<TxnId> all;
    for (const SweepTask& task : tasks[Stage::strays]) all.insert(task.ended.begin(), task.ended.end());
    return all;
  }

  std::vector<std::string> problems() { return rig.ask(query::Health{}).health.problems; }
  PruneReport prune() { return rig.ask(query::Prune{"run", {1}, {1, 2, 3, 4}}).prune; }

  Rig rig;
  std::vector<TxnId> folders;
  Status trouble;
  Status listing_trouble;
  std::map<Stage, std::vector<SweepTask>> tasks;
};

TEST_F(Sweeps, NothingIsSearchedBeforeAPrune) {
  add(1, State::lost);
  add(2, State::persisted);
  serve(1min);
  EXPECT_THAT(tasks, IsEmpty());
}

class LargeSweeps : public Sweeps {
 protected:
  LargeSweeps() {
    add(1, State::pruned);
    add(2, State::persisted);
    Ledger ledger({});
    for (const VersionId version : {1, 2}) {
      Record record = Ledger(rig.catalog).at(txn_of(version));
      record.totals = {.stored_bytes = 40'000 * GiB};
      record.swept = false;
      ledger.save(record);
    }
    rig.store(ledger.take_changes());
  }
};

TEST_F(LargeSweeps, ShareOneLookAndOnePace) {
  serve(2s);
  EXPECT_EQ(tasks[Stage::look].size(), Rig::nodes);
  EXPECT_EQ(tasks[Stage::data].size(), 32 * Rig::nodes);
  EXPECT_TRUE(tasks[Stage::index].at(0).fallback_seen);
  for (const SweepTask& task : tasks[Stage::data]) {
    EXPECT_TRUE(task.fallback && task.fallback_seen);
    EXPECT_LE(task.names_per_s * 2 * Rig::nodes, 3000);
  }
}

TEST_F(LargeSweeps, DeleteNothingWhileOnePartOfTheLookFails) {
  rig.sweep = [this](const SweepTask& task) {
    tasks[task.stage].push_back(task);
    return task.portion.part == 2 ? TaskResult{failure(Errc::unavailable, "lacks a pack")} : TaskResult{};
  };
  serve(5min);
  EXPECT_THAT(tasks, ElementsAre(testing::Key(Stage::look)));
  EXPECT_THAT(problems(), testing::Contains(testing::HasSubstr("cannot be freed: lacks a pack")));
}

TEST_F(LargeSweeps, ALuckierSampleDoesNotOverruleOneThatLackedAPack) {
  bool lacks = false;
  rig.sweep = [&](const SweepTask& task) {
    tasks[task.stage].push_back(task);
    const bool notices = task.fallback_seen ? !std::exchange(lacks, true) : lacks;
    return notices ? TaskResult{failure(Errc::unavailable, "lacks a pack")} : TaskResult{};
  };
  serve(30s);
  EXPECT_THAT(tasks[Stage::index], IsEmpty());
  // Each node runs two, and may start two more before that failure is heard.
  EXPECT_LE(std::ranges::count(tasks[Stage::data], true, &SweepTask::fallback_seen), 4 * Rig::nodes);
}

TEST_F(Sweeps, StraysAreSoughtOnlyWhereTheRecordsAllow) {
  add(1, State::lost);
  add(2, State::lost, {}, false);
  add(3, State::lost);
  add(4, State::lost, 3, false);
  add(5, State::persisted);
  add(6, State::pruned);
  add(7, State::pruned, {}, false);
  add(8, State::lost);
  add(9, State::committed);
  for (VersionId version = 1; version <= 10; ++version) folders.push_back(txn_of(version));
  serve(10s);
  EXPECT_THAT(ended(), ElementsAre(txn_of(1), txn_of(6)));
}

TEST_F(Sweeps, ALostVersionsPacksGoWithItsRun) {
  add(1, State::pruned);
  add(2, State::lost);
  Ledger ledger(rig.catalog);
  for (const VersionId version : {1, 2}) {
    Record record = ledger.at(txn_of(version));
    record.run = grave_name("run", txn_of(2));
    ledger.save(record);
  }
  rig.store(ledger.take_changes());
  folders = {txn_of(2)};
  serve(10s);
  EXPECT_THAT(ended(), ElementsAre(txn_of(2)));
}

TEST_F(Sweeps, AnUploadIsFoundHoweverLateAndAtLittleCost) {
  constexpr VersionId pruned = 100'000;
  for (VersionId version = 1; version <= pruned; ++version) add(version, State::pruned);
  serve(3h);
  EXPECT_EQ(tasks[Stage::find].size(), 11);
  EXPECT_THAT(ended(), IsEmpty());
  folders = {txn_of(7)};
  rig.pass(StrayPlan::longest_rest);
  EXPECT_THAT(ended(), ElementsAre(txn_of(7)));
}

TEST_F(Sweeps, ALineOfLendersIsOneTaskAndEarnsALongRest) {
  constexpr VersionId lenders = 100'000;
  add(1, State::pruned);
  for (VersionId version = 2; version <= lenders; ++version) add(version, State::pruned, version - 1);
  add(lenders + 1, State::persisted, lenders);
  for (VersionId version = 1; version <= lenders + 1; ++version) folders.push_back(txn_of(version));
  serve(2h);
  ASSERT_EQ(tasks[Stage::strays].size(), 1);
  EXPECT_EQ(tasks[Stage::strays][0].ended.size(), lenders);
  EXPECT_THAT(tasks[Stage::strays][0].kept, ElementsAre(root_of(lenders + 1)));
}

TEST_F(Sweeps, TooManyHeirsForAMessageLeaveATaskThatDeletesNothing) {
  add(1, State::pruned);
  for (VersionId heir = 0; heir <= SweepTask::most_kept; ++heir) add(heir + 2, State::persisted, 1);
  folders = {txn_of(1)};
  serve(10s);
  ASSERT_FALSE(tasks[Stage::strays].empty());
  EXPECT_TRUE(tasks[Stage::strays][0].too_many_kept);
  EXPECT_THAT(tasks[Stage::strays][0].kept, IsEmpty());
  EXPECT_THAT(ended(), IsEmpty());
}

TEST_F(Sweeps, APruneIsPlannedAndReportedInPages) {
  constexpr VersionId page = query::PlanPrune::page;
  for (VersionId version = 1; version <= page + 2; ++version)
    add(version, version == 2 || version == page + 1 ? State::persisted : State::committed);
  serve(1s);
  const Answer first = rig.ask(query::PlanPrune{"run", {1}});
  EXPECT_THAT(first.prune.pruned, ElementsAre(2));
  EXPECT_EQ(first.prune.spared.size(), page - 1);
  const PruneReport done = rig.ask(query::Prune{"run", {1}, {2}, 0, first.next_id}).prune;
  EXPECT_EQ(done.pruned, first.prune.pruned);
  EXPECT_EQ(done.spared, first.prune.spared);
  const Answer last = rig.ask(query::PlanPrune{"run", {1}, first.next_id});
  EXPECT_THAT(last.prune.spared, ElementsAre(testing::Pair(page + 1, "it is the newest that is persisted")));
  EXPECT_EQ(last.next_id, 0U);
}

TEST_F(Sweeps, AFailureHoldsUpNoOtherVersionAndIsSoonTriedAgain) {
  add(1, State::pruned);
  add(2, State::pruned);
  folders = {txn_of(1), txn_of(2)};
  trouble = {Errc::unavailable, "no index"};
  serve(3 * StrayPlan::shortest_rest);
  EXPECT_THAT(ended(), ElementsAre(txn_of(1), txn_of(2)));
  EXPECT_EQ(tasks[Stage::strays].size(), 4);
}

TEST_F(Sweeps, AFailedListingIsAProblemUntilOneSucceeds) {
  add(1, State::pruned);
  listing_trouble = {Errc::refused, "no right to list"};
  serve(2 * StrayPlan::shortest_rest);
  EXPECT_THAT(problems(), ElementsAre("the search for stray packs failed: no right to list"));
  listing_trouble = {};
  rig.pass(2 * StrayPlan::shortest_rest);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Sweeps, AFailureIsNotHiddenByThePartsOfASearchThatSucceed) {
  add(1, State::pruned);
  add(2, State::pruned);
  folders = {txn_of(1), txn_of(2)};
  trouble = {Errc::refused, "no right to delete"};
  rig.sweep = [usual = rig.sweep](const SweepTask& task) {
    const TaskResult result = usual(task);
    return task.ended == std::vector{txn_of(2)} ? TaskResult{} : result;
  };
  serve(2 * StrayPlan::shortest_rest);
  while (tasks[Stage::find].size() < 4) {
    ASSERT_THAT(problems(), ElementsAre("the search for stray packs failed: no right to delete"));
    rig.pass(100ms);
  }
  trouble = {};
  rig.pass(2 * StrayPlan::shortest_rest);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Sweeps, ThoseThatKeepFailingTakeTurnsWithTheRest) {
  constexpr VersionId last = 100;
  Ledger ledger({});
  for (VersionId version = 1; version <= last; ++version) {
    Record record{txn_of(version), "run", version, "job", 0, 1, State::pruned, version};
    record.root = root_of(version);
    record.revision = record.published = 2;
    ledger.save(record);
  }
  rig.store(ledger.take_changes());
  rig.sweep = [](const SweepTask& task) {
    return task.portion.root == root_of(last) ? TaskResult{} : TaskResult{{Errc::corrupt, "no kept index"}};
  };
  serve(30s);
  EXPECT_TRUE(rig.ask(query::ByTxn{txn_of(last)}).records.at(0).swept);
}

TEST_F(Sweeps, NoneSparesPacksForAnHeirThatCanStillBeLost) {
  add(1, State::persisted);
  add(2, State::committed, 1);
  add(3, State::persisted);
  rig.log_answers = true;
  serve(1s);
  EXPECT_THAT(prune().pruned, IsEmpty());
  rig.ask(query::Lose{txn_of(2), "too many nodes failed"});
  rig.pass(1s);
  EXPECT_THAT(prune().pruned, ElementsAre(1));
  rig.pass(1s);
  ASSERT_EQ(tasks[Stage::data].size(), 1);
  EXPECT_THAT(tasks[Stage::data][0].kept, IsEmpty());
}

TEST_F(Sweeps, ABaseIsSparedUntilTheLossOfEveryHeirIsInTheLog) {
  add(1, State::persisted);
  add(2, State::lost, 1);
  add(3, State::lost, 2, false);
  add(4, State::persisted);
  serve(1s);
  const PruneReport report = prune();
  EXPECT_THAT(report.pruned, IsEmpty());
  EXPECT_EQ(report.spared.size(), 1);
  rig.log_answers = true;
  serve(1s);
  EXPECT_THAT(prune().pruned, ElementsAre(1));
}

}  // namespace
}  // namespace cairn::commit
