// Members that return with their own, an old or an empty disk, one by one or all at once.
#include <csignal>
#include <thread>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

const Records v2{{"version", "2"}};

/// Waits until the node has caught up as another member than `old`, and all is well.
void await_rejoin(Cluster& cluster, NodeId node, Token old) {
  await([&] {
    const Token now = cluster.memory(node).disk.token;
    return now != 0 && now != old;
  });
  cluster.await_full_strength();
}

/// Leaves a copy of the node's disk from before version 2, and from before the other members' seats.
void age_copy(Cluster& cluster, NodeId node, std::initializer_list<NodeId> rejoining) {
  cluster.put(0, "version", "1");
  cluster.stop_all();
  cluster.copy_disk(node);
  cluster.start_all();
  cluster.await_full_strength();
  for (const NodeId other : rejoining) {
    const Token old = cluster.memory(other).disk.token;
    cluster.stop(other);
    cluster.start(other);
    await_rejoin(cluster, other, old);
  }
  cluster.put(0, "version", "2");
}

class Restart : public testing::TestWithParam<std::uint32_t> {
 protected:
  Restart() : cluster(GetParam()) { cluster.found(); }
  Cluster cluster;
};
INSTANTIATE_TEST_SUITE_P(Nodes, Restart, testing::Values(4, 5), testing::PrintToStringParamName());

TEST_P(Restart, EachMemberRejoinsAsANewOneWhileWritesGoOn) {
  const auto catalog = cluster.claim(0).first;
  int written = 0;
  {
    const std::jthread writer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        persevere([&] { catalog->write({{"count", std::to_string(written + 1)}}, {}); });
        ++written;
      }
    });
    for (NodeId node = 0; node < GetParam(); ++node) {
      const Token old = cluster.memory(node).disk.token;
      if (node == 0) {
        cluster.signal_member(node, SIGKILL);
      } else {
        cluster.stop(node);
        if (node == 2) cluster.wipe(node);
        cluster.start(node);
      }
      await_rejoin(cluster, node, old);
    }
  }
  EXPECT_EQ(cluster.records(1), (Records{{"count", std::to_string(written)}}));
}

TEST_P(Restart, AllReturnButOne) {
  cluster.put(0, "version", "2");
  cluster.stop_all();
  for (NodeId node = 1; node < GetParam(); ++node) cluster.start(node);
  EXPECT_EQ(cluster.records(1), v2);
  EXPECT_FALSE(cluster.status(1).full_strength);
  cluster.start(0);
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(0), v2);
}

TEST_P(Restart, AllReturnWithOneEmpty) {
  cluster.put(0, "version", "2");
  cluster.stop_all();
  cluster.wipe(0);
  cluster.archive_is_new = true;
  cluster.start_all();
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(0), v2);
}

TEST_P(Restart, AllReturnWithOneRolledBack) {
  age_copy(cluster, 1, {});
  cluster.stop_all();
  cluster.roll_back(1);
  cluster.start_all();
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(1), v2);
}

TEST_P(Restart, AllReturnWithOneRolledBackToAnOldMembership) {
  age_copy(cluster, 1, {0, 2, 3});
  cluster.stop_all();
  cluster.roll_back(1);
  cluster.start_all();
  cluster.await_full_strength();
  EXPECT_EQ(cluster.records(1), v2);
}

TEST_P(Restart, OneReturnsAsAMemberThatWasRemovedLongAgo) {
  age_copy(cluster, 1, {1});
  const Token old = cluster.memory(1).disk.token;
  cluster.stop(1);
  cluster.roll_back(1);
  cluster.start(1);
  cluster.await_full_strength();
  EXPECT_NE(cluster.memory(1).disk.token, old);
  EXPECT_EQ(cluster.records(1), v2);
}

TEST_P(Restart, OthersCrashAtEachStepOfARejoin) {
  cluster.put(0, "version", "2");
  const auto removed = [&](Token old) { return cluster.memory(0).roster.find(old) == nullptr; };
  const auto added = [&](Token old) {
    return removed(old) && cluster.memory(0).roster.seats.size() == GetParam();
  };
  for (const auto& step : std::vector<std::function<bool(Token)>>{removed, added}) {
    for (const std::string_view victim : {"itself", "another", "all"}) {
      const Token old = cluster.memory(3).disk.token;
      cluster.stop(3);
      cluster.start(3);
      await([&] { return step(old); });
      if (victim == "all") {
        cluster.stop_all();
        cluster.start_all();
      } else {
        const NodeId node = victim == "itself" ? 3 : 2;
        cluster.stop(node);
        cluster.start(node);
      }
      await_rejoin(cluster, 3, old);
    }
  }
  EXPECT_EQ(cluster.records(3), v2);
}

}  // namespace
}  // namespace cairn::catalog
