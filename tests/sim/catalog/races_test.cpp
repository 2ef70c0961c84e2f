// Races that random seeds seldom reach.
#include "sim/catalog/races.hpp"

namespace cairn::sim {
namespace {

TEST_F(Races, ALateCopyDoesNotOverwriteALaterWrite) {
  found(5, {.history_bytes = 1});
  reach[0] = {0, 1, 2, 3};
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(write(0, key));
  reach[0] = everyone;
  ASSERT_TRUE(eventually([&] { return has(4, "c"); }));
  run(50ms);
  reach[0] = {0, 1, 4};
  ASSERT_TRUE(write(0, "later"));

  deliver(is<Copy>);
  crash({0, 1});
  EXPECT_FALSE(elects(2, everyone));
  EXPECT_TRUE(elects(4, everyone));
  EXPECT_TRUE(has(4, "later"));
}

TEST_F(Races, ACopyFromADeposedCoordinatorAcknowledgesNothing) {
  found(5, {.history_bytes = 1});
  held = [](const Request& request) { return request.to == 4 && (is<Append>(request) || is<Copy>(request)); };
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(write(0, key));
  reach[0] = {0, 1, 4};
  ASSERT_FALSE(write(0, "later"));
  deliver([](const Request& request) { return is<Append>(request) && request.to == 4; });
  reach[0] = {0, 1};
  reach[2] = {2, 3, 4};
  ASSERT_TRUE(eventually([&] { return disk(2).state.head.coordinator == 2U; }));

  ASSERT_TRUE(cluster()[0].host.claim());
  deliver([](const Request& request) { return is<Copy>(request) && request.from == 0; });
  EXPECT_FALSE(cluster()[0].idle);
}

TEST_F(Races, ACoordinatorWithOneFollowerConfirmsNothing) {
  found(5);
  reach[0] = {0, 1};
  ASSERT_TRUE(elects(2, {2, 3, 4}));
  cluster().submit(0, {});
  EXPECT_FALSE(eventually([&] { return cluster()[0].idle; }, 3s));
}

TEST_F(Races, TheNewSetCannotChangeTheMembersAlone) {
  found(8);
  reach[0] = {0, 1, 5, 6, 7};
  for (const NodeId id : {2, 3, 4}) cluster().set_tenure(id, Tenure::leaving);
  ASSERT_TRUE(eventually([&] { return disk(5).state.head.seats.contains(5); }));
  EXPECT_FALSE(write(0, "a"));
  crash({0});
  EXPECT_TRUE(elects(2, {2, 3, 4}));
}

// The three that leave store both sets, and get no note of what follows.
TEST_F(Races, TheOldSetCannotElectAloneWithBothSets) {
  found(8);
  held = [](const Request& request) { return request.to >= 2 && request.to <= 4 && is<Check>(request); };
  for (const NodeId id : {2, 3, 4}) cluster().set_tenure(id, Tenure::leaving);
  ASSERT_TRUE(eventually([&] { return disk(5).state.head.seats == Seats{{0, 1, 5, 6, 7}}; }));
  ASSERT_TRUE(write(0, "a"));
  ASSERT_TRUE(disk(2).state.latest().seats.changing());
  crash({0});
  EXPECT_FALSE(elects(2, {2, 3, 4}));
}

TEST_F(Races, WhoeverAdoptsBothSetsWritesBothAgain) {
  found(8);
  held = [](const Request& request) {
    return is<Append>(request) && request.to != 0 &&
           std::get<Append>(request.body).writes.back().head.seats.changing();
  };
  for (const NodeId id : {2, 3, 4}) cluster().set_tenure(id, Tenure::leaving);
  ASSERT_TRUE(eventually([&] { return disk(0).state.head.seats.changing(); }));
  ASSERT_EQ(disk(0).state.head.seats.next, (Nodes{0, 1, 5, 6, 7}));

  // The three that are to leave promise, and then hear no more.
  held = [](const Request& request) {
    return request.from == 0 && request.to >= 2 && request.to <= 4 && !is<Poll>(request) &&
           !is<Promise>(request);
  };
  const Ballot before = disk(0).state.promised;
  restart({0});
  ASSERT_TRUE(eventually([&] { return disk(5).state.head.stamp.ballot > before; }));
  run(1s);
  EXPECT_FALSE(cluster()[0].host.claim());
  crash({0});
  ASSERT_TRUE(elects(2, {2, 3, 4}));
  EXPECT_TRUE(write(2, "a"));
}

TEST_F(Races, ADeposedCoordinatorDoesNotRejoinItsWayBack) {
  found(5);
  cluster()[0].process.paused_until = 1min;
  ASSERT_TRUE(elects(1, {1, 2, 3, 4}));
  ASSERT_TRUE(write(1, "a"));
  crash({1});

  run(1min);
  EXPECT_FALSE(cluster()[0].host.claim());
  EXPECT_TRUE(elects(2, everyone));
  EXPECT_TRUE(has(2, "a"));
}

TEST_F(Races, AMemberDropsAWriteThatAnElectionMissed) {
  found(5);
  reach[0] = {0, 4};
  ASSERT_FALSE(write(0, "missed"));
  ASSERT_TRUE(has(4, "missed"));
  crash({0});
  ASSERT_TRUE(elects(1, {1, 2, 3}));
  ASSERT_TRUE(write(1, "a"));

  reach[1] = everyone;
  ASSERT_TRUE(eventually([&] { return has(4, "a"); }));
  EXPECT_EQ(*disk(4).records, *disk(1).records);
}

TEST_F(Races, ARepeatedFirstStateDoesNotOverwriteAWrite) {
  found(5);
  reach[0] = {0, 1, 2};
  ASSERT_TRUE(write(0, "a"));
  crash({0, 1});
  deliver([](const Request& request) { return is<Found>(request) && request.to == 2; });
  EXPECT_TRUE(has(2, "a"));
}

// Node 4 slept through the first write, and passes its first state on to a wiped node.
TEST_F(Races, AFirstStateMakesNoNodeSteady) {
  start(6);
  held = [](const Request& request) { return request.to == 4 && is<Promise>(request); };
  ASSERT_TRUE(elects(0, everyone));
  run(50ms);
  ASSERT_TRUE(disk(4).state.head.is_first());
  crash({0});
  put_back(2, {});
  reach[4] = {2, 4};
  ASSERT_TRUE(eventually([&] { return disk(2).state.head.is_first(); }));
  reach[2] = {2};
  run(3s);
  EXPECT_FALSE(cluster()[2].host.status().proven);
}

TEST_F(Races, NodesThatMissedARecoveryAndOneOldDiskElectNobody) {
  found(7);
  const CatalogDisk old = disk(3);
  crash({0, 1, 2});
  cluster().recover(3);
  ASSERT_TRUE(elects(3, everyone));
  ASSERT_EQ(cluster().entered, 2U);
  ASSERT_TRUE(write(3, "a"));

  crash({4, 5, 6});
  reach[3] = {};
  put_back(3, old);
  restart({0, 1, 2});
  EXPECT_FALSE(elects(0, everyone));
  cluster().archive_up = false;
  EXPECT_FALSE(elects(0, everyone));
  restart({4, 5, 6});
  EXPECT_TRUE(elects(4, everyone));
  EXPECT_TRUE(has(4, "a"));
}

// Node 2 promises node 4 a high ballot, forgets that, and is repaired in a lower one. Node 3 promises the
// lower one too, and only then gets node 4's request.
TEST_F(Races, APromiseIsRefusedIfAnotherCameAfterThePoll) {
  found(5);
  const CatalogDisk old = disk(2);
  const Ballot high{1, old.state.promised.number + 2};
  reach[0] = {};
  cluster()[0].host.feed([](Proposer& proposer) { proposer.resign("the test says so"); });
  held = [&](const Request& request) {
    if (request.from == 0) return request.to == 3 && is<Append>(request);
    return is<Promise>(request) && request.to != 4 &&
           (request.to == 3 || std::get<Promise>(request.body).ballot != high);
  };
  reach[4] = {2, 3, 4};
  ASSERT_TRUE(eventually([&] { return disk(2).state.promised == high; }));
  run(50ms);

  put_back(2, old);
  ASSERT_TRUE(elects(0, {0, 1, 2, 3}));
  ASSERT_TRUE(write(0, "a"));
  ASSERT_LT(disk(3).state.promised, high);
  deliver(
      [](const Request& request) { return is<Promise>(request) && request.from == 4 && request.to == 3; });
  EXPECT_LT(disk(3).state.promised, high);
  EXPECT_FALSE(cluster()[4].host.claim());
}

// Nodes 3 and 4 sleep through a change of members. Nodes 0 and 1 go back to before it, one after the other.
TEST_F(Races, ANoteKeepsAnOldSetOfMembersFromElecting) {
  found(8);
  const CatalogDisk old0 = disk(0);
  const CatalogDisk old1 = disk(1);
  crash({3, 4});
  for (const NodeId id : {0, 1, 3, 4}) cluster().set_tenure(id, Tenure::leaving);
  ASSERT_TRUE(eventually([&] { return disk(2).state.head.seats == Seats{{2, 5, 6, 7}}; }));
  reach[0] = {};
  put_back(0, old0);
  ASSERT_TRUE(elects(2, everyone));
  ASSERT_TRUE(eventually([&] { return !cluster()[0].host.bad(); }));
  ASSERT_EQ(disk(0).state.head, old0.state.head);

  crash({2, 5, 6, 7});
  put_back(1, old1);
  restart({3, 4});
  EXPECT_FALSE(elects(3, everyone));
}

TEST_F(Races, TwoEmptyDisksDoNotHelpToElect) {
  found(5);
  reach[0] = {0, 1, 2};
  ASSERT_TRUE(write(0, "a"));
  crash({0});
  put_back(1, {});
  put_back(2, {});
  EXPECT_FALSE(elects(3, everyone));
  restart({0});
  EXPECT_TRUE(elects(0, everyone));
  EXPECT_TRUE(has(0, "a"));
}

TEST_F(Races, TwoOldDisksLoseNothingWhileTheThirdHolderAnswers) {
  found(5);
  const CatalogDisk old = disk(1);
  reach[0] = {0, 1, 2};
  ASSERT_TRUE(write(0, "a"));
  reach[0] = {};
  put_back(1, old);
  put_back(2, old);
  EXPECT_FALSE(elects(3, everyone));
  EXPECT_TRUE(elects(0, everyone));
  EXPECT_TRUE(has(0, "a"));
}

TEST_F(Races, AClusterWithNoDisksLeftIsNotFoundedAgain) {
  found(5);
  for (const NodeId id : {0, 1, 2, 3, 4}) put_back(id, {});
  EXPECT_FALSE(elects(0, everyone));
  EXPECT_TRUE(cluster()[0].host.status().needs_recovery);
}

// Without node 4, the seats would be two live nodes and two dead ones.
TEST_F(Races, ANewCoordinatorKeepsALeavingMemberThatItNeeds) {
  found(5);
  crash({0, 1});
  cluster().set_tenure(4, Tenure::leaving);
  ASSERT_TRUE(elects(2, everyone));
  run(1s);
  EXPECT_TRUE(write(2, "a"));
}

// Nodes 0 and 3 are wiped.
TEST_F(Races, TwoSilentNodesOfFourAreNoSignOfALoss) {
  found(4);
  crash({1, 2});
  put_back(0, {});
  put_back(3, {});
  ASSERT_FALSE(disk(3).state.head.exists());
  EXPECT_FALSE(eventually([&] { return cluster()[0].host.status().needs_recovery; }));
  restart({1, 2});
  EXPECT_TRUE(elects(1, everyone));
}

TEST_F(Races, NoCatalogServesBeforeEveryFounderHasItsFirstState) {
  start(5);
  held = [](const Request& request) { return request.to == 4 && is<Found>(request); };
  reach[0] = everyone;
  ASSERT_TRUE(eventually([&] { return disk(3).state.head.exists(); }));
  crash({4});
  held = {};
  EXPECT_FALSE(elects(0, everyone));
  cluster().start(4);
  ASSERT_TRUE(elects(0, everyone));
  ASSERT_TRUE(write(0, "a"));

  crash({0, 1, 2, 3, 4});
  put_back(2, {});
  for (const NodeId id : {0, 1, 4}) cluster().start(id);
  EXPECT_TRUE(elects(0, everyone));
}

// Node 5's poll finds blank disks, and waits for node 4 while the others found the catalog.
TEST_F(Races, APollFromBeforeTheFoundingIsNoSignOfALoss) {
  start(6);
  reach[5] = {0, 1, 2, 3, 5};
  ASSERT_TRUE(
      eventually([&] { return cluster()[5].host.status().problem.find("founded") != std::string::npos; }));
  run(1500ms);
  cluster()[5].process.paused_until = 30s;
  ASSERT_TRUE(elects(0, {0, 1, 2, 3, 4}));
  EXPECT_FALSE(eventually([&] { return cluster()[5].host.status().needs_recovery; }, 1min));
}

}  // namespace
}  // namespace cairn::sim
