// A recovery against the catalog that it would replace.
#include "sim/catalog/races.hpp"

namespace cairn::sim {
namespace {

const Nodes members{0, 1, 2, 3, 4};
const Nodes spares{5, 6, 7};

bool is_first_state(const Request& request) {
  return is<Copy>(request) && std::get<Copy>(request.body).head.is_first();
}

TEST_F(Races, MembersThatReturnUnheardMakeARecoveryVoid) {
  found(8);
  crash(members);
  reach[5] = spares;
  cluster().recover(5, 15s);
  run(3s);
  restart(members);
  ASSERT_TRUE(elects(0, members));
  ASSERT_TRUE(write(0, "a"));
  run(30s);
  EXPECT_EQ(cluster().incarnation(), 1U);
  reach[0] = everyone;
  EXPECT_TRUE(eventually([&] { return disk(5).state.promised == disk(0).state.promised; }));
}

TEST_F(Races, MembersThatReturnInSightEndARecovery) {
  found(8);
  crash(members);
  reach[5] = spares;
  cluster().recover(5, 15s);
  run(3s);
  restart(members);
  ASSERT_TRUE(elects(0, everyone));
  ASSERT_TRUE(write(0, "a"));
  run(30s);
  EXPECT_EQ(cluster().incarnation(), 1U);
}

TEST_F(Races, AMemberThatPromisedAFailedRecoveryRejoinsOnceTheArchiveAnswers) {
  found(6);
  held = [](const Request& request) { return request.from == 1 && request.to != 1 && is<Promise>(request); };
  reach[1] = everyone;
  cluster().recover(1);
  ASSERT_TRUE(eventually([&] { return disk(1).state.promised.recovery == 2; }));
  cluster().archive_up = false;
  restart({5});
  run(30s);
  ASSERT_FALSE(cluster()[1].host.recovering());
  ASSERT_TRUE(write(0, "a"));
  EXPECT_EQ(disk(5).state.promised, disk(0).state.promised);
  EXPECT_FALSE(has(1, "a"));
  EXPECT_FALSE(cluster()[0].host.status().full_strength);

  cluster().archive_up = true;
  EXPECT_TRUE(eventually([&] { return cluster()[0].host.status().full_strength; }));
  EXPECT_TRUE(has(1, "a"));
  EXPECT_EQ(cluster().incarnation(), 1U);
}

TEST_F(Races, ThreeNodesThatMayBeRunningStopARecovery) {
  found(8);
  reach[0] = members;
  reach[5] = spares;
  cluster().recover(5);
  run(30s);
  EXPECT_EQ(cluster().incarnation(), 1U);
  EXPECT_EQ(disk(5).state.promised.recovery, 0U);
}

TEST_F(Races, ARecoveryThatDiesBeforeItsVerdictCostsOnlyAWordFromTheArchive) {
  found(6);
  crash({0, 1, 2});
  held = is<Read>;
  reach[3] = everyone;
  cluster().recover(3);
  ASSERT_TRUE(eventually([&] { return disk(5).state.promised.recovery == 2; }));
  reach[3] = {};
  restart({0, 1, 2, 3});
  cluster().archive_up = false;
  EXPECT_FALSE(elects(0, everyone));
  cluster().archive_up = true;
  EXPECT_TRUE(elects(0, everyone));
}

TEST_F(Races, ARecoveryThatHasWonIsFinal) {
  found(6);
  crash({0, 1, 2});
  held = is_first_state;
  reach[3] = everyone;
  cluster().recover(3);
  ASSERT_TRUE(eventually([&] { return cluster().incarnation() == 2; }));
  reach[3] = {};
  restart({0, 1, 2, 3});
  EXPECT_FALSE(elects(0, everyone));
  EXPECT_TRUE(cluster()[0].host.status().needs_recovery);
}

TEST_F(Races, ACoordinatorThatSleptThroughARecoveryDoesNotRejoin) {
  found(8);
  reach[0] = members;
  cluster()[0].process.paused_until = 1min;
  crash({2, 3, 4});
  cluster().recover(5);
  ASSERT_TRUE(elects(5, spares));
  restart({2, 3, 4});
  const Ballot before = disk(2).state.promised;
  run(90s);
  EXPECT_EQ(disk(2).state.promised, before);
  EXPECT_FALSE(cluster()[0].host.claim());
}

// Nodes 0 to 2 never restart, so only node 2's promise hints at the recovery.
TEST_F(Races, ACoordinatorWithWitnessesAsksTheArchiveBeforeItRejoins) {
  found(8);
  reach[0] = members;
  cluster()[0].process.paused_until = 1min;
  crash({3, 4});
  held = is_first_state;
  reach[5] = {2, 5, 6, 7};
  cluster().recover(5);
  ASSERT_TRUE(eventually([&] { return cluster().incarnation() == 2; }));
  reach[5] = {};
  restart({3, 4, 5});
  const Ballot before = disk(3).state.promised;
  run(90s);
  EXPECT_EQ(disk(3).state.promised, before);
  EXPECT_FALSE(cluster()[0].host.claim());
}

// They may have served without it, and only a new term is compared with the archive.
TEST_F(Races, ACoordinatorWhoseMembersHaveRestartedBeginsANewTerm) {
  found(5);
  const Term before = cluster()[0].host.claim().value().term;
  cluster()[0].process.paused_until = 1min;
  restart({2, 3, 4});
  run(90s);
  EXPECT_GT(cluster()[0].host.claim().value().term, before);
  EXPECT_FALSE(cluster()[0].host.claim().value().stayed_up);
}

// Node 0 promises, forgets that, and helps the old catalog to serve. Only then does node 4 promise.
TEST_F(Races, APromiseThatWasLostDoesNotCount) {
  found(5);
  const CatalogDisk old = disk(0);
  held = [](const Request& request) { return request.from == 1 && request.to == 4 && is<Promise>(request); };
  reach[1] = {0, 1, 4};
  cluster().recover(1);
  ASSERT_TRUE(eventually([&] { return disk(0).state.promised.recovery == 2; }));
  run(50ms);
  reach[0] = {};
  reach[1] = {1, 4};
  put_back(0, old);
  ASSERT_TRUE(elects(2, {0, 2, 3, 4}));
  reach[2] = {0, 2, 3};
  ASSERT_TRUE(write(2, "a"));

  deliver(std::exchange(held, nullptr));
  run(30s);
  EXPECT_EQ(cluster().incarnation(), 1U);
}

TEST_F(Races, AFirstStateThatNeverServedDoesNotOutrankWholeMembers) {
  found(8);
  ASSERT_TRUE(write(0, "a"));
  crash(members);
  held = [](const Request& request) { return is_first_state(request) && request.to != 5; };
  reach[5] = spares;
  cluster().recover(5);
  ASSERT_TRUE(eventually([&] { return disk(5).state.head.is_first(); }));
  reach = {};
  held = nullptr;
  restart(everyone);
  cluster().recover(6);
  reach[6] = everyone;
  ASSERT_TRUE(elects(1, everyone));
  EXPECT_EQ(cluster().entered, 3U);
  EXPECT_TRUE(has(1, "a"));
}

// As when the catalog has halted: all its members run, and would elect again.
TEST_F(Races, NodesDoNotStandWhileTheyHearTheirRecovery) {
  found(5, {.page_bytes = 1});
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(write(0, key));
  for (const NodeId id : members) reach[id] = everyone;
  held = is<Read>;
  cluster().recover(1);
  run(5s);
  deliver(std::exchange(held, nullptr));
  ASSERT_TRUE(eventually([&] { return cluster().entered == 2; }));
  EXPECT_EQ(disk(cluster().coordinator().value()).records->size(), 3U);
}

}  // namespace
}  // namespace cairn::sim
