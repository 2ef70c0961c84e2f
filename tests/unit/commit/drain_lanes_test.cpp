// How runs share the drain.
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class DrainLanes : public testing::Test, public Rig {
 protected:
  DrainLanes() {
    log_answers = true;
    fail_over();
    settle();
    watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        if (const auto* drain = std::get_if<DrainTask>(&task)) {
          const TxnId txn = *started.insert(drain->portion.root.segment.id.pack.txn).first;
          if (results.contains(txn))
            relays[node].finished(id, {results.at(txn)});
          else
            running[txn].emplace_back(node, id);
        }
        if (const auto* pause = std::get_if<PauseTask>(&task); pause != nullptr && node == 0) {
          for (const TxnId txn : pause->txns) paused[txn] += pause->time;
        }
      }
    };
  }

  TxnId commit(const std::string& run, std::uint64_t bytes, const std::string& user = "ada",
               std::optional<VersionId> base = {}) {
    const PartyId party = verdicts.size() + 1;
    Report writer = finished(writer_of(party, party));
    writer.run = run;
    writer.user = user;
    writer.writing->options.base = base;
    writer.writing->receipt->totals = {bytes, bytes, bytes};
    report(0, writer);
    settle();
    EXPECT_EQ(verdicts.at(party).state, State::committed);
    return verdicts.at(party).txn;
  }

  /// At 10 MiB a second.
  void drain_for(Millis time) {
    for (; time > 0ms; time -= 100ms) {
      facts[0].sent_bytes += MiB;
      pass(100ms);
    }
  }

  /// Its drains end so, now and from now on.
  void end(TxnId txn, const Status& result) {
    results[txn] = result;
    for (const auto& [node, id] : running[txn]) relays[node].finished(id, {result});
  }

  std::map<TxnId, std::vector<std::pair<NodeId, TaskId>>> running;
  std::map<TxnId, Status> results;
  std::set<TxnId> started;
  std::map<TxnId, Millis> paused;
};

TEST_F(DrainLanes, FourLikeRunsGoAtOnceAndASmallerOneBesideThem) {
  std::set<TxnId> first;
  for (const char* run : {"a", "b", "c", "d"}) first.insert(commit(run, 400 * MiB));
  commit("a", 100 * MiB);
  commit("e", 300 * MiB);
  first.insert(commit("f", 100 * MiB));
  EXPECT_EQ(started, first);
}

TEST_F(DrainLanes, ALongBacklogOfSmallVersionsHidesNoOtherRun) {
  for (int version = 0; version < 300; ++version) commit("flood", KiB);
  EXPECT_TRUE(started.contains(commit("small", KiB)));
  EXPECT_TRUE(started.contains(commit("large", 100 * MiB)));
  EXPECT_EQ(started.size(), 8 + 2);
}

TEST_F(DrainLanes, ManyRunsOfOneUserHoldUpNoOther) {
  for (const std::uint64_t bytes : {KiB, 50 * MiB}) {
    for (int run = 0; run < 20; ++run) commit(fmt::format("member-{}", run), bytes);
    EXPECT_TRUE(started.contains(commit("other", bytes, "bob")));
    EXPECT_FALSE(started.contains(commit("another", bytes, "bob")));
  }
}

TEST_F(DrainLanes, HundredsOfRunsOfOneUserHideNoOther) {
  for (int run = 0; run < 300; ++run) commit(fmt::format("member-{}", run), KiB);
  EXPECT_TRUE(started.contains(commit("zoe", KiB, "zoe")));
}

TEST_F(DrainLanes, RunsThatKeepFailingHoldUpNoOther) {
  for (const std::uint64_t bytes : {KiB, 50 * MiB}) {
    for (int run = 0; run < 10; ++run)
      end(commit(fmt::format("bad-{}-{}", bytes, run), bytes), {Errc::refused, "denied"});
    const TxnId other = commit("other", bytes);
    pass(3s);
    EXPECT_TRUE(started.contains(other));
  }
}

TEST_F(DrainLanes, ARunThatKeepsFailingDoesNotStartItsWholeBacklog) {
  for (int version = 0; version < 40; ++version) end(commit("bad", KiB), {Errc::refused, "denied"});
  pass(10s);
  EXPECT_LT(started.size(), 16);
}

TEST_F(DrainLanes, OneRunThatCannotDrainIsAFaultWhileOthersMove) {
  end(commit("bad", 50 * MiB), {Errc::refused, "denied"});
  for (int second = 1; second <= 12; ++second) {
    facts[0].archived_bytes += KiB;
    pass(1s);
    if (second % 6 == 0) {
      EXPECT_EQ(ask(query::Health{}).health.archive_fails, second > 10);
    }
  }
}

TEST_F(DrainLanes, AFailoverDoesNotHideAnOutage) {
  for (const bool answers : {true, false}) {
    log_answers = answers;
    fail_over();
    pass(1500ms);
    EXPECT_NE(ask(query::Health{}).health.archive_fails, answers);
  }
}

TEST_F(DrainLanes, AnHeirWhoseBorrowedPackDoesNotAnswerIsPassed) {
  sweep = [](const SweepTask&) { return TaskResult{}; };
  watch = [this, usual = watch](NodeId node, const Relay::Effects& effects) {
    usual(node, effects);
    for (const auto& [id, task] : effects.started) {
      const auto* check = std::get_if<CheckTask>(&task);
      if (check != nullptr && check->scope == CheckTask::Scope::borrowed)
        relays[node].finished(id, {{Errc::unavailable, "500"}});
    }
  };
  end(commit("run", KiB), {});
  end(commit("run", KiB, "ada", 1), {});
  const TxnId whole = commit("run", KiB);
  end(whole, {});
  for (const State state : {State::committed, State::persisted}) {
    pass(6s);
    EXPECT_EQ(ask(query::ByTxn{whole}).records.at(0).state, state);
  }
  EXPECT_TRUE(ask(query::Health{}).health.archive_fails);
}

TEST_F(DrainLanes, AHundredUnreadableVersionsArePassed) {
  for (int run = 0; run < 100; ++run)
    end(commit(fmt::format("member-{}", run), KiB), {Errc::lost, "too few shards"});
  const TxnId later = commit("member-99", KiB);
  end(later, {});
  pass(1s);
  EXPECT_EQ(ask(query::ByTxn{later}).records.at(0).state, State::persisted);
}

TEST_F(DrainLanes, ALargeVersionPausesForAnothersFewPacksWithinBounds) {
  const TxnId large = commit("large", 2 * GiB);
  commit("large", 4 * MiB);
  drain_for(10s);
  EXPECT_TRUE(paused.empty());
  commit("small", 40 * MiB);
  drain_for(7s);
  EXPECT_EQ(paused[large], 4s);
  drain_for(60s);
  EXPECT_NEAR(paused[large].count(), 8000, 500);
  EXPECT_EQ(paused.size(), 1);
}

}  // namespace
}  // namespace cairn::commit
