// Random faults, one on the heels of another, under a writer that must never lose what was confirmed.
#include <csignal>
#include <random>
#include <thread>

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

class Storm : public testing::TestWithParam<std::uint32_t> {
 protected:
  Storm() : cluster(GetParam()) {
    cluster.config.replace_after = 1s;
    cluster.found();
  }

  NodeId any_node() { return random() % GetParam(); }
  void linger() { std::this_thread::sleep_for(Millis(random() % 600)); }

  /// Checks the count from any node, and raises it a few times.
  void check_and_write() {
    const auto [catalog, records] = cluster.claim(any_node());
    ASSERT_EQ(records.contains("count") ? std::stoi(records.at("count")) : 0, confirmed);
    for (int i = 0; i < 3; ++i) {
      persevere([&] { catalog->write({{"count", std::to_string(confirmed + 1)}}, {}); });
      ++confirmed;
    }
  }

  /// Any number of processes may fail at once.
  void disturb_processes() {
    const NodeId node = any_node();
    switch (random() % 4) {
      case 0:
        return cluster.signal_member(node, SIGKILL);
      case 1:
        cluster.signal_member(node, SIGSTOP);
        linger();
        return cluster.signal_member(node, SIGCONT);
      case 2:
        cluster.stop(node);
        linger();
        return cluster.start(node);
      default:
        cluster.stop_all();
        return cluster.start_all();
    }
  }

  /// Disks fail one at a time, so the cluster heals before and after.
  void disturb_a_disk() {
    const NodeId node = any_node();
    cluster.stop(node);
    cluster.copy_disk(node);
    cluster.start(node);
    check_and_write();
    cluster.await_full_strength();
    const bool all = random() % 2 == 0;
    all ? cluster.stop_all() : cluster.stop(node);
    random() % 2 == 0 ? cluster.wipe(node) : cluster.roll_back(node);
    all ? cluster.start_all() : cluster.start(node);
    check_and_write();
    cluster.await_full_strength();
  }

  /// Give --gtest_random_seed for other faults.
  std::mt19937 random{static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) + GetParam()};
  Cluster cluster;
  int confirmed = 0;
};
INSTANTIATE_TEST_SUITE_P(Nodes, Storm, testing::Values(4, 7), testing::PrintToStringParamName());

TEST_P(Storm, NothingConfirmedIsLostAndTheCatalogHeals) {
  for (int round = 0; round < 3; ++round) {
    for (int fault = 0; fault < 5; ++fault) {
      disturb_processes();
      random() % 2 == 0 ? linger() : check_and_write();
    }
    check_and_write();
    cluster.await_full_strength();
    disturb_a_disk();
  }
}

}  // namespace
}  // namespace cairn::catalog
