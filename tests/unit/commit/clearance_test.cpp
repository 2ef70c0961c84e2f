#include <gmock/gmock.h>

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

  Clearances() {
    rig.log = [this](const Task&) { return log_answers ? std::optional(TaskResult{}) : std::nullopt; };
    rig.watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        const auto* check = std::get_if<CheckTask>(&task);
        if (check == nullptr || !check->is_look()) continue;
        if (check->portion.stretch.count > 0) {
          looks[check->portion.root.segment.id.pack.txn] = {node, id, *check};
        } else if (probe = {node, id, *check}; answer_probes.contains(node)) {
          rig.relays[node].finished(id, {});
        }
      }
    };
    Ledger ledger({});
    for (VersionId version = 1; version <= 3; ++version) {
      Record record{txn_of(version), "old", version, "old job", 0, 8000, State::persisted, version};
      record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
      record.totals.bytes = 40'000 * GiB;
      record.revision = record.published = 1;
      ledger.save(record);
    }
    rig.store(ledger.take_changes());
    rig.fail_over();
    rig.pass(1s);
  }

  /// A put waits for that version's eviction for at most that long.
  bool clears(VersionId version, Millis within = 0ms) {
    const TxnId txn = txn_of(version);
    rig.facts[1].evicting = {{txn}, true};
    rig.pass(100ms);
    for (;; within -= 100ms) {
      const auto cleared = rig.ask(query::MayEvict{{txn}}).cleared;
      if (cleared.contains(txn) || within <= 0ms) return cleared.contains(txn) && cleared.at(txn) > 0ms;
      rig.pass(100ms);
    }
  }

  void end_look(VersionId version, TaskResult result = {}) {
    end(looks.at(txn_of(version)), std::move(result));
  }

  void end(const Look& look, TaskResult result = {}) {
    rig.relays[look.node].finished(look.id, std::move(result));
    rig.settle();
  }

  Rig rig;
  bool log_answers = true;
  std::map<TxnId, Look> looks;  ///< The latest for each.
  Look probe;                   ///< The latest.
  std::set<NodeId> answer_probes;
};

TEST_F(Clearances, ALookIsForEveryPackOfTheLargestVersion) {
  EXPECT_FALSE(clears(1, 200ms));
  const Portion& portion = looks.at(txn_of(1)).task.portion;
  for (std::uint32_t rank = 0; rank < 8000; ++rank) ASSERT_TRUE(portion.covers({txn_of(1), rank}));
  end_look(1);
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, ALookIsAwaitedWhileTheArchiveAnswersIt) {
  rig.facts[0].evicting.answered = {txn_of(1)};
  EXPECT_FALSE(clears(1, 60s));
  rig.facts[0].evicting.answered.clear();
  EXPECT_TRUE(clears(1, 4s));
}

TEST_F(Clearances, AnOutageIsAwaitedOnceAndItsEndIsNoticed) {
  EXPECT_FALSE(clears(1, 2s));
  EXPECT_TRUE(clears(1, 2s));
  rig.pass(60s);
  EXPECT_THAT(rig.ask(query::MayEvict{{txn_of(2)}}).cleared, testing::IsEmpty()) << "no put needs it";
  EXPECT_TRUE(clears(2));
  rig.pass(60s);
  end(probe);
  EXPECT_FALSE(clears(3, 2s));
}

TEST_F(Clearances, AnAnsweredLookEndsAnOutage) {
  EXPECT_TRUE(clears(1, 4s));
  ASSERT_TRUE(clears(2, 200ms));
  end_look(2);
  EXPECT_FALSE(clears(3, 2s));
}

TEST_F(Clearances, ALookThatGetsSomeAnswersEndsAnOutage) {
  EXPECT_TRUE(clears(1, 4s));
  rig.facts[0].evicting.answered = {txn_of(1)};
  EXPECT_FALSE(clears(3, 2s));
}

TEST_F(Clearances, OnlyAVersionThatIsOutAloneIsEvictedLast) {
  const auto is_last = [this] { return !rig.ask(query::MayEvict{{txn_of(1)}}).records.empty(); };
  EXPECT_FALSE(clears(1, 2s));
  EXPECT_FALSE(is_last());
  for (int tries = 0; tries < 80; ++tries) clears(1);
  EXPECT_FALSE(is_last()) << "in an outage the order stays";
  answer_probes = {0, 1, 2, 3};
  end(probe);
  EXPECT_TRUE(clears(1, 6s));
  EXPECT_TRUE(is_last());
  end_look(1);
  EXPECT_FALSE(is_last());
}

TEST_F(Clearances, AVersionThatIsOutAloneOutlastsADrainThatMoves) {
  Record record{txn_of(4), "old", 4, "old job", 0, 1, State::committed, 4};
  record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
  record.revision = 1;
  Ledger ledger({});
  ledger.save(record);
  rig.store(ledger.take_changes());
  rig.fail_over();
  answer_probes = {0, 1, 2, 3};
  EXPECT_FALSE(clears(1, 8s));
  EXPECT_THAT(rig.ask(query::MayEvict{{txn_of(1)}}).records, testing::SizeIs(1));
  EXPECT_TRUE(clears(1, 5s)) << "the drain has stalled";
}

TEST_F(Clearances, ALookThatHangsAloneHoldsNobodyForEver) {
  rig.facts[0].evicting.answered = {txn_of(2)};
  EXPECT_TRUE(clears(1, 6s));
  EXPECT_FALSE(clears(2, 10s));
}

TEST_F(Clearances, ALookThatIsSilentOnTwoNodesIsAwaitedOnAThird) {
  answer_probes = {3};
  std::set<NodeId> nodes;
  for (Millis waited = 0ms; waited < 4s; waited += 100ms) {
    ASSERT_FALSE(clears(1));
    if (looks.contains(txn_of(1))) nodes.insert(looks.at(txn_of(1)).node);
  }
  EXPECT_EQ(nodes.size(), 3);
  end_look(1);
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, OneVersionThatCannotBeLookedAtIsNoOutage) {
  answer_probes = {0, 1, 2, 3};
  EXPECT_TRUE(clears(1, 6s));
  EXPECT_FALSE(clears(2, 4s));
  rig.pass(60s);
  EXPECT_FALSE(clears(3, 4s));
}

TEST_F(Clearances, ALookOutlivesTheOutageInWhichItBegan) {
  EXPECT_TRUE(clears(1, 4s));
  for (int tries = 0; tries < 20; ++tries) {
    ASSERT_TRUE(clears(1));
    rig.pass(500ms);
  }
  end(probe);
  EXPECT_FALSE(clears(1, 2s));
}

TEST_F(Clearances, ALookThatKeepsFailingHoldsNobodyForEver) {
  rig.facts[0].evicting.answered = {txn_of(1)};
  for (int tries = 0; tries < 20 && !clears(1, 500ms); ++tries)
    end_look(1, {failure(Errc::refused, "denied")});
  EXPECT_TRUE(clears(1));
}

TEST_F(Clearances, AnArchiveWithoutTheClustersLogIsNoOutage) {
  for (int tries = 0; tries < 20; ++tries) {
    ASSERT_FALSE(clears(1, 500ms));
    end_look(1, {failure(Errc::not_found, "it has no entry of this cluster")});
  }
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
