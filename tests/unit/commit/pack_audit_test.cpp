#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using Scope = CheckTask::Scope;
using testing::ElementsAre;
using testing::IsEmpty;

TxnId txn_of(VersionId version) { return make_txn(1, version << 16); }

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

TEST_F(LostPacks, ARestartPointIsLookedForBeforeWritersPushItOut) {
  bool purged = false;
  look = [&](const CheckTask& task) {
    if (task.mends) return TaskResult{failure(Errc::unavailable, "the archive is slow")};
    return purged ? TaskResult{.packs = {{{txn_of(1)}}}} : TaskResult{};
  };
  serve(1);
  rig.pass(1s);
  purged = true;
  for (NodeFacts& facts : rig.facts) facts.pinned_bytes = facts.capacity_bytes / 4 * 3;
  rig.pass(500ms);
  EXPECT_THAT(kept[3], ElementsAre(txn_of(1)));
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

}  // namespace
}  // namespace cairn::commit
