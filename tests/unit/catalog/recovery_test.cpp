// Founding, replacement of dead members, and losses that only a new catalog ends.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

using testing::HasSubstr;

const Records v2{{"version", "2"}};

void await_problem(Cluster& cluster, NodeId node, std::string_view text) {
  await([&] { return cluster.status(node).problem.find(text) != std::string::npos; });
}

TEST(Founding, WaitsForEveryFounder) {
  Cluster cluster(6);
  cluster.start({0, 1, 2, 3, 5});
  await_problem(cluster, 0, "needs nodes 0 to 4");
  EXPECT_THROW(cluster.keeper(0).open()->office({}), Unavailable);
  EXPECT_EQ(cluster.status(0).incarnation, 0U);
  cluster.stop(5);
  cluster.start(4);
  cluster.await_full_strength();
  EXPECT_EQ(cluster.status(4).incarnation, 1U);
}

TEST(Founding, SurvivesACrashOfAllAtEachStep) {
  const std::vector<std::function<bool(Cluster&)>> steps{
      [](Cluster& cluster) { return cluster.memory(0).roster.exists(); },
      [](Cluster& cluster) { return cluster.member_process(2) != 0; },
      [](Cluster& cluster) { return cluster.memory(2).disk.token != 0; },
      [](Cluster& cluster) { return cluster.memory(2).roster.established; }};
  for (const auto& step : steps) {
    Cluster cluster(5);
    cluster.start_all();
    await([&] { return step(cluster); });
    cluster.stop_all();
    cluster.start_all();
    cluster.await_full_strength();
    EXPECT_EQ(cluster.records(0), Records{});
  }
}

TEST(Replacement, ADeadMemberMovesToASpareNodeAndMayReturn) {
  Cluster cluster(6);
  cluster.config.replace_after = 1s;
  cluster.found();
  cluster.put(0, "version", "2");
  cluster.stop(0);
  await([&] { return cluster.status(5).member; });
  cluster.await_full_strength();

  // Node 0 now knows only a roster that is out of date.
  cluster.start(0);
  cluster.await_full_strength();
  EXPECT_FALSE(cluster.status(0).member);
  EXPECT_EQ(cluster.records(0), v2);
}

TEST(Replacement, WritingResumesWithTwoMembersDead) {
  Cluster cluster(5);
  cluster.found();
  cluster.stop(3);
  cluster.stop(4);
  cluster.put(0, "version", "2");
  EXPECT_EQ(cluster.memory(0).roster.voters().size(), 4U);
  cluster.start({3, 4});
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(4), v2);
}

TEST(Replacement, AMemberComesBackAfterItsFolderVanishesUnderIt) {
  Cluster cluster(4);
  cluster.found();
  cluster.put(0, "version", "2");
  const Token old = cluster.memory(2).disk.token;
  const auto& folder = cluster.config.nodes[2].folder;
  std::filesystem::rename(folder / "catalog", folder / "elsewhere");
  await([&] { return cluster.memory(2).disk.token != 0 && cluster.memory(2).disk.token != old; });
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(2), v2);
}

TEST(Replacement, AMemberWithADamagedLogComesBackAfterAPowerCut) {
  Cluster cluster(5);
  cluster.found();
  cluster.put(0, "version", "2");
  cluster.stop_all();
  const auto data = Folder(cluster.config.nodes[1].folder).member_data(cluster.memory(1).disk.token);
  for (const auto& file : std::filesystem::directory_iterator(data / "member" / "wal"))
    write_file_durably(file, std::string(4096, 'x'));
  cluster.start_all();
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(1), v2);
}

TEST(Recovery, AllFoldersLostMeansANewIncarnationOfAnySize) {
  Cluster cluster(6);
  cluster.found();
  cluster.put(0, "version", "2");
  cluster.stop_all();
  for (NodeId node = 0; node < 6; ++node) cluster.wipe(node);
  cluster.config.nodes.resize(4);
  cluster.start({0, 1});
  await([&] { return cluster.status(1).needs_recovery; });
  EXPECT_THAT(cluster.status(1).problem, HasSubstr("cairn recover"));
  EXPECT_THROW(cluster.keeper(1).refound(2, {}), Unavailable);

  cluster.start({2, 3});
  await([&] { return cluster.status(3).needs_recovery; });
  EXPECT_EQ(cluster.status(0).incarnation, 0U);
  cluster.keeper(3).refound(2, {});
  cluster.await_full_strength();
  persevere([&] { EXPECT_EQ(cluster.keeper(0).open()->office({}).term, Term{2} << 32); });
  EXPECT_EQ(cluster.records(0), Records{});
  EXPECT_THROW(cluster.keeper(0).refound(1, {}), Refused);
}

TEST(Recovery, SurvivorsOfThreeLostDisksSetTheirDataAside) {
  Cluster cluster(5);
  cluster.found();
  {
    const auto old_handle = cluster.claim(3).first;
    for (const NodeId node : {0, 1, 2, 4}) cluster.signal_member(node, SIGSTOP);
    for (const NodeId node : {0, 1, 2, 4}) cluster.stop(node);
    for (const NodeId node : {0, 1, 2}) cluster.wipe(node);
    cluster.start({0, 1, 2});
    await([&] { return cluster.status(0).needs_recovery && cluster.status(3).needs_recovery; });
    cluster.keeper(0).refound(2, {});
    await([&] { return cluster.status(3).incarnation == 2; });
    EXPECT_THROW(old_handle->write({{"version", "1"}}, {}), Refused);
  }
  cluster.put(1, "version", "2");
  const Token old = cluster.memory(4).disk.token;
  cluster.start(4);
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(4), v2);
  EXPECT_TRUE(exists(Folder(cluster.config.nodes[4].folder).file(fmt::format("retired-1-{:016x}", old))));
}

TEST(Recovery, MayBeginOnANodeThatNoMemberAsks) {
  Cluster cluster(9);
  cluster.found();
  cluster.put(0, "version", "2");
  // Members ask every node for a few seconds after any trouble, and then only the first eight.
  const Instant calm = after(3s);
  await([&] { return Clock::now() > calm; });
  const std::jthread recovery(
      [&](const std::stop_token& stop) { EXPECT_NO_THROW(cluster.keeper(8).refound(2, stop)); });
  await([&] { return cluster.status(8).incarnation == 2 && cluster.status(8).full_strength; });
  EXPECT_EQ(cluster.records(8), Records{});
}

TEST(Recovery, ACatalogBehindWhatANodeHasSeenIsRefused) {
  Cluster cluster(6);
  cluster.found();
  cluster.put(5, "version", "1");
  cluster.stop_all();
  for (NodeId node = 0; node < 5; ++node) cluster.copy_disk(node);
  cluster.start_all();
  cluster.put(5, "version", "2");
  cluster.stop_all();
  for (NodeId node = 0; node < 5; ++node) cluster.roll_back(node);
  cluster.start_all();
  await([&] { return cluster.status(0).needs_recovery && cluster.status(5).needs_recovery; });
  EXPECT_THROW(cluster.keeper(0).open()->office({}), Unavailable);
  EXPECT_THROW(cluster.keeper(5).open()->office({}), Unavailable);
  cluster.keeper(5).refound(2, {});
  EXPECT_EQ(cluster.records(5), Records{});
}

}  // namespace
}  // namespace cairn::catalog
