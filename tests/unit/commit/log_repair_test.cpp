#include <gmock/gmock.h>

#include "commit/ledger/archived_catalog.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::Contains;
using testing::HasSubstr;

Record persisted(VersionId version, std::uint32_t revision = 1) {
  Record record{txn_of(version), "run", version, "job", 0, 1, State::persisted, version};
  record.root = {{{{record.txn}}, 100, Rig::everywhere}, 0, 100};
  record.revision = record.published = revision;
  return record;
}

class PurgedLog : public testing::Test {
 protected:
  PurgedLog() {
    rig.log = [this](const Task& task) {
      const auto* audit = std::get_if<AuditTask>(&task);
      return audit != nullptr ? find_gap(*audit) : publish(std::get<PublishTask>(task));
    };
  }

  TaskResult find_gap(const AuditTask& task) {
    for (std::uint64_t position = std::max<std::uint64_t>(task.start, 1); position < task.end; ++position) {
      if (!log.contains(position)) return {.gap = position};
    }
    return {};
  }

  TaskResult publish(const PublishTask& task) {
    if (task.appends && end >= last_writable) return {failure(Errc::unavailable, "down")};
    if (task.appends) log[end++] = task.payload;
    return {.position = end};
  }

  /// Puts the records in one entry of the log, and in the catalog.
  void add(const std::vector<Record>& records) {
    log[end++] = {7, records};
    Ledger ledger({});
    for (const Record& record : records) ledger.save(record);
    for (const catalog::Change& change : ledger.take_changes()) rig.catalog[change.key] = *change.value;
  }

  void serve(Millis time = 1s) {
    rig.fail_over();
    rig.pass(time);
  }

  Remains remains() const {
    Remains read;
    for (const auto& [position, payload] : log) {
      if (position > read.log_position) read.skip(position);
      read.take(1, encode_stored(payload));
    }
    return read;
  }

  Record recovered(TxnId txn) const {
    return ArchivedCatalog(remains()).answer(query::ByTxn{txn}).records.at(0);
  }
  VersionId newest(bool fit) const {
    return ArchivedCatalog(remains()).answer(query::Newest{"run", fit}).records.at(0).version;
  }

  Rig rig;
  std::map<std::uint64_t, LogPayload> log;
  std::uint64_t end = 1;
  std::uint64_t last_writable = std::numeric_limits<std::uint64_t>::max();
};

TEST_F(PurgedLog, ACopyCountsOnlyOnceItIsWholeAndIsMadeOnce) {
  std::vector<Record> records;
  for (VersionId version = 1; version <= 200; ++version)
    records.emplace_back(persisted(version)).attributes =
        PackedAttributes(Attributes{{"note", std::string(4000, 'x')}});
  add(records);
  log.clear();
  last_writable = end + 2;
  serve();
  EXPECT_EQ(rig.ask(query::Health{}).health.log.gap, 1U);
  ASSERT_GT(remains().archived.size(), 0U);
  EXPECT_THROW(newest(false), Corrupt);

  last_writable += 100;
  serve(2s);
  EXPECT_THAT(rig.ask(query::Health{}).health.problems, Contains(HasSubstr("has been mended")));
  EXPECT_FALSE(remains().gap);
  for (const VersionId version : {1, 100, 200}) EXPECT_EQ(recovered(txn_of(version)), records[version - 1]);

  const std::uint64_t mended_end = end;
  log.erase(log.begin(), log.lower_bound(remains().log_start));
  serve(30s);
  EXPECT_EQ(end, mended_end);
  EXPECT_EQ(newest(true), 200U);

  log.erase(log.begin());
  EXPECT_THROW(newest(false), Corrupt);
  rig.pass(12s);
  EXPECT_EQ(newest(true), 200U);
}

TEST_F(PurgedLog, AuditsGoThroughALongLogInStretches) {
  std::set<std::uint64_t> audited;
  end = 2 * AuditTask::stretch + 1;
  rig.log = [&](const Task& task) -> TaskResult {
    const auto* audit = std::get_if<AuditTask>(&task);
    if (audit == nullptr) return publish(std::get<PublishTask>(task));
    return audited.insert(audit->from), TaskResult{};
  };
  serve(250s);
  EXPECT_THAT(audited, testing::ElementsAre(0, AuditTask::stretch, 2 * AuditTask::stretch));
}

TEST_F(PurgedLog, ANewDiskHasRestartPointsReadBackInOneTermOnly) {
  int reads = 0;
  rig.packs_are_whole = true;
  rig.watch = [&](NodeId, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* check = std::get_if<CheckTask>(&task); check != nullptr && check->reads_exposed)
        ++reads;
    }
  };
  const auto reads_in_a_term = [&] {
    rig.fail_over();
    rig.coordinator->set_wall_clock(1h);
    rig.pass(5s);
    return std::exchange(reads, 0);
  };
  add({persisted(1)});
  for (const Millis emptied : {1min, 2min}) {
    rig.facts[2].emptied = emptied;
    EXPECT_GT(reads_in_a_term(), 0);
    EXPECT_EQ(reads_in_a_term(), 0);
  }
}

TEST_F(PurgedLog, AnUpgradedCatalogAsksForItsAncestorsOnceAndLogsThem) {
  const Ancestors found{{5, 1}};
  int asked = 0;
  rig.log = [&](const Task& task) -> TaskResult {
    const auto* audit = std::get_if<AuditTask>(&task);
    if (audit == nullptr) return publish(std::get<PublishTask>(task));
    if (audit->ancestors_of == 0) return {};
    ++asked;
    return {.ancestors = found};
  };
  Ledger old(rig.catalog);
  ClusterRecord cluster = old.cluster();
  cluster.founding = 7;
  cluster.ancestors.reset();
  old.save(cluster);
  for (const catalog::Change& change : old.take_changes()) rig.catalog[change.key] = *change.value;
  add({persisted(1)});
  for (int term = 0; term < 2; ++term) serve(30s);
  EXPECT_EQ(asked, 1);
  EXPECT_EQ(log.rbegin()->second.ancestors, found);
}

TEST_F(PurgedLog, APruneIsRepeatedUntilItsPacksAreGone) {
  add({persisted(1), persisted(2)});
  serve();
  ASSERT_EQ(rig.ask(query::Prune{"run", {.keep_last = 1}, {1}}).prune.pruned.size(), 1U);
  rig.settle();
  const std::uint64_t prune = end - 1;
  rig.ask(query::Mark{txn_of(2), {.pinned = true}});
  rig.settle();
  ASSERT_EQ(log.at(prune).records.at(0).state, State::pruned);
  log.erase(prune);
  EXPECT_EQ(recovered(txn_of(1)).state, State::pruned);
}

TEST_F(PurgedLog, AVersionThatWasMarkedBeforeItWasPersistedNeedsNoOlderEntry) {
  log[5] = {.founding = 7, .records = {persisted(9, 2)}};
  EXPECT_THROW(newest(false), Corrupt);
  log[5].marked_early = {txn_of(9)};
  EXPECT_EQ(newest(true), 9U);
}

TEST_F(PurgedLog, ACopyOfALostAttemptDoesNotReplaceTheLaterOne) {
  Record lost = persisted(3, 2);
  lost.txn = txn_of(100);
  lost.state = State::lost;
  log[5] = {7, {persisted(3)}};
  log[6] = {.founding = 7, .copies = {persisted(3), lost}, .whole_from = 6};
  EXPECT_EQ(newest(true), 3U);
}

TEST_F(PurgedLog, APrunedAttemptDoesNotReplaceThatOfALaterCatalog) {
  Record pruned = persisted(3, 2);
  pruned.state = State::pruned;
  Record again = persisted(3);
  again.txn = make_txn(2, 1 << 16);
  Record noted = again;
  noted.state = State::committed;
  for (const Remains& read : {Remains{.archived = {again, pruned}}, Remains{.archived = {pruned, again}},
                              Remains{.archived = {pruned}, .testimonies = {{2, noted}}}}) {
    Ledger ledger({});
    restore_versions(ledger, read);
    EXPECT_THAT(ledger.run("run").readable, testing::ElementsAre(testing::Pair(3, again.txn)));
  }
}

TEST_F(PurgedLog, AnOldTestimonyBringsNoPurgedVersionBack) {
  log[5] = {7, {persisted(3)}};
  Remains read = remains();
  for (const VersionId version : {2, 4})
    read.testimonies.emplace_back(1, persisted(version)).record.state = State::committed;
  Ledger ledger({});
  found(ledger, read, Membership(Rig::nodes));
  EXPECT_EQ(ledger.find(txn_of(2)), nullptr);
  EXPECT_NE(ledger.find(txn_of(4)), nullptr);
}

TEST_F(PurgedLog, AnIdleClusterKeepsItsLastEntryYoung) {
  CoordinatorState state({}, Ledger(rig.catalog));
  Evidence evidence(state);
  LogRepair repair(state, evidence);
  state.now = 5h;
  repair.advance(false);
  EXPECT_FALSE(repair.wants_entry());
  state.now = 7h;
  repair.advance(false);
  EXPECT_TRUE(repair.wants_entry());
  repair.appended();
  repair.advance(false);
  EXPECT_FALSE(repair.wants_entry());
}

}  // namespace
}  // namespace cairn::commit
