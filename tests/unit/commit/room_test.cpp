// The fullest node stays short of its capacity while nodes come and go.
#include <gtest/gtest.h>

#include "commit/room/room.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class UnevenRoom : public testing::Test, public Rig {
 protected:
  /// Commits a version that takes 950 MiB of node 3's 1,024, and 800 of each other's.
  UnevenRoom() {
    Report writer = writer_of(1, 1);
    report(0, writer);
    settle();
    writer.writing->txn = verdicts.at(1).txn;
    writer = finished(writer);
    writer.writing->receipt->totals.footprint = 3350 * MiB;
    report(0, writer);
    for (NodeId node = 0; node < nodes; ++node) facts[node].pinned_bytes = (node == 3 ? 950 : 800) * MiB;
    pass(500ms);
  }

  std::uint64_t free_bytes() { return ask(query::Health{}).health.activity.room.free_bytes; }

  /// Begins a version that would rather be refused than wait, and asks for its room.
  void ask_without_waiting(std::uint64_t bytes) {
    Report writer = writer_of(2, 2);
    writer.writing->options.when_full = WhenFull::refuse;
    report(0, writer);
    settle();
    writer.writing->txn = verdicts.at(2).txn;
    writer.writing->wanted = bytes;
    ++writer.serial;
    report(0, writer);
    settle();
  }
};

TEST_F(UnevenRoom, ANodeThatOnlyReportedFirstRefusesNoVersion) {
  ask_without_waiting(100 * MiB);
  EXPECT_EQ(verdicts.at(2).allowed, 0);
  for (NodeFacts& node : facts) node.pinned_bytes = 950 * MiB;
  pass(2s);
  EXPECT_EQ(verdicts.at(2).state, State::open);
  EXPECT_GE(verdicts.at(2).allowed, 100 * MiB);
}

TEST_F(UnevenRoom, ANodeThatStaysFullerRefusesIt) {
  ask_without_waiting(100 * MiB);
  pass(1200ms);
  EXPECT_EQ(verdicts.at(2).ending.code, Errc::buffer_full);
}

TEST_F(UnevenRoom, WhatEvenNodesWouldNotHoldIsRefusedAtOnce) {
  ask_without_waiting(500 * MiB);
  EXPECT_EQ(verdicts.at(2).ending.code, Errc::buffer_full);
}

TEST_F(UnevenRoom, ASuccessorThatHasYetToStartFreesNone) {
  ASSERT_EQ(free_bytes(), 0);
  ASSERT_TRUE(ask(query::Enlist{4, {.address = {"new", 1}, .replaces = 3}}).status.ok());
  pass(500ms);
  EXPECT_EQ(free_bytes(), 0);
}

TEST_F(UnevenRoom, ASuccessorIsOwedWhatItsPredecessorHasOfAnOpenVersion) {
  report(0, writer_of(2, 2));
  settle();
  facts[3].open_bytes[verdicts.at(2).txn] = 50 * MiB;
  ASSERT_TRUE(ask(query::Enlist{4, {.address = {"new", 1}, .replaces = 3}}).status.ok());
  relays.emplace_back(4, boot_of(4), lease).follow(term);
  facts.push_back({GiB});
  std::map<NodeId, std::uint64_t> told;
  watch = [&](NodeId node, const Relay::Effects& effects) {
    if (effects.bequeathed_bytes > 0) told[node] = *effects.bequeathed_bytes;
  };
  for (int tick = 0; tick < 15; ++tick) {
    upward(4);
    pass(100ms);
  }
  EXPECT_EQ(told, (decltype(told){{4, 50 * MiB}}));
}

TEST_F(UnevenRoom, AWipedNodeIsAsFullAsRepairWillMakeIt) {
  facts[3].owed_bytes = std::exchange(facts[3].pinned_bytes, 0);
  pass(500ms);
  EXPECT_EQ(free_bytes(), 0);

  // Nor is what it is owed counted twice.
  facts[3].owed_bytes = 800 * MiB;
  pass(500ms);
  EXPECT_EQ(free_bytes(), writable(4 * GiB) - 3350 * MiB);
}

}  // namespace
}  // namespace cairn::commit
