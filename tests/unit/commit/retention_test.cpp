// What a standing rule counts.
#include "commit/prune/retention.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/samples.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;

class KeepEvery : public testing::Test, public Rig {
 protected:
  /// A new coordinator finds persisted versions with these steps, under the IDs from 1, and this rule.
  void load(const Rule& rule, const std::vector<std::optional<std::int64_t>>& steps,
            const std::set<VersionId>& unfit = {}, const std::optional<Fork>& fork = {}) {
    Ledger ledger(catalog);
    for (VersionId id = 1; id <= steps.size(); ++id) {
      Record record = sample_record();
      record.txn = make_txn(1, id << 16);
      record.order = record.version = id;
      record.published = record.revision;
      record.step = steps[id - 1];
      record.unfit = unfit.contains(id);
      if (fork && id >= fork->version) record.fork = fork;
      ledger.save(record);
    }
    ledger.save("run", rule);
    store(ledger.take_changes());
    log_answers = packs_are_whole = true;
    fail_over();
  }

  std::vector<VersionId> kept() {
    pass(1s);
    std::vector<VersionId> ids;
    for (const Record& record : ask(query::Versions{"run"}).records) ids.push_back(record.version);
    return ids;
  }

  static constexpr Retention every_third{.keep_every = 3};
};

TEST_F(KeepEvery, CountsStepsAndElseIds) {
  load({every_third, 1, {}, true}, {-3, -1, 1, 6, std::nullopt, std::nullopt, 7});
  EXPECT_THAT(kept(), ElementsAre(1, 4, 6, 7));
}

TEST_F(KeepEvery, KeepsAnUnfitStepUntilAFitOneReplacesIt) {
  load({every_third, 1, {}, true}, {3, 6, 3, 4}, {1, 2});
  EXPECT_THAT(kept(), ElementsAre(2, 3, 4));
}

TEST_F(KeepEvery, OfAnEarlierReleaseLosesNothingEvenWhenItIsSetAgain) {
  load({every_third, 1}, {1, 3, 4, 5, 7, 8, 10});
  EXPECT_THAT(kept(), ElementsAre(2, 3, 6, 7));
  EXPECT_TRUE(ask(query::SetRule{"run", {every_third, 2}}).rule.counts_steps);
  EXPECT_THAT(kept(), ElementsAre(2, 3, 6, 7));
}

TEST_F(KeepEvery, APruneNamesWhatItsPlanStillKept) {
  load({}, {1, 2, 3});
  pass(1s);
  const PruneReport report = ask(query::Prune{"run", Retention{1}, {1}}).prune;
  EXPECT_THAT(report.pruned, ElementsAre(1));
  EXPECT_THAT(report.spared, ElementsAre(testing::Key(2)));
}

TEST_F(KeepEvery, WhatStaysOnlyForAReaderCountsAgainstNoQuota) {
  load({}, {1, 2, 3});
  pass(1s);
  ask(query::SetQuota{{"run", {}, 3 * sample_record().totals.stored_bytes}});
  ask(query::Reading{"run", txn_of(1), 1});
  ask(query::Reading{"run", txn_of(3), 2});
  const auto begins = [&](PartyId party) {
    Report writer = writer_of(party, 4);
    writer.writing->options.history = History::trust;
    report(0, writer);
    settle();
    return verdicts.at(party).ending.code;
  };
  EXPECT_EQ(begins(1), Errc::buffer_full);
  ask(query::SetRule{"run", {Retention{2}, 1}});
  EXPECT_THAT(kept(), ElementsAre(1, 2, 3));
  EXPECT_EQ(begins(2), Status{}.code);
}

TEST_F(KeepEvery, NorDoesAnUnfitVersionAmongTheLast) {
  load({Retention{2}, 1}, {1, 2, 3}, {2});
  EXPECT_THAT(kept(), ElementsAre(1, 2, 3));
  ask(query::SetQuota{{"run", {}, 3 * sample_record().totals.stored_bytes}});
  Report writer = writer_of(1, 4);
  writer.writing->options.history = History::trust;
  report(0, writer);
  settle();
  EXPECT_EQ(verdicts.at(1).ending.message, "");
}

/// The run has gone back from step 100 to 60.
class AfterAFork : public KeepEvery {
 protected:
  void load(const Rule& rule, const std::set<VersionId>& unfit = {}) {
    KeepEvery::load(rule, {50, 60, 80, 90, 100, 70, 80}, unfit, Fork{6, 2});
    settle();
  }

  PruneReport planned(const Retention& rule) { return ask(query::PlanPrune{"run", rule}).prune; }
};

TEST_F(AfterAFork, AbandonedVersionsKeepNoSaveOutOfAQuota) {
  load({Retention{3}, 1, {}, true, true});
  ASSERT_THAT(kept(), ElementsAre(2, 5, 6, 7));
  ask(query::SetQuota{{"run", {}, 4 * sample_record().totals.stored_bytes}});
  Report writer = writer_of(1, 8);
  writer.writing->options.history = History::trust;
  report(0, writer);
  settle();
  EXPECT_FALSE(verdicts.at(1).final());
}

TEST_F(AfterAFork, APruneCountsOnlyTheLine) {
  load({});
  EXPECT_THAT(planned({3}).pruned, ElementsAre(1, 3, 4, 5));
  EXPECT_THAT(planned({1, 20}).pruned, ElementsAre(1, 3, 4, 6));
}

TEST_F(AfterAFork, APruneSparesTheRestartPointAndTheNewestFit) {
  load({}, {6, 7});
  EXPECT_THAT(planned({0, 1000}).pruned, ElementsAre(1, 3, 4, 6));
}

TEST_F(AfterAFork, APruneSparesWhereAnOpenVersionGoesBackToThroughAnAbortedOne) {
  load({});
  Ledger ledger(catalog);
  for (const auto& [id, parent, state] : {std::tuple(8, 1, State::aborted), {9, 8, State::open}}) {
    Record record{.txn = make_txn(1, id << 16), .run = "run", .job = "job", .state = state};
    record.version = id;
    record.parent = parent;
    if (state == State::aborted) record.fork = Fork{record.version, record.parent};
    ledger.save(record);
  }
  EXPECT_THAT(plan_prune(ledger, {"run", Retention{3}}, 0ms).prune.pruned, ElementsAre(3, 4, 5));
}

TEST_F(AfterAFork, ARuleLeavesAnAbandonedVersionUntilEnoughHaveFollowed) {
  load({Retention{3}, 1, {}, true, true});
  EXPECT_THAT(kept(), ElementsAre(2, 5, 6, 7));
}

TEST_F(AfterAFork, ARuleOfAnEarlierReleaseKeepsBothReadingsUntilItIsSetAgain) {
  constexpr Retention rule{3, 20};
  load({rule, 1, {}, true});
  EXPECT_THAT(kept(), ElementsAre(2, 3, 5, 6, 7));
  EXPECT_TRUE(ask(query::SetRule{"run", {rule, 2}}).rule.follows_line);
  EXPECT_THAT(kept(), ElementsAre(2, 5, 6, 7));
}

}  // namespace
}  // namespace cairn::commit
