#include <gmock/gmock.h>

#include "commit/core/look_portions.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class Clearances : public testing::Test {
 protected:
  struct Look {
    NodeId node = 0;
    TaskId id = 0;
    CheckTask task;
  };

  explicit Clearances(std::uint32_t ranks = 1) {
    rig.log = [this](const Task&) { return log_answers ? std::optional(TaskResult{}) : std::nullopt; };
    rig.watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        const auto* check = std::get_if<CheckTask>(&task);
        if (check != nullptr && check->reads) reads.push_back(check->only_of), readers.emplace_back(node, id);
        if (check != nullptr && (check->glances || check->reads)) {
          if (const auto& result = check->reads ? read : glanced) rig.relays[node].finished(id, *result);
          continue;
        }
        if (check != nullptr && check->is_look())
          parts[check->portion.part] = looks[check->portion.root.segment.id.pack.txn] = {node, id, *check};
      }
    };
    Ledger ledger({});
    for (VersionId version = 1; version <= 3; ++version) {
      Record record{txn_of(version), "old", version, "old job", 0, ranks, State::persisted, version};
      record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
      record.totals.bytes = 5 * GiB * ranks;
      record.revision = record.published = 1;
      ledger.save(record);
    }
    rig.store(ledger.take_changes());
    rig.fail_over();
    rig.pass(1s);
  }

  void make_run_active() {
    Ledger ledger(rig.catalog);
    Record record = ledger.at(txn_of(3));
    record.totals.footprint = MiB;
    record.times.decided = 1s;
    ledger.save(record);
    rig.store(ledger.take_changes());
    rig.fail_over();
    rig.pass(1s);
  }

  /// A put waits for that version's eviction for at most that long.
  bool clears(VersionId version, Millis within = 0ms) {
    const TxnId txn = txn_of(version);
    rig.facts[1].evicting.waits = true;
    rig.pass(100ms);
    for (;; within -= 100ms) {
      const auto cleared = rig.ask(query::MayEvict{{txn}}).cleared;
      if (cleared.contains(txn) || within <= 0ms) return cleared.contains(txn) && cleared.at(txn) > 0ms;
      rig.pass(100ms);
    }
  }

  bool is_last(VersionId version) { return !rig.ask(query::MayEvict{{txn_of(version)}}).stuck.empty(); }

  void end_look(VersionId version, TaskResult result = {}) {
    const Look& look = looks.at(txn_of(version));
    rig.relays[look.node].finished(look.id, std::move(result));
    rig.settle();
  }

  void end_reads() {
    for (const auto& [node, id] : std::exchange(readers, {})) rig.relays[node].finished(id, {});
    rig.settle();
  }

  /// Returns the party's verdict after nodes have held its shards for that long.
  Verdict wait_for_room(const WriteOptions& options, Millis time, VersionId victim = 1) {
    Report queued = writer_of(1, 1);
    queued.writing->queued = true;
    queued.writing->options = options;
    for (; time > 0ms; time -= 500ms) {
      rig.report(0, queued);
      EXPECT_FALSE(clears(victim, 400ms));
    }
    return rig.verdicts.at(1);
  }

  Rig rig;
  bool log_answers = true;
  std::optional<TaskResult> glanced = TaskResult{};
  std::optional<TaskResult> read = TaskResult{};
  std::vector<TxnId> reads;
  std::vector<std::pair<NodeId, TaskId>> readers;
  std::map<TxnId, Look> looks;  ///< The latest for each.
  std::map<std::uint32_t, Look> parts;
};

class LargeClearances : public Clearances {
 protected:
  LargeClearances() : Clearances(8000) {}

  void end_part(std::uint32_t part, TaskResult result = {}) {
    rig.relays[parts.at(part).node].finished(parts.at(part).id, std::move(result));
    rig.settle();
  }
};

TEST_F(LargeClearances, ALookIsSharedByTheNodesAndClearsOnlyWhenEachPartIsSeen) {
  EXPECT_FALSE(clears(1, 200ms));
  std::set<NodeId> nodes;
  for (const auto& [part, look] : parts) {
    nodes.insert(look.node);
    EXPECT_EQ(look.task.portion.parts, parts.size());
  }
  ASSERT_EQ(nodes.size(), Rig::nodes);
  for (const std::uint32_t part : {0, 1, 2}) end_part(part);
  const NodeId refusing = parts.at(3).node;
  end_part(3, {failure(Errc::not_found, "another archive")});
  EXPECT_FALSE(clears(1, 1s));
  EXPECT_NE(parts.at(3).node, refusing);
  end_part(3);
  EXPECT_TRUE(clears(1));
}

TEST_F(LargeClearances, PartsThatWereSeenBeforeAnOutageAreLookedForAgain) {
  EXPECT_FALSE(clears(1, 200ms));
  for (const std::uint32_t part : {0, 1, 2}) end_part(part);
  EXPECT_FALSE(clears(1, 60s));
  end_part(3);
  for (const std::uint32_t part : {3, 2, 1, 0}) {
    EXPECT_FALSE(clears(1));
    end_part(part);
  }
  EXPECT_TRUE(clears(1));
}

TEST_F(LargeClearances, APartThatIsAlwaysSlowDoesNotKeepTheOthersStale) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(clears(1, 200ms));
    for (const std::uint32_t part : {0, 1, 2}) end_part(part);
    EXPECT_FALSE(clears(1, 7s));
    end_part(3);
  }
  EXPECT_TRUE(clears(1));
}

TEST_F(LargeClearances, ASecondOutageHasThePartsRepeatedToo) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(clears(1, 200ms));
    for (const std::uint32_t part : {0, 1, 2}) end_part(part);
    EXPECT_FALSE(clears(1, 60s));
    end_part(3);
  }
  EXPECT_FALSE(clears(1));
}

TEST_F(LargeClearances, ThePartsCoverEveryPackOfEveryStretch) {
  EXPECT_FALSE(clears(1, 200ms));
  std::size_t covered = 0;
  std::set<std::uint32_t> stretches;
  for (const auto& [part, look] : parts) {
    for (const Portion& step : steps_of_look(look.task.portion)) {
      stretches.insert(step.stretch.number);
      for (std::uint32_t rank = 0; rank < 8000; ++rank) covered += step.covers({txn_of(1), rank}) ? 1 : 0;
    }
  }
  EXPECT_EQ(stretches.size(), parts.at(0).task.portion.stretch.count);
  EXPECT_EQ(covered, 8000 * stretches.size());
}

TEST_F(LargeClearances, ALossInAnyPartIsRecorded) {
  EXPECT_FALSE(clears(1, 200ms));
  end_part(1, {.packs = {{{txn_of(1)}}}});
  for (const std::uint32_t part : {0, 2, 3}) end_part(part);
  EXPECT_FALSE(clears(1));
  EXPECT_TRUE(rig.ask(query::ByTxn{txn_of(1)}).records.at(0).loss);
}

TEST(LookPortions, CoverEachPackOfEachStretchOnce) {
  for (const std::uint32_t parts : {1, 3, 16}) {
    for (const std::uint64_t segments : {10, 40'000, 5'400'000}) {
      const Record record{.totals = {.segments = segments}};
      std::map<std::pair<std::uint32_t, std::uint32_t>, int> seen;
      for (std::uint32_t part = 0; part < parts; ++part) {
        for (const Portion& step : steps_of_look(look_portion(record, part, parts))) {
          for (std::uint32_t rank = 0; rank < 50; ++rank)
            seen[{step.stretch.number, rank}] += step.covers({txn_of(1), rank}) ? 1 : 0;
        }
      }
      EXPECT_EQ(seen.size(), 50 * stretches_in(record));
      EXPECT_THAT(seen, testing::Each(testing::Pair(testing::_, 1)));
    }
  }
}

TEST_F(Clearances, ALookKeepsItsPlaceWhileTheArchiveAnswersIt) {
  rig.facts[0].evicting.answered = {txn_of(1)};
  EXPECT_FALSE(clears(1, 60s));
  EXPECT_FALSE(is_last(1));
  rig.facts[0].evicting.answered.clear();
  EXPECT_FALSE(clears(1, 6s));
  EXPECT_TRUE(is_last(1));
}

TEST_F(Clearances, NoOutageIsLongEnoughToClearAVersion) {
  EXPECT_FALSE(clears(1, 600s));
  EXPECT_THAT(rig.ask(query::Health{}).health.problems,
              testing::Contains(testing::HasSubstr("for version 1 of run \"old\": it does not answer")));
  end_look(1);
  EXPECT_TRUE(clears(1));
  EXPECT_FALSE(is_last(1));
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, testing::IsEmpty());
}

TEST_F(Clearances, ALookClearsOnlyItsOwnVersionAndNotForEver) {
  EXPECT_FALSE(clears(1, 6s));
  EXPECT_FALSE(clears(2, 200ms));
  end_look(2);
  EXPECT_TRUE(clears(2));
  EXPECT_FALSE(clears(1, 60s));
  EXPECT_FALSE(clears(2, 60s));
}

TEST_F(Clearances, ASlowLookHoldsOnlyWhileNodesGoOnAsking) {
  EXPECT_FALSE(clears(1, 3s));
  end_look(1);
  for (int turn = 0; turn < 100; ++turn) ASSERT_TRUE(clears(1, 100ms));
  rig.pass(1500ms);
  EXPECT_FALSE(clears(1, 1s));
  end_look(1);
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, ASlowLookClearsNothingOnceAGlanceIsSilentOrMissesAPack) {
  for (const VersionId version : {1, 2}) {
    glanced = TaskResult{};
    EXPECT_FALSE(clears(version, 3s));
    end_look(version);
    for (int turn = 0; turn < 20; ++turn) ASSERT_TRUE(clears(version, 100ms));
    glanced = version == 1 ? std::nullopt : std::optional(TaskResult{.packs = {{{txn_of(2)}}}});
    for (int turn = 0; turn < 10; ++turn) clears(version);
    EXPECT_FALSE(clears(version, 10s));
  }
}

TEST_F(Clearances, OnlyARestartPointThatAPutWaitsForIsReadBack) {
  rig.ask(query::MayEvict{.txns = {txn_of(1)}, .soon = {txn_of(2), txn_of(3)}});
  rig.settle();
  for (const VersionId version : {1, 2, 3}) end_look(version);
  EXPECT_THAT(rig.ask(query::MayEvict{.txns = {txn_of(1)}, .soon = {txn_of(2), txn_of(3)}}).cleared,
              testing::ElementsAre(testing::Key(txn_of(1)), testing::Key(txn_of(2))));
  EXPECT_THAT(reads, testing::IsEmpty());
  read = TaskResult{.packs = {.lacking = {{txn_of(3)}}, .corrupt = true}};
  EXPECT_FALSE(clears(3, 500ms));
  EXPECT_THAT(reads, testing::Contains(txn_of(3)));
  EXPECT_TRUE(rig.ask(query::ByTxn{txn_of(3)}).records.at(0).loss.value().corrupt);
}

TEST_F(Clearances, AReadBackGoesOnAfterItsWriterHasGivenUp) {
  read.reset();
  EXPECT_FALSE(clears(3, 1s));
  const std::size_t begun = reads.size();
  rig.pass(30s);
  EXPECT_FALSE(clears(3, 1s));
  EXPECT_EQ(reads.size(), begun);
}

TEST_F(Clearances, AReadBackGrowsOldHoweverOftenItIsAskedFor) {
  const auto passes = [this] {
    rig.pass(500ms);
    const bool cleared = clears(3);
    rig.settle();
    end_look(3);
    return cleared || clears(3);
  };
  ASSERT_TRUE(passes());
  read = TaskResult{.packs = {.lacking = {{txn_of(3)}}, .corrupt = true}};
  for (int turn = 0; turn < 12; ++turn) passes();
  EXPECT_FALSE(passes());
  EXPECT_TRUE(rig.ask(query::ByTxn{txn_of(3)}).records.at(0).loss);
}

TEST_F(Clearances, ALongReadBackCountsOnlyForAsLongAsItTook) {
  read.reset();
  EXPECT_FALSE(clears(3, 10s));
  end_reads();
  EXPECT_THAT(rig.ask(query::MayEvict{}).owed, testing::IsEmpty());
  const std::size_t begun = reads.size();
  for (const bool counts : {true, false}) {
    rig.pass(8s);
    clears(3, 200ms);
    EXPECT_EQ(reads.size() == begun, counts);
  }
}

TEST_F(Clearances, WhatIsReadBackTooLateForAWriterGoesAtOnce) {
  read.reset();
  ASSERT_EQ(wait_for_room({.when_full = WhenFull::refuse}, 9s, 3).ending.code, Errc::buffer_full);
  rig.pass(20s);
  EXPECT_THAT(rig.ask(query::MayEvict{}).owed, testing::IsEmpty());
  end_reads();
  EXPECT_THAT(rig.ask(query::MayEvict{}).owed, testing::ElementsAre(txn_of(3)));
}

TEST_F(Clearances, SoDoThoseThatWereNextInLine) {
  Ledger ledger(rig.catalog);
  Record other = ledger.at(txn_of(3));
  other.txn = txn_of(4);
  other.run = "other";
  other.order = 4;
  ledger.save(other);
  rig.store(ledger.take_changes());
  rig.fail_over();
  rig.pass(1s);
  read.reset();
  wait_for_room({.when_full = WhenFull::refuse}, 6s, 3);
  rig.ask(query::MayEvict{.txns = {txn_of(3)}, .soon = {other.txn}});
  ASSERT_EQ(wait_for_room({.when_full = WhenFull::refuse}, 3s, 3).ending.code, Errc::buffer_full);
  end_reads();
  EXPECT_THAT(rig.ask(query::MayEvict{}).owed, testing::ElementsAre(txn_of(3), other.txn));
}

TEST_F(Clearances, AnOrderThatAwaitsAReadHearsThatTheArchiveHangs) {
  read.reset();
  std::optional<Status> checked;
  for (int turn = 0; turn < 50 && !checked; ++turn, rig.pass(200ms))
    checked = rig.ask(query::CheckArchived{.txn = txn_of(3), .evicts = true}).checked;
  EXPECT_EQ(checked.value().code, Errc::unavailable);
}

TEST_F(Clearances, ALookAwaitsTheNextQuestionOnlyOfANodeThatWaits) {
  for (const bool waits : {false, true}) {
    EXPECT_FALSE(clears(1, 1s));
    end_look(1);
    rig.facts[1].evicting.waits = waits;
    rig.pass(2s);
    EXPECT_EQ(clears(1), waits);
  }
}

TEST_F(Clearances, ALookThatIsSilentOnTwoNodesIsAwaitedOnAThird) {
  std::set<NodeId> nodes;
  for (Millis waited = 0ms; waited < 4s; waited += 100ms) {
    ASSERT_FALSE(clears(1));
    if (looks.contains(txn_of(1))) nodes.insert(looks.at(txn_of(1)).node);
  }
  EXPECT_EQ(nodes.size(), 3);
  end_look(1);
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, ALookThatKeepsFailingClearsNothingAndLosesItsPlace) {
  rig.facts[0].evicting.answered = {txn_of(1)};
  for (const Errc code : {Errc::refused, Errc::not_found, Errc::unavailable}) {
    for (int tries = 0; tries < 20; ++tries) {
      ASSERT_FALSE(clears(1, 1s));
      end_look(1, {failure(code, "no")});
    }
    EXPECT_TRUE(is_last(1));
  }
  EXPECT_FALSE(clears(1, 1s));
  end_look(1);
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, AWriterThatWillNotWaitIsRefused) {
  EXPECT_EQ(wait_for_room({.when_full = WhenFull::refuse}, 7s).state, State::open);
  EXPECT_EQ(wait_for_room({.when_full = WhenFull::refuse}, 2s).ending.code, Errc::buffer_full);
}

TEST_F(Clearances, AWriterWaitsForAsLongAsItAsked) {
  EXPECT_EQ(wait_for_room({.room_wait = 60s}, 59s).state, State::open);
  EXPECT_EQ(wait_for_room({.room_wait = 60s}, 2s).ending.code, Errc::buffer_full);
}

TEST_F(Clearances, AWriterThatGetsOnBesideANodeThatWaitsIsNotRefused) {
  const TxnId txn = wait_for_room({.when_full = WhenFull::refuse}, 1s).txn;
  for (int turn = 0; turn < 10; ++turn) {
    rig.facts[0].open_bytes[txn] += MiB;
    EXPECT_EQ(wait_for_room({.when_full = WhenFull::refuse}, 2s).state, State::open);
  }
}

TEST_F(Clearances, ARestartPointGoesOnlyForAPut) {
  make_run_active();
  const Answer answer = rig.ask(query::MayEvict{.ahead = {txn_of(2), txn_of(3)}});
  rig.settle();
  EXPECT_THAT(answer.spared, testing::ElementsAre(txn_of(3)));
  EXPECT_THAT(looks, testing::ElementsAre(testing::Key(txn_of(2))));
  EXPECT_FALSE(clears(3, 200ms));
  end_look(3);
  EXPECT_TRUE(clears(3));
}

TEST_F(Clearances, AFinishedRunsRestartPointGoesLastForTheRoomAhead) {
  make_run_active();
  rig.coordinator->set_wall_clock(2h);
  rig.pass(1s);
  const Answer answer = rig.ask(query::MayEvict{.ahead = {txn_of(3)}});
  EXPECT_THAT(answer.spared, testing::IsEmpty());
  EXPECT_THAT(answer.bases, testing::ElementsAre(txn_of(3)));
}

TEST_F(Clearances, AnOlderVersionIsSparedWhileAJobRestoresIt) {
  Ledger ledger(rig.catalog);
  ledger.set_being_read("old", txn_of(1), true);
  rig.store(ledger.take_changes());
  make_run_active();
  EXPECT_THAT(rig.ask(query::MayEvict{}).spared, testing::UnorderedElementsAre(txn_of(1), txn_of(3)));
}

TEST_F(Clearances, TheWaitStopsTheDeadlineOnlyOfJobsWithShardsInLine) {
  Report queued = writer_of(1, 1);
  queued.writing->queued = true;
  Report idle = writer_of(2, 1);
  idle.run = idle.job = "idle";
  for (Report* report : {&queued, &idle}) {
    report->writing->options.deadline = 1s;
    rig.report(0, *report);
  }
  rig.settle();
  const auto state_of = [this](PartyId party) {
    return rig.ask(query::ByTxn{rig.verdicts.at(party).txn}).records.at(0).state;
  };
  EXPECT_FALSE(clears(1, 1300ms));
  EXPECT_EQ(state_of(1), State::open);
  EXPECT_EQ(state_of(2), State::aborted);
  rig.facts[1].evicting = {};
  rig.pass(1200ms);
  EXPECT_EQ(state_of(1), State::aborted);
}

TEST_F(Clearances, ALossThatCannotBeRecordedYetIsNotCleared) {
  log_answers = false;
  rig.fail_over();
  rig.pass(1s);
  EXPECT_FALSE(clears(1, 200ms));
  end_look(1, {.packs = {{{txn_of(1)}}}});
  EXPECT_FALSE(clears(1, 20s));
  EXPECT_FALSE(rig.ask(query::ByTxn{txn_of(1)}).records.at(0).loss);
}

}  // namespace
}  // namespace cairn::commit
