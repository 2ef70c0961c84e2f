// A node that is only busy keeps its place and its ranks, and costs no version.
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

struct BusyNodes : testing::Test, Rig {
  BusyNodes() {
    Report writer = writer_of(1, 1);
    writer.writing->options.deadline = 2s;
    report(3, writer);
    settle();
  }

  bool up(NodeId node) const { return relays[0].map().up(node); }
  State state() { return Ledger(catalog).at(verdicts.at(1).txn).state; }
};

TEST_F(BusyNodes, StayUpPastTheirRanksLeaseAndDeadline) {
  coordinator->note(3, {2s});
  dead = {3};
  relays[3].note({}, 2s);
  pass(15s);
  EXPECT_TRUE(up(3));
  EXPECT_EQ(state(), State::open);
  pass(1200ms);
  EXPECT_FALSE(up(3));
  pass(lease + 200ms);
  EXPECT_EQ(state(), State::aborted);
}

TEST_F(BusyNodes, AreDownAsSoonAsOthersIfTheirKernelIsSilent) {
  coordinator->note(3, {2s, true});
  dead = {2, 3};
  pass(timing::node_silence + 200ms);
  EXPECT_FALSE(up(2));
  EXPECT_FALSE(up(3));
}

TEST_F(BusyNodes, KeepTheLeaseOfARankWhoseReportsMayLieUnread) {
  coordinator->note(3, {1s});
  relays[3].note({}, 1s);
  pass(2 * lease);
  EXPECT_EQ(state(), State::open);
  pass(lease);
  EXPECT_EQ(state(), State::aborted);
}

TEST_F(BusyNodes, StayInTouchWithABusyCoordinator) {
  relays[1].note({1s}, 0ms);
  relays[2].note({1s, true}, 0ms);
  for (Millis time{0}; time < timing::out_of_touch; time += 100ms) {
    for (Relay& relay : relays) relay.pass(100ms);
  }
  EXPECT_TRUE(relays[1].in_touch());
  EXPECT_FALSE(relays[2].in_touch());
  EXPECT_FALSE(relays[3].in_touch());
}

// The batches of `late` nodes take 300 ms longer, once.
bool stays_up_after_delays_of(const std::set<NodeId>& late, Millis later) {
  Rig rig;
  rig.pass(200ms);
  rig.dead = late;
  rig.pass(300ms);
  rig.dead = {};
  rig.pass(later);
  rig.coordinator->note(3, {.deaf = true});
  rig.dead = {3};
  rig.pass(2s);
  const bool up = rig.relays[0].map().up(3);
  rig.pass(1s);
  EXPECT_FALSE(rig.relays[0].map().up(3));
  return up;
}

TEST(SlowCoordinator, DoubtsItsOwnLinkWhileMostNodesAreLate) {
  EXPECT_TRUE(stays_up_after_delays_of({1, 2}, 100ms));
  EXPECT_FALSE(stays_up_after_delays_of({3}, 100ms));
  EXPECT_FALSE(stays_up_after_delays_of({1, 2}, 6s));
}

TEST(NewTerm, CountsTheLeaseFromItsPredecessorsDeathButNotFromAnOutagesStart) {
  for (const auto& [nodes, due] : {std::pair{6U, 9500ms}, {250U, 8500ms}, {1000U, 8000ms}}) {
    const Membership members(nodes);
    NodeSessions roster(members, 1, 0, first_groups(members));
    EXPECT_EQ(Parties(roster, 10s, 1h).due_back(), due);
    EXPECT_EQ(Parties(roster, 10s, 0ms).due_back(), 10s);
  }
}

}  // namespace
}  // namespace cairn::commit
