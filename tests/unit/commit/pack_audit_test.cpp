#include <gmock/gmock.h>

#include <random>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using Scope = CheckTask::Scope;
using testing::ElementsAre;
using testing::IsEmpty;

class LostPacks : public testing::Test {
 protected:
  LostPacks() {
    rig.log = [](const Task&) { return TaskResult{}; };
    rig.watch = [this](NodeId node, const Relay::Effects& effects) {
      if (effects.kept) kept[node] = *effects.kept;
      for (const auto& [id, task] : effects.started) {
        const auto* check = std::get_if<CheckTask>(&task);
        if (check != nullptr) rig.relays[node].finished(id, look(*check));
      }
    };
  }

  /// Versions from 1 on, each with the last as its base.
  void serve(VersionId versions, std::uint64_t bytes = MiB) {
    Ledger ledger({});
    for (VersionId version = 1; version <= versions; ++version) {
      Record record{txn_of(version), "run", version, "job", 0, 1, State::persisted, version};
      record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
      record.totals.bytes = bytes;
      record.revision = record.published = 1;
      if (version > 1) record.base = {version - 1, txn_of(version - 1)};
      ledger.save(record);
    }
    rig.store(ledger.take_changes());
    rig.fail_over();
  }

  Record record_of(VersionId version) { return rig.ask(query::ByTxn{txn_of(version)}).records.at(0); }

  Rig rig;
  std::function<TaskResult(const CheckTask&)> look;
  std::map<NodeId, std::vector<TxnId>> kept;
};

TEST_F(LostPacks, SamplesOfTheLabsVersionsCostTheArchiveAHundredRequestsASecond) {
  constexpr std::uint64_t packs = 1'200'000;
  std::uint64_t requests = 0;
  look = [&](const CheckTask& task) {
    EXPECT_EQ(task.scope, Scope::sample);
    requests += packs / task.portion.parts;
    return TaskResult{.packs = {.requests = packs / task.portion.parts}};
  };
  serve(100, packs * 32 * MiB);
  rig.pass(1s);
  const std::uint64_t first_round = requests;
  EXPECT_LT(first_round, 20'000);
  rig.pass(600s);
  EXPECT_GT(requests, 2 * first_round);
  EXPECT_LE(requests, 600 * 100 + first_round);
}

TEST_F(LostPacks, ANewCoordinatorKeepsWhatTheLastOneKept) {
  Status mend = failure(Errc::unavailable, "the archive is full");
  bool lacking = true;
  look = [&](const CheckTask& task) {
    if (task.mends) return TaskResult{mend};
    const bool borrows = lacking && task.portion.root.segment.id.pack.txn != txn_of(1);
    return borrows ? TaskResult{.packs = {{{txn_of(2)}}}} : TaskResult{};
  };
  serve(3);
  rig.pass(2s);
  EXPECT_THAT(kept[3], ElementsAre(txn_of(2)));

  lacking = false;
  kept.clear();
  rig.fail_over();
  rig.pass(15s);
  EXPECT_THAT(kept[3], ElementsAre(txn_of(2)));
  EXPECT_EQ(describe(record_of(3)).state, State::committed);
  EXPECT_EQ(rig.ask(query::Health{}).health.restart_points_lost, 1);

  mend = {};
  rig.pass(2s);
  EXPECT_THAT(kept[3], IsEmpty());
  EXPECT_TRUE(record_of(3).archived());
}

TEST_F(LostPacks, ALargeRestartPointThatANewDiskExposesIsReadAndNotOnlyListed) {
  int reads = 0;
  look = [&](const CheckTask& task) { return reads += task.reads_exposed ? 1 : 0, TaskResult{}; };
  rig.facts[1].emptied = 1s;
  serve(1, 1000 * GiB);
  rig.pass(2s);
  EXPECT_GT(reads, 0);
}

class FailedReads : public LostPacks, public testing::WithParamInterface<int> {};

// The model is the set of versions whose pack gives errors. Only an upload ends that.
TEST_P(FailedReads, NoBadPackThatWasReportedIsClearedAndAllEndWell) {
  constexpr VersionId versions = 6;
  std::mt19937 random(GetParam());
  std::set<TxnId> bad;
  std::set<TxnId> ever_bad;
  bool outage = false;
  bool takes_uploads = true;
  look = [&](const CheckTask& task) {
    const TxnId txn = task.portion.root.segment.id.pack.txn;
    TaskResult failed{failure(Errc::unavailable, "no answer")};
    if (outage) return failed;
    EXPECT_TRUE(!task.mends || ever_bad.contains(txn)) << "an outage has led to an upload";
    if (!bad.contains(txn) || !(task.reads || task.suspects.contains({txn}))) return TaskResult{};
    if (task.scope == Scope::reread) return TaskResult{.packs = {{{txn}}, true}};
    if (task.mends && takes_uploads) bad.erase(txn);
    return failed;
  };
  const auto is_cleared = [&](VersionId version) {
    return rig.ask(query::MayEvict{{txn_of(version)}}).cleared[txn_of(version)] > 0ms;
  };
  serve(versions);
  for (int step = 0; step < 200; ++step) {
    const TxnId txn = txn_of(1 + random() % versions);
    const auto draw = random() % 16;
    if (draw == 0) outage = !outage;
    if (draw == 1) takes_uploads = !takes_uploads;
    if (draw == 2) rig.fail_over(), rig.settle();
    if (draw == 3 && !bad.contains(txn) && !Ledger(rig.catalog).at(txn).loss)
      bad.insert(txn), ever_bad.insert(txn);
    if (draw == 3 || draw == 4)
      ASSERT_TRUE(rig.ask(query::FailedRead{{{{txn}}, 100, Rig::everywhere}}).status.ok());
    rig.pass(Millis(random() % 500));
    for (VersionId version = 1; version <= versions; ++version)
      ASSERT_FALSE(is_cleared(version) && bad.contains(txn_of(version))) << "step " << step;
  }
  outage = false;
  takes_uploads = true;
  rig.pass(60s);
  EXPECT_THAT(bad, IsEmpty());
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, IsEmpty());
  for (VersionId version = 1; version <= versions; ++version) {
    for (int asks = 0; asks < 20 && !is_cleared(version); ++asks) rig.pass(100ms);
    EXPECT_TRUE(is_cleared(version) && record_of(version).archived());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailedReads, testing::Range(0, 20));

TEST_F(LostPacks, APrunedBasesHeirIsLookedAtHoweverFarOnItIs) {
  std::set<TxnId> looked_at;
  look = [&](const CheckTask& task) {
    if (task.is_look()) looked_at.insert(task.portion.root.segment.id.pack.txn);
    return TaskResult{};
  };
  serve(1000);
  Ledger ledger(rig.catalog);
  for (VersionId version = 1; version <= 1000; ++version) {
    Record record = ledger.at(txn_of(version));
    if (version != 2 && version < 999) record.state = State::pruned;
    if (version == 2 || version == 1000) record.base.reset();
    if (version == 3) record.base = {1, txn_of(1)};
    ledger.save(record);
  }
  rig.store(ledger.take_changes());
  rig.fail_over();
  rig.pass(1s);
  for (int asks = 0; asks < 2; ++asks) {  // The second goes by what the first has found.
    looked_at.clear();
    EXPECT_THAT(rig.ask(query::MayEvict{{txn_of(1)}}).cleared, IsEmpty());
    rig.pass(3s);
    EXPECT_THAT(looked_at, ElementsAre(txn_of(999)));
  }
}

TEST_F(LostPacks, WhatIsLeftOfABaseIsKeptForAnHeirThatHasNotDrained) {
  bool purged = false;
  look = [&](const CheckTask& task) {
    if (task.scope == Scope::borrowed) return TaskResult{failure(Errc::unavailable, "not yet")};
    return purged ? TaskResult{.packs = {.lacking = {{txn_of(1)}}, .unreadable = true}} : TaskResult{};
  };
  serve(1);
  rig.pass(1s);
  Report heir = writer_of(1, 2);
  heir.writing->options.base = 1;
  heir.writing->options.allow_empty = true;
  rig.report(0, heir);
  rig.settle();
  purged = true;
  rig.ask(query::CheckArchived{txn_of(1), 7});
  rig.pass(1500ms);
  ASSERT_EQ(describe(record_of(1)).state, State::lost);
  EXPECT_THAT(kept[3], IsEmpty());
  rig.report(0, finished(heir));
  rig.settle();
  ASSERT_EQ(rig.verdicts[1].state, State::committed) << rig.verdicts[1].ending.message;
  EXPECT_THAT(kept[3], ElementsAre(txn_of(1)));
}

TEST_F(LostPacks, ARuleReadsOnlyWhatLosesItsLastSpare) {
  std::vector<std::set<TxnId>> unread;
  look = [&](const CheckTask& task) {
    if (task.reads_evicted) unread.push_back(task.unread);
    return TaskResult{};
  };
  serve(4);
  Ledger ledger(rig.catalog);
  for (VersionId version = 2; version <= 4; ++version) {
    Record record = ledger.at(txn_of(version));
    record.borrowed = {{1, 100}, {version - 1, 100}};
    ledger.save(record);
  }
  ledger.save("run", Rule{Retention{2}, 1});
  rig.store(ledger.take_changes());
  rig.fail_over();
  rig.pass(2s);
  EXPECT_EQ(record_of(2).state, State::pruned);
  ASSERT_FALSE(unread.empty());
  EXPECT_THAT(unread, testing::Each(ElementsAre(txn_of(1))));
}

TEST_F(LostPacks, ALossWidensWhenMoreVanishes) {
  std::vector<format::PackId> lacking{{txn_of(1)}};
  look = [&](const CheckTask& task) {
    if (task.portion.root.segment.id.pack.txn != txn_of(3)) return TaskResult{};
    return TaskResult{.packs = {lacking}};
  };
  serve(3);
  rig.pass(2s);
  EXPECT_THAT(kept[3], ElementsAre(txn_of(1)));
  lacking.push_back({txn_of(3)});
  for (int asks = 0; asks < 5; ++asks) {
    const auto cleared = rig.ask(query::MayEvict{{txn_of(3)}}).cleared;
    EXPECT_TRUE(cleared.empty() || cleared.at(txn_of(3)) == 0ms);
    rig.pass(100ms);
  }
  EXPECT_THAT(kept[3], testing::Contains(txn_of(3)));
}

TEST_F(LostPacks, APrunedBasesHeirIsLookedAtBeyondAVersionWithNoBase) {
  std::set<TxnId> looked_at;
  look = [&](const CheckTask& task) {
    if (task.is_look()) looked_at.insert(task.portion.root.segment.id.pack.txn);
    return TaskResult{};
  };
  serve(6);
  Ledger ledger(rig.catalog);
  for (VersionId version = 1; version <= 6; ++version) {
    Record record = ledger.at(txn_of(version));
    if (version <= 2) record.state = State::pruned;
    if (version == 3 || version == 6) record.base.reset();
    if (version == 4) record.base = {2, txn_of(2)};
    if (version == 5) record.base = {1, txn_of(1)};
    ledger.save(record);
  }
  rig.store(ledger.take_changes());
  rig.fail_over();
  rig.pass(1s);
  EXPECT_THAT(rig.ask(query::MayEvict{{txn_of(1)}}).cleared, IsEmpty());
  rig.settle();
  EXPECT_THAT(looked_at, ElementsAre(txn_of(4), txn_of(5)));
}

TEST_F(LostPacks, APrunedBasesHeirIsLookedAtBehindOneThatLacksItsIndex) {
  bool purged = false;
  look = [&](const CheckTask& task) {
    if (task.mends) return TaskResult{failure(Errc::unavailable, "not yet")};
    if (!purged || !task.is_look()) return TaskResult{};
    const TxnId txn = task.portion.root.segment.id.pack.txn;
    if (txn == txn_of(2)) return TaskResult{.packs = {.lacking = {{txn}}, .unreadable = true}};
    return TaskResult{.packs = {.lacking = {{txn_of(1)}}}};
  };
  serve(4);
  Ledger ledger(rig.catalog);
  Record first = ledger.at(txn_of(1));
  first.state = State::pruned;
  ledger.save(first);
  Record last = ledger.at(txn_of(4));
  last.base.reset();
  ledger.save(last);
  rig.store(ledger.take_changes());
  rig.fail_over();
  rig.pass(1s);
  purged = true;
  for (int asks = 0; asks < 10 && std::ranges::count(kept[3], txn_of(1)) == 0; ++asks) {
    const auto cleared = rig.ask(query::MayEvict{{txn_of(1)}}).cleared;
    EXPECT_TRUE(cleared.empty() || cleared.at(txn_of(1)) == 0ms);
    rig.pass(100ms);
  }
  EXPECT_THAT(kept[3], testing::Contains(txn_of(1)));
}

TEST_F(LostPacks, WhatABaseWithNoIndexMayBorrowIsKeptForAnHeirThatHasNotDrained) {
  bool purged = false;
  look = [&](const CheckTask& task) {
    if (task.scope == Scope::borrowed) return TaskResult{failure(Errc::unavailable, "not yet")};
    const bool gone = purged && task.portion.root.segment.id.pack.txn == txn_of(2);
    return gone ? TaskResult{.packs = {.lacking = {{txn_of(2)}}, .unreadable = true}} : TaskResult{};
  };
  serve(2);
  rig.pass(1s);
  Report heir = writer_of(1, 3);
  heir.writing->options.base = 2;
  heir.writing->options.allow_empty = true;
  rig.report(0, heir);
  rig.settle();
  purged = true;
  rig.ask(query::CheckArchived{txn_of(2), 7});
  rig.pass(1500ms);
  ASSERT_EQ(describe(record_of(2)).state, State::lost);
  EXPECT_THAT(kept[3], IsEmpty());
  rig.report(0, finished(heir));
  rig.settle();
  ASSERT_EQ(rig.verdicts[1].state, State::committed) << rig.verdicts[1].ending.message;
  EXPECT_THAT(kept[3], ElementsAre(txn_of(1), txn_of(2)));
}

TEST_F(LostPacks, AClientIsAnsweredOnlyByACheckThatBeganAfterItAsked) {
  int whole = 0;
  look = [&](const CheckTask& task) { return whole += task.scope == Scope::whole ? 1 : 0, TaskResult{}; };
  serve(1);
  rig.pass(1s);
  for (const int calls : {1, 2}) {
    EXPECT_FALSE(rig.ask(query::CheckArchived{txn_of(1), 7}).checked);
    rig.settle();
    EXPECT_TRUE(rig.ask(query::CheckArchived{txn_of(1), 7}).checked.value().ok());
    EXPECT_EQ(whole, calls);
  }
}

TEST_F(LostPacks, AVersionThatIsDeniedIsNamedAndStopsNoOthersSample) {
  std::set<TxnId> sampled;
  bool denies = true;
  look = [&](const CheckTask& task) {
    const TxnId txn = *sampled.insert(task.portion.root.segment.id.pack.txn).first;
    return denies && txn == txn_of(14) ? TaskResult{failure(Errc::refused, "denied")} : TaskResult{};
  };
  serve(14);
  rig.pass(2s);
  EXPECT_EQ(sampled.size(), 14);
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, ElementsAre(testing::HasSubstr("version 14")));
  denies = false;
  rig.pass(11s);
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, IsEmpty());
}

TEST_F(LostPacks, AnOutcomeThatNobodyFetchedSoonIsDropped) {
  look = [](const CheckTask&) { return TaskResult{}; };
  serve(1);
  rig.pass(1s);
  for (const Millis pause : {8s, 1s}) {
    EXPECT_FALSE(rig.ask(query::CheckArchived{txn_of(1), 7}).checked);
    rig.pass(pause);
  }
  EXPECT_TRUE(rig.ask(query::CheckArchived{txn_of(1), 7}).checked);
}

TEST_F(LostPacks, ARestartPointThatNoNodeCanSeeIsAFaultOfTheArchive) {
  int failures = 1;
  look = [&](const CheckTask&) {
    return failures-- > 0 ? TaskResult{failure(Errc::unavailable, "503")} : TaskResult{};
  };
  rig.sweep = [](const SweepTask&) { return TaskResult{}; };
  serve(1);
  for (int turn = 0; turn < 20; ++turn, rig.pass(100ms))
    ASSERT_FALSE(rig.ask(query::Health{}).health.archive_fails);
  failures = 1000;
  rig.pass(12s);
  EXPECT_TRUE(rig.ask(query::Health{}).health.archive_fails);
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, ElementsAre(testing::HasSubstr("503")));
  failures = 0;
  rig.pass(3s);
  EXPECT_FALSE(rig.ask(query::Health{}).health.archive_fails);
}

TEST_F(LostPacks, MendsThatKeepFailingTakeTurnsAndHoldUpNoOther) {
  constexpr VersionId sound = 100;
  int mends = 0;
  bool purged = false;
  look = [&](const CheckTask& task) {
    const TxnId txn = task.portion.root.segment.id.pack.txn;
    if (txn == txn_of(sound) && (task.mends || !purged)) return purged = false, TaskResult{};
    if (task.mends) return ++mends, TaskResult{failure(Errc::unavailable, "a node is down")};
    return TaskResult{.packs = {{{txn}}}};
  };
  serve(200);
  rig.pass(30s);
  ASSERT_EQ(kept[0].size(), 199);
  purged = true;
  rig.ask(query::CheckArchived{txn_of(sound), 1});
  mends = 0;
  rig.pass(2s);
  EXPECT_FALSE(purged);
  EXPECT_TRUE(record_of(sound).archived());
  EXPECT_THAT(mends, testing::AllOf(testing::Gt(0), testing::Lt(500)));
}

/// The archive answers, but for the versions that are `failing`.
class FailingPacks : public LostPacks {
 protected:
  FailingPacks() {
    rig.sweep = [](const SweepTask&) { return TaskResult{}; };
    look = [this](const CheckTask& task) {
      const TxnId txn = task.portion.root.segment.id.pack.txn;
      if (txn == purged) return TaskResult{.packs = {{{txn}}, false, true}};
      return failing.contains(txn) ? TaskResult{failure(Errc::unavailable, "500")} : TaskResult{};
    };
  }

  std::vector<VersionId> listed() {
    std::vector<VersionId> ids;
    for (const Record& record : rig.ask(query::Versions{"run"}).records) ids.push_back(record.version);
    return ids;
  }
  void take_older_log() {
    Ledger ledger(rig.catalog);
    ClusterRecord cluster = ledger.cluster();
    cluster.log_lacks_records = true;
    ledger.save(cluster);
    rig.store(ledger.take_changes());
    rig.fail_over();
  }
  Health health() { return rig.ask(query::Health{}).health; }

  std::set<TxnId> failing{txn_of(5)};
  TxnId purged = TxnId::none;
};

TEST_F(FailingPacks, AKeptOneHoldsBackOnlyTheVersionThatItWouldReplace) {
  serve(7);
  rig.pass(1s);
  rig.ask(query::SetRule{"run", {Retention{3}, 1}});
  rig.pass(20s);
  EXPECT_THAT(listed(), ElementsAre(4, 5, 6, 7));
  EXPECT_TRUE(health().archive_fails);
  EXPECT_THAT(health().problems, testing::Contains(testing::ContainsRegex("version 5 .*500")));
  failing.clear();
  rig.pass(10s);
  EXPECT_THAT(listed(), ElementsAre(5, 6, 7));
  EXPECT_FALSE(health().archive_fails);
}

TEST_F(FailingPacks, TheVersionThatStaysInItsPlaceIsLookedForToo) {
  serve(7);
  rig.pass(1s);
  purged = txn_of(4);
  rig.ask(query::SetRule{"run", {Retention{3}, 1}});
  rig.pass(8s);
  EXPECT_THAT(listed(), testing::AllOf(testing::Contains(3), testing::Not(testing::Contains(2))));
}

TEST_F(FailingPacks, ARuleLooksForEveryVersionThatItCounts) {
  failing.clear();
  serve(101);
  rig.pass(1s);
  purged = txn_of(90);
  rig.ask(query::SetRule{"run", {Retention{99}, 1}});
  rig.pass(8s);
  EXPECT_EQ(listed().front(), 2);
}

TEST_F(FailingPacks, AClientHearsOfTheFailureWhileARuleWaits) {
  serve(7);
  rig.pass(1s);
  rig.ask(query::SetRule{"run", {Retention{3}, 1}});
  rig.pass(20s);
  rig.ask(query::CheckArchived{txn_of(5), 1});
  rig.pass(1s);
  EXPECT_EQ(rig.ask(query::CheckArchived{txn_of(5), 1}).checked.value_or(Status{}).message, "500");
}

TEST_F(FailingPacks, OneKeepsNoOlderLogFromBeingMended) {
  serve(7);
  take_older_log();
  rig.pass(60s);
  EXPECT_FALSE(health().log.gap);
}

TEST_F(FailingPacks, AnOutageDoes) {
  rig.sweep = [](const SweepTask&) { return TaskResult{failure(Errc::unavailable, "503")}; };
  serve(7);
  take_older_log();
  rig.pass(120s);
  EXPECT_TRUE(health().log.gap);
}

}  // namespace
}  // namespace cairn::commit
