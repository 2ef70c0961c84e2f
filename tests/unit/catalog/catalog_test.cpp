// The catalog on real stores and connections. The simulator covers the orders of events.
#include <gmock/gmock.h>

#include "catalog/sqlite_store.hpp"
#include "cluster.hpp"

namespace cairn::catalog {
namespace {

using testing::HasSubstr;

const Records kept{{"a", "1"}, {"b", "2"}};

/// Writes `kept`, so that the saved disk of `old` has only its first half.
void write_around_a_copy(Cluster& cluster, NodeId old) {
  cluster.found();
  cluster.write({{"a", "1"}});
  cluster.stop({old});
  cluster.copy_disk(old);
  cluster.start({old});
  cluster.await_full_strength();
  cluster.write({{"b", "2"}});
}

void await_problem(Cluster& cluster, NodeId node, const std::string& words) {
  await([&] { return cluster.status(node).problem.find(words) != std::string::npos; });
}

TEST(Catalog, ANewTermFencesTheOldOneAndLoadsItsRecords) {
  Cluster cluster(5);
  cluster.found();
  cluster.write({{"a", "0"}, {"gone", "x"}, {"", ""}});
  cluster.write({{"a", "1"}, {"gone", std::nullopt}});
  const NodeId first = cluster.leader();
  cluster.at(first).withdraw();
  await([&] { return cluster.at(first).hand_over() || cluster.leader() != first; });
  EXPECT_NE(cluster.leader(), first);
  EXPECT_THROW(cluster.at(first).write({{"late", "x"}}, {}), Refused);
  EXPECT_THROW(cluster.at(first).write({}, {}), Refused);
  EXPECT_EQ(cluster.records(), (Records{{"", ""}, {"a", "1"}}));
}

TEST(Catalog, ACoordinatorThatMakesNoProgressIsReplaced) {
  Cluster cluster(5);
  cluster.found();
  const NodeId first = cluster.leader();
  cluster.at(first).show_progress();
  await([&] { return cluster.leader() != first; });
  EXPECT_THROW(cluster.at(first).require_term(), Refused);
}

TEST(Replicas, StayLoyalToABusyLeaderUntilItsConnectionIsReset) {
  struct Forgetful : Witness {
    std::optional<Remembered> recall() const override { return std::nullopt; }
    void keep(const Remembered&) override {}
  } witness;
  const Scratch folder;
  const auto store = open_store(folder.path);
  Replica replica({1, 1}, *store, witness);
  const auto grants_poll = [&](Millis now) { return replica.answer({2, 0, {}, Poll{}}, now).granted; };
  replica.answer({1, 0, {1, 1}, Check{}}, 0ms);
  EXPECT_TRUE(grants_poll(1s));
  replica.note({1s, true});
  EXPECT_TRUE(grants_poll(1s));
  replica.note({1s});
  EXPECT_FALSE(grants_poll(7s));
  EXPECT_TRUE(grants_poll(8s));
  replica.hang_up();
  EXPECT_TRUE(grants_poll(0s));
}

TEST(Catalog, ListsBeyondOneMessageSurviveAndReachAnEmptyMember) {
  Cluster cluster(4);
  cluster.found();
  Records records;
  std::vector<Change> changes;
  changes.reserve(81);
  for (int i = 0; i < 80; ++i) changes.push_back({std::to_string(i), random_token(128 * KiB)});
  changes.push_back({"largest", std::string(record_bytes - 100, 'x')});
  for (const Change& change : changes) records[change.key] = *change.value;
  cluster.write(changes);
  cluster.stop({3});
  cluster.wipe(3);
  cluster.start({3});
  cluster.await_full_strength();
  cluster.stop({0, 1, 2});
  EXPECT_TRUE(cluster.at(3).peek({}) == records);
  EXPECT_THROW(cluster.at(3).write({{"too large", std::string(record_bytes, 'x')}}, {}), Invalid);
}

TEST(Catalog, AWriteOnTwoDisksIsNotAcknowledged) {
  Cluster cluster(5);
  cluster.found();
  const NodeId leader = cluster.leader();
  cluster.stop({(leader + 1) % 5, (leader + 2) % 5, (leader + 3) % 5});
  EXPECT_THROW(cluster.at(leader).write({{"a", "1"}}, {}), Refused);
  await_problem(cluster, leader, "silent");
  EXPECT_FALSE(cluster.status(leader).needs_recovery);
}

TEST(Catalog, ARestartOfAllServesWithOneOldOrEmptyDiskAndAnotherNodeDead) {
  for (const bool empty : {false, true}) {
    Cluster cluster(5);
    write_around_a_copy(cluster, 2);
    cluster.stop_all();
    empty ? cluster.wipe(2) : cluster.roll_back(2);
    cluster.set_archive(std::nullopt);
    cluster.start({0, 2, 3, 4});
    EXPECT_EQ(cluster.records(), kept);
  }
}

TEST(Catalog, AMajorityThatLacksAWriteWaitsForADiskThatHasIt) {
  Cluster cluster(5);
  cluster.found();
  cluster.write({{"a", "1"}});
  cluster.stop({2});
  cluster.copy_disk(2);
  cluster.start({2});
  cluster.await_full_strength();
  cluster.stop({3, 4});
  cluster.write({{"b", "2"}});
  cluster.stop_all();
  cluster.roll_back(2);
  cluster.start({2, 3, 4});
  for (const NodeId node : {2, 3, 4}) await_problem(cluster, node, "silent");
  cluster.start({0});
  EXPECT_EQ(cluster.records(), kept);
}

TEST(Catalog, WithTwoOfFiveDeadItGoesToFourSeatsAndThenSurvivesARestart) {
  Cluster cluster(5);
  cluster.found();
  cluster.stop({0, 1});
  cluster.write({{"a", "1"}, {"b", "2"}});
  await([&] { return cluster.status(cluster.leader()).seats.size() == 4; });
  cluster.stop_all();
  cluster.start({2, 3, 4});
  EXPECT_EQ(cluster.records(), kept);
  cluster.start_all();
  cluster.await_full_strength();
}

TEST(Catalog, ADeadMembersSeatGoesToASpareAndItMayReturn) {
  Cluster cluster(6);
  cluster.config.replace_after = 1s;
  write_around_a_copy(cluster, 1);
  cluster.stop({1});
  await([&] { return cluster.status(cluster.leader()).seats == std::vector<NodeId>{0, 2, 3, 4, 5}; });
  cluster.stop_all();
  cluster.roll_back(1);
  cluster.start({1, 2, 3, 4, 5});
  EXPECT_EQ(cluster.records(), kept);
  await([&] { return cluster.status(1).proven; });
  EXPECT_FALSE(cluster.status(1).member);
}

TEST(Catalog, FoundingWaitsForEveryFounder) {
  Cluster cluster(6);
  cluster.start({0, 1, 2, 3, 5});
  await_problem(cluster, 0, "will be founded");
  EXPECT_EQ(cluster.status(0).incarnation, 0U);
  cluster.found();
  EXPECT_EQ(cluster.status(5).incarnation, 1U);
}

void recover(Catalog& catalog, Incarnation incarnation, const Nodes& stopped) {
  catalog.begin_recovery(stopped, {});
  catalog.install(catalog.adopt(incarnation, stopped, {}).records, {});
  catalog.end_recovery();
}

TEST(Catalog, ThreeLostDisksNeedARecoveryWhichThreeNodesCanMake) {
  Cluster cluster(5);
  cluster.found();
  // A write need not reach every member, and only this one's disk will take part in the recovery.
  cluster.stop({3});
  cluster.write({{"a", "1"}});
  cluster.start({3});
  cluster.await_full_strength();
  cluster.stop_all();
  for (const NodeId node : {0, 1, 2}) cluster.wipe(node);
  cluster.start({0, 1});
  EXPECT_THROW(cluster.at(0).begin_recovery({}, {}), Unavailable);
  cluster.at(0).end_recovery();
  cluster.start_all();
  await([&] { return cluster.status(0).needs_recovery; });

  cluster.stop({1, 4});
  recover(cluster.at(0), 3, {});
  EXPECT_EQ(cluster.records(), (Records{{"a", "1"}}));
  cluster.start_all();
  cluster.await_full_strength();
  EXPECT_EQ(cluster.status(4).incarnation, 3U);
  EXPECT_TRUE(exists(cluster.config.nodes[4].folder / "catalog" / "retired-1.db"));
}

TEST(Catalog, MembersThatMissedARecoveryDoNotServe) {
  Cluster cluster(8);
  cluster.found();
  cluster.stop({0, 1, 2, 3, 4});
  recover(cluster.at(5), 2, {0, 1, 2, 3, 4});
  cluster.write({{"a", "1"}, {"b", "2"}});
  cluster.stop_all();

  cluster.set_archive(std::nullopt);
  cluster.start({0, 1, 2, 3, 4});
  await_problem(cluster, 0, "the archive is down");
  cluster.set_archive(ArchiveState{.incarnation = 2});
  await_problem(cluster, 0, "a recovery has replaced");
  cluster.start_all();
  EXPECT_EQ(cluster.records(), kept);
}

TEST(Catalog, MembersThatAreAllBehindAnotherNodesNoteDoNotServe) {
  Cluster cluster(6);
  cluster.found();
  cluster.stop_all();
  for (NodeId node = 0; node < 5; ++node) cluster.copy_disk(node);
  cluster.found();
  cluster.stop_all();
  for (NodeId node = 0; node < 5; ++node) cluster.roll_back(node);
  cluster.start({5, 0, 1, 2, 3, 4});
  await([&] { return cluster.status(0).needs_recovery; });
  EXPECT_THAT(cluster.status(0).problem, HasSubstr("behind"));
}

}  // namespace
}  // namespace cairn::catalog
