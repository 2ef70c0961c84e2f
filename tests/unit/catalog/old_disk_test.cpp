// One history, played against plain etcd and against the guard: a bare majority acknowledges version 2,
// all of it but one member goes away, and that one returns with an old disk to those who lagged.
#include <csignal>

#include "catalog/member.hpp"
#include "cluster.hpp"

namespace cairn::catalog {
namespace {

TEST(OldDisk, PlainEtcdLosesAnAcknowledgedWrite) {
  const Site site(3);
  const Roster roster{.incarnation = 1, .catalog = 7, .seats = {{0, 10}, {1, 11}, {2, 12}}};
  std::map<NodeId, std::unique_ptr<Member>> members;
  const auto start = [&](std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      const Folder folder(site.config.nodes[node].folder);
      folder.save({});
      members[node] = std::make_unique<Member>(site.config, site.book(), folder, roster, roster.seats[node]);
    }
  };
  Gateway gateway(site.config, site.book(), 0, roster.catalog);
  const auto read = [&](NodeId node) {
    std::optional<std::string> value;
    persevere([&] { value = etcd::value_of(gateway.call(node, etcd::read("version"), 2s).value()); });
    return value;
  };
  const auto write = [&](std::string_view value) {
    const auto put = etcd::put("version", value);
    const auto request = etcd::transaction(etcd::if_absent("version"), etcd::Json::array({put}), put);
    persevere([&] { gateway.call(0, request, 2s).value(); });
  };

  start({0, 1, 2});
  write("1");
  for (const NodeId node : {0, 1, 2}) ASSERT_EQ(read(node), "1");
  members.clear();
  site.copy_disk(1);

  start({0, 1});
  write("2");
  ASSERT_EQ(read(1), "2");
  members.clear();
  site.roll_back(1);

  start({1, 2});
  EXPECT_EQ(read(2), "1");
}

/// Leaves every node stopped, version 2 confirmed without the laggards, and node 1 back at version 1.
void play(Cluster& cluster, std::initializer_list<NodeId> laggards) {
  cluster.found();
  cluster.put(0, "version", "1");
  // A member that is late to resume rejoins in a new seat. The copy would then be older than this story
  // needs.
  await([&] {
    cluster.stop_all();
    cluster.copy_disk(1);
    const Roster copied = cluster.memory(1).disk.roster;
    cluster.start_all();
    cluster.await_full_strength();
    return same_voters(copied, cluster.memory(1).roster);
  });
  for (const NodeId node : laggards) cluster.stop(node);
  cluster.put(0, "version", "2");
  cluster.stop_all();
  cluster.roll_back(1);
}

void expect_waiting(Cluster& cluster, std::initializer_list<NodeId> nodes) {
  cluster.start(nodes);
  const Instant long_enough_to_elect = after(3s);
  await([&] {
    for (const NodeId node : nodes) {
      if (cluster.member_process(node) != 0 || cluster.status(node).needs_recovery)
        fail(Errc::invalid, "node {} did not wait", node);
    }
    return Clock::now() > long_enough_to_elect;
  });
  EXPECT_THROW(cluster.keeper(1).open()->office({}), Unavailable);
}

TEST(OldDisk, AStaleMajorityOfFiveWaitsAndThenFindsTheWrite) {
  Cluster cluster(5);
  play(cluster, {3, 4});
  expect_waiting(cluster, {1, 3, 4});
  cluster.start(2);
  EXPECT_EQ(cluster.records(1), (Records{{"version", "2"}}));
  cluster.start(0);
  cluster.await_full_strength();
}

TEST(OldDisk, AStaleHalfOfFourWaitsAndThenFindsTheWrite) {
  Cluster cluster(4);
  play(cluster, {3});
  expect_waiting(cluster, {1, 3});
  cluster.start(2);
  EXPECT_EQ(cluster.records(1), (Records{{"version", "2"}}));
}

TEST(OldDisk, AnEmptyDiskIsNotPresent) {
  Cluster cluster(5);
  play(cluster, {});
  cluster.wipe(1);
  expect_waiting(cluster, {1, 2, 3, 4});
  cluster.start(0);
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(1), (Records{{"version", "2"}}));
}

}  // namespace
}  // namespace cairn::catalog
