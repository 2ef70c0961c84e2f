// The simulator's own etcd and oracle: they must allow and demand what the real ones do.
#include <gtest/gtest.h>

#include "sim/faults.hpp"
#include "sim/node.hpp"

namespace cairn::sim {
namespace {

class SimulatedCatalog : public testing::Test {
 protected:
  SimulatedCatalog() { Faults(world).heal(); }

  /// Commits a write, and returns its entry.
  const Entry* write(NodeId leader) {
    Head head = world.raft.members[leader].data.last->head;
    head.claimant = world.random.next();
    world.raft.propose(leader, head, {});
    world.raft.serve(leader);
    return world.raft.members[leader].data.last;
  }

  void cut_logs_at(const Entry* entry) {
    for (Member& member : world.raft.members) member.data.last = member.data.applied = entry;
  }

  World world{1, nullptr};
};

TEST_F(SimulatedCatalog, AGuardCoversItsWriteAndNoEntryAfterIt) {
  world.schedule.run_until(5s);
  Keeper& keeper = world.node(0).keeper();
  const NodeId leader = keeper.ask().value();
  const Entry* record = write(leader);
  world.raft.note_promotion(leader, keeper.report().knows.roster);
  world.raft.propose_nothing(leader);
  ASSERT_TRUE(keeper.guard(*world.raft.members[leader].data.last));
  EXPECT_EQ(keeper.report().knows.floor, record->revision);

  cut_logs_at(record);
  EXPECT_NO_THROW(keeper.guard(*write(leader)));
  cut_logs_at(record);
  EXPECT_THROW(keeper.guard(*write(leader)), Violation);
}

TEST_F(SimulatedCatalog, AMemberTakesNoPartInAnotherCatalogThatSeatsItsToken) {
  const catalog::Roster first{.catalog = 1, .seats = {{0, 10}, {1, 11}, {2, 12}}};
  const catalog::Roster second{.catalog = 2, .seats = first.seats};
  world.raft.take(first, first.seats[0]);
  world.raft.take(second, second.seats[1]);
  world.raft.stand(0);
  EXPECT_FALSE(world.raft.members[0].leads);

  world.raft.take(first, first.seats[2]);
  world.raft.stand(0);
  EXPECT_EQ(world.raft.serve(0), 0U);
  EXPECT_EQ(world.raft.members[1].data.last->index, 1U);
}

}  // namespace
}  // namespace cairn::sim
