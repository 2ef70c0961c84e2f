// What the coordinator does about nodes that call themselves slow.
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

TEST(SlowNodes, TheUsualPaceIsTheMedianOfEnoughNodes) {
  std::vector<NodeFacts> facts(5);
  LiveFacts live;
  for (const NodeFacts& each : facts) live.push_back(&each);
  facts[0].paces[Way::link_in] = {1};
  facts[1].paces[Way::link_in] = {900};
  EXPECT_TRUE(usual_paces(live).empty());
  facts[2].paces[Way::link_in] = {100};
  EXPECT_EQ(usual_paces(live).at(Way::link_in).bytes_per_s, 100);
}

TEST(SlowNodes, AtMostAThirdAreMarkedAndTheyStayUp) {
  Rig rig;
  const ClusterMap& map = rig.relays[0].map();
  rig.facts[2].slow.disk = true;
  rig.pass(200ms);
  rig.facts[1].slow.link = true;
  rig.pass(200ms);
  EXPECT_TRUE(map.slow(2) && map.takes_new_segments(2));
  EXPECT_FALSE(map.slow(1));
  rig.facts[2].slow = {};
  rig.pass(200ms);
  EXPECT_TRUE(map.slow(1));
  EXPECT_FALSE(map.slow(2));
}

TEST(SlowNodes, OneIsSparedOnlyWhileItsRoomIsNotNeeded) {
  Rig rig;
  const ClusterMap& map = rig.relays[0].map();
  rig.facts[2].slow.disk = true;
  Report writer = writer_of(1, 1);
  rig.report(0, writer);
  rig.pass(200ms);
  writer.writing->txn = rig.verdicts.at(1).txn;
  for (const auto& [wanted, spared] : {std::pair(250 * MiB, true), std::pair(500 * MiB, false)}) {
    writer.writing->wanted = wanted;
    ++writer.serial;
    rig.report(0, writer);
    rig.settle();
    EXPECT_GE(rig.verdicts.at(1).allowed, wanted);
    EXPECT_TRUE(map.slow(2));
    EXPECT_EQ(map.spared(2), spared);
  }
}

TEST(SlowNodes, TheOthersDivideItsShareOfADrain) {
  Rig rig;
  rig.log_answers = true;
  rig.fail_over();
  rig.settle();
  std::map<TaskId, std::pair<NodeId, DrainTask>> running;
  rig.watch = [&](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (const auto* drain = std::get_if<DrainTask>(&task)) running[id] = {node, *drain};
    }
    for (const TaskId id : effects.cancelled) running.erase(id);
  };
  bool published = false;
  rig.log = [&](const Task& task) {
    const auto* publication = std::get_if<PublishTask>(&task);
    published |= publication != nullptr && !publication->drained.empty();
    return TaskResult{};
  };
  Report report = finished(writer_of(1, 1));
  report.writing->receipt->totals = {800 * MiB, 800 * MiB, 1600 * MiB};
  rig.report(0, report);
  rig.settle();
  ASSERT_EQ(running.size(), Rig::nodes);

  rig.facts[1].slow.archive = true;
  rig.pass(200ms);
  std::set<std::uint32_t> pieces;
  for (const auto& [id, placed] : std::exchange(running, {})) {
    const auto& [node, task] = placed;
    EXPECT_NE(node, 1);
    EXPECT_FALSE(published);
    if (task.pieces == Rig::nodes && !task.first_try) pieces.insert(task.piece);
    rig.relays[node].finished(id, {});
    rig.settle();
  }
  EXPECT_EQ(pieces.size(), Rig::nodes);
  EXPECT_TRUE(published);
}

}  // namespace
}  // namespace cairn::commit
