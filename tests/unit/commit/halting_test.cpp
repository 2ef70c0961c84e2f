#include "commit/core/halting.hpp"

#include <gmock/gmock.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;
using Records = std::map<std::string, std::string>;
using Notes = std::map<TxnId, NodeInventory>;

struct Moment {
  Records catalog;
  Notes notes;
};

/// Two versions open and commit, and then the first is marked.
std::vector<Moment> history() {
  Rig rig;
  Notes notes;
  rig.watch = [&](NodeId, const Relay::Effects& effects) {
    for (const NodeInventory& note : effects.committed) notes[note.record.txn] = note;
  };
  std::vector<Moment> moments;
  const auto keep = [&] {
    rig.settle();
    moments.push_back({rig.catalog, notes});
  };
  keep();
  for (const VersionId version : {1, 2}) {
    rig.report(0, writer_of(version, version));
    keep();
    rig.report(0, finished(writer_of(version, version)));
    keep();
  }
  rig.ask(query::Mark{rig.verdicts.at(1).txn, {.pinned = true}});
  keep();
  return moments;
}

std::uint32_t revisions(const Notes& notes) {
  std::uint32_t sum = 0;
  for (const auto& [txn, note] : notes) sum += note.record.revision;
  return sum;
}

/// All nodes start again on that catalog. A client asks for the newest version from the first moment.
class ColdStart : public Rig {
 public:
  ColdStart(const Records& records, std::optional<NodeId> predecessor,
            catalog::Doubt doubt = catalog::Doubt::none) {
    catalog = records;
    log = [this](const Task& task) -> std::optional<TaskResult> {
      return std::holds_alternative<PublishTask>(task) ? archive : std::nullopt;
    };
    watch = [this](NodeId node, const Relay::Effects& effects) {
      told += effects.fates.size() + effects.committed.size();
      for (const auto& [id, task] : effects.started) {
        if (std::holds_alternative<PublishTask>(task)) check = {node, id};
      }
    };
    Settings settings{0, ++term, 1, predecessor, true, lease, 600s, 1};
    settings.doubt = doubt;
    if (doubt != catalog::Doubt::none) catalog[catalog::end_of_doubt().key];
    coordinator.emplace(settings, Ledger(records));
    for (NodeId node = 0; node < nodes; ++node) relays[node] = Relay(node, boot_of(node), lease);
  }

  void start(NodeId node) { relays[node].follow(term); }
  void start_all() {
    for (NodeId node = 0; node < nodes; ++node) start(node);
  }
  void run(Millis time) {
    for (; time > 0ms; time -= 100ms) {
      answer = {.status = {Errc::unavailable, "no answer"}};
      coordinator->ask(1, {query::ByTxn{}});
      pass(100ms);
      answered |= answer.status.ok();
    }
  }
  /// The key stands for Head::doubt, which the same change ends.
  bool is_stored_in_doubt() const { return catalog.contains(catalog::end_of_doubt().key); }
  std::string halted() const { return Ledger(catalog).cluster().halted; }

  std::optional<TaskResult> archive = TaskResult{failure(Errc::unavailable, "down")};  ///< Empty if slow.
  std::pair<NodeId, TaskId> check;
  std::size_t told = 0;  ///< Fates and records that the nodes were given.
  bool answered = false;
};

// Every state that the catalog can go back to, under every state of one node's notes.
TEST(Halting, ACatalogThatLacksANotedCommitOrMarkAnswersNothingAndChangesNothing) {
  const std::vector<Moment> moments = history();
  ASSERT_EQ(revisions(moments.back().notes), 3U);
  for (const Moment& past : moments) {
    for (const Moment& noted : moments) {
      for (const NodeId witness : {0, 2}) {
        for (const Millis late : {0ms, 700ms}) {
          SCOPED_TRACE(fmt::format("catalog {}, notes {} on node {}, {} ms late", &past - moments.data(),
                                   &noted - moments.data(), witness, late.count()));
          ColdStart cluster(past.catalog, witness);
          cluster.facts[witness].noted = notes_to_check(noted.notes);
          for (const auto& [txn, note] : noted.notes) cluster.facts[witness].unsettled.push_back(txn);
          for (NodeId node = 0; node < Rig::nodes; ++node) {
            if (node != witness) cluster.start(node);
          }
          cluster.run(late);
          cluster.start(witness);
          cluster.run(2 * Rig::lease);

          const bool behind = revisions(noted.notes) > revisions(past.notes);
          ASSERT_EQ(cluster.answered, !behind);
          ASSERT_EQ(cured_by_recovery(cluster.halted()), behind);
          if (!behind) continue;
          ASSERT_EQ(cluster.told, 0U);
          ASSERT_EQ(Ledger(cluster.catalog).records(), Ledger(past.catalog).records());
          ASSERT_FALSE(cluster.relays[1].was_served());
        }
      }
    }
  }
}

TEST(Halting, ANodeThatReturnsLateHaltsItToo) {
  const std::vector<Moment> moments = history();
  ColdStart cluster(moments[3].catalog, {});
  cluster.archive = TaskResult{.position = 1};
  for (const NodeId node : {0, 1, 2}) cluster.start(node);
  cluster.run(2 * Rig::lease);
  ASSERT_TRUE(cluster.answered && cluster.relays[1].was_served());
  cluster.facts[3].noted = notes_to_check(moments[4].notes);
  cluster.start(3);
  cluster.run(200ms);
  EXPECT_THAT(cluster.answer.status.message, HasSubstr("node 3, which knows of the commit of version 2"));
}

TEST(Halting, ANoteFromBeforeARecoveryProvesNothing) {
  ColdStart cluster(history()[0].catalog, {});
  cluster.facts[1].noted = {{0, TxnId{7}, 1, 1}};
  cluster.start_all();
  cluster.run(1s);
  EXPECT_TRUE(cluster.answered);
}

TEST(Halting, AColdStartWaitsForAQuorumsNotesHoweverSlow) {
  ColdStart cluster(history()[0].catalog, {});
  for (const NodeId node : {0, 1}) cluster.start(node);
  cluster.run(5s);
  EXPECT_FALSE(cluster.answered);
  cluster.start(2);
  cluster.run(1s);
  EXPECT_TRUE(cluster.answered);
}

TEST(Halting, AColdStartWaitsForASlowArchive) {
  const std::vector<Moment> moments = history();
  ColdStart cluster(moments[0].catalog, {});
  cluster.archive.reset();
  cluster.start_all();
  cluster.run(15s);
  cluster.relays[cluster.check.first] = Relay(cluster.check.first, 7, Rig::lease);  // It restarts.
  cluster.start_all();
  cluster.run(15s);
  cluster.relays[cluster.check.first].finished(cluster.check.second,
                                               {.met = {moments.back().notes.begin()->second.record}});
  cluster.run(1s);
  EXPECT_FALSE(cluster.answered);
  EXPECT_THAT(cluster.halted(), HasSubstr("behind the archive"));
}

TEST(Halting, AColdStartNamesNoNewestAndTakesNoVersionUntilTheArchiveHasAnswered) {
  const Records records = history()[2].catalog;
  const Record saved = Ledger(records).records().begin()->second;
  const std::vector<std::function<void(ColdStart&)>> ways_on{
      [](ColdStart& cluster) { cluster.archive = TaskResult{.position = 1}; },
      [](ColdStart& cluster) { cluster.ask(query::GoOn{.without_archive = true}); }};
  for (const auto& go_on : ways_on) {
    ColdStart cluster(records, {});
    cluster.start_all();
    cluster.run(2s);
    cluster.report(0, writer_of(2, 2));
    cluster.run(1s);
    for (const Query& doubted : std::vector<Query>{
             query::Newest{saved.run}, query::Versions{saved.run}, query::Open{saved.run, 2}, query::Runs{},
             query::Next{saved.run, 1}, query::Mark{saved.txn, {.pinned = true}}}) {
      cluster.ask(doubted);
      EXPECT_TRUE(cluster.answer.not_yet);
    }
    cluster.ask(query::Open{saved.run, 1});
    EXPECT_EQ(cluster.answer.records.size(), 1U);
    EXPECT_EQ(Ledger(cluster.catalog).records().size(), 1U);
    EXPECT_FALSE(cluster.relays[1].was_served());

    go_on(cluster);
    cluster.run(1s);
    cluster.ask(query::Newest{saved.run});
    EXPECT_EQ(cluster.answer.records.size(), 1U);
    EXPECT_EQ(Ledger(cluster.catalog).records().size(), 2U);
  }
}

TEST(Halting, DisksInDoubtTellNothingUntilTheArchiveOrTheOwnerEndsIt) {
  using catalog::Doubt;
  using Disks = query::GoOn::Disks;
  const TaskResult down{failure(Errc::unavailable, "down")};
  const TaskResult older{.status = failure(Errc::refused, "older"), .behind = true};
  const TaskResult whole{.position = 1};
  const Records records = history()[3].catalog;
  const Record saved = Ledger(records).at(Ledger(records).last_commit());
  for (const auto& [doubt, archive, holdup] : {std::tuple(Doubt::unvouched, down, Holdup::archive_on_disks),
                                               {Doubt::unvouched, older, Holdup::owner_on_disks},
                                               {Doubt::unvouched, whole, Holdup::none},
                                               {Doubt::older, down, Holdup::older_disks},
                                               {Doubt::older, whole, Holdup::older_disks}}) {
    for (const Disks word : {Disks::current, Disks::older}) {
      ColdStart cluster(records, {}, doubt);
      cluster.archive = archive;
      cluster.start_all();
      cluster.run(2s);
      cluster.ask(query::Health{});
      ASSERT_EQ(cluster.answer.health.holdup, holdup);
      cluster.ask(query::Open{saved.run, 1});
      ASSERT_EQ(cluster.answer.not_yet, holdup != Holdup::none);
      ASSERT_EQ(cluster.is_stored_in_doubt(), holdup != Holdup::none);

      cluster.ask(query::GoOn{.disks = word});
      const bool refused = doubt == Doubt::older && word == Disks::current;
      ASSERT_EQ(cluster.answer.status.code == Errc::refused, refused);
      ASSERT_EQ(cluster.is_stored_in_doubt(), refused);
      cluster.run(1s);
      cluster.ask(query::Open{saved.run, 1});
      ASSERT_EQ(cluster.answer.not_yet, refused);
      if (refused) continue;
      const bool forgets = word == Disks::older;
      const Ledger ledger(cluster.catalog);
      EXPECT_EQ(may_have_forgotten(ledger.cluster(), 1), forgets);
      EXPECT_EQ(ledger.run(saved.run).open.empty(), forgets);
      cluster.ask(query::Outcome{saved.run, 2, saved.job, 0});
      EXPECT_EQ(cluster.answer.status.code == Errc::lost, forgets);
    }
  }
}

TEST(Halting, ANodeThatWasServedLatelyExcusesOnlyAnArchiveThatFails) {
  const auto names_newest = [](Millis pause, const std::optional<TaskResult>& archive) {
    ColdStart cluster(history()[2].catalog, {});
    cluster.start_all();
    cluster.run(1s);
    cluster.ask(query::GoOn{.without_archive = true});
    cluster.run(1s);
    cluster.coordinator.emplace(Settings{0, ++cluster.term, 1, {}, true, Rig::lease, 600s, 2},
                                Ledger(cluster.catalog));
    for (const NodeId node : {0, 1, 2}) cluster.relays[node] = Relay(node, 70 + node, Rig::lease);
    cluster.relays[3].pass(pause);
    cluster.archive = archive;
    cluster.start_all();
    cluster.run(2s);
    cluster.ask(query::Newest{writer_of(1, 1).run});
    return cluster.answer.records.size() == 1;
  };
  const TaskResult down{failure(Errc::unavailable, "down")};
  EXPECT_TRUE(names_newest(1s, down));
  EXPECT_FALSE(names_newest(1s, std::nullopt));
  EXPECT_FALSE(names_newest(600s, down));
}

TEST(Halting, ANodeThatHasHeardOfTheWaitWouldWaitAsTheNextCoordinator) {
  ColdStart cluster(history()[2].catalog, {});
  cluster.archive = TaskResult{.position = 1};
  cluster.start_all();
  cluster.run(1s);
  ASSERT_TRUE(cluster.relays[3].was_served());
  cluster.coordinator.emplace(Settings{0, ++cluster.term, 1, {}, true, Rig::lease, 600s, 2},
                              Ledger(cluster.catalog));
  cluster.archive.reset();
  cluster.start_all();
  cluster.run(1s);
  EXPECT_FALSE(cluster.relays[3].was_served());
}

TEST(Halting, AnotherMarkUnderTheSameRevisionHaltsIt) {
  const Records records = history().back().catalog;
  Record other = Ledger(records).records().begin()->second;
  ASSERT_TRUE(std::exchange(other.pinned, false));
  other.unfit = true;
  ColdStart cluster(records, {});
  cluster.archive = TaskResult{.met = {other}};
  cluster.start_all();
  cluster.run(1s);
  EXPECT_THAT(cluster.halted(), HasSubstr("behind the archive"));
}

TEST(Halting, OnlyItsOwnEntryAtTheEndOfTheLogRevivesASupersededCluster) {
  Records records = history()[0].catalog;
  ClusterRecord stopped = Ledger(records).cluster();
  stopped.halted = superseded_message;
  stopped.log_position = 5;
  records[std::string(cluster_key)] = encode_stored(stopped);
  const auto revives = [&](const TaskResult& archive) {
    ColdStart cluster(records, {});
    cluster.archive = archive;
    cluster.start_all();
    cluster.run(2s);
    return cluster.answered;
  };
  EXPECT_TRUE(revives({.position = 5}));
  EXPECT_FALSE(revives({.position = 4}));
  EXPECT_FALSE(revives({.position = 6, .superseded = true}));
  EXPECT_FALSE(revives({failure(Errc::refused, "another cluster's")}));
}

}  // namespace
}  // namespace cairn::commit
