#include <gtest/gtest.h>

#include "commit/protocol/segment_share.hpp"
#include "commit/protocol/timing.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

/// A version with a portion for each node is unpersisted, and each node holds 100 MiB of it.
struct Gatherers : testing::Test, Rig {
  explicit Gatherers(std::uint64_t stored_bytes = 70 * MiB) {
    for (NodeFacts& node : facts) node.pinned_bytes = 100 * MiB;
    Report writer = writer_of(1, 1);
    report(0, writer);
    settle();
    writer = finished(writer);
    writer.writing->receipt->totals.stored_bytes = stored_bytes;
    report(0, writer);
    settle();
    repairs_end = false;
    watch = [this](NodeId node, const Relay::Effects& effects) {
      for (const auto& [id, task] : effects.started) {
        if (const auto* repair = std::get_if<RepairTask>(&task)) given[node] = {id, repair->portion};
      }
    };
  }

  void lose_shards(NodeId node, std::uint64_t left_bytes) {
    facts[node].pinned_bytes = left_bytes;
    ++facts[node].damage;
    pass(500ms);
  }

  std::map<NodeId, std::pair<TaskId, Portion>> given;
};

TEST_F(Gatherers, AnEmptyNodeOnlyReceives) {
  lose_shards(2, 0);
  EXPECT_FALSE(given.contains(2));
  std::set<std::uint32_t> parts;
  for (const auto& [node, task] : given) {
    EXPECT_EQ(task.second.parts, 3);
    parts.insert(task.second.part);
  }
  EXPECT_EQ(parts, (std::set<std::uint32_t>{0, 1, 2}));
}

TEST_F(Gatherers, ANodeThatLostLittleTakesItsPortion) {
  lose_shards(2, 90 * MiB);
  EXPECT_EQ(given.size(), nodes);
}

TEST_F(Gatherers, APortionThatKeepsFailingReachesEveryNode) {
  lose_shards(2, 0);
  auto failing = given.extract(0);
  std::set<NodeId> tried;
  for (NodeId round = 0; round < nodes; ++round) {
    given.clear();
    relays[failing.key()].finished(failing.mapped().first, {failure(Errc::unavailable, "silent")});
    pass(timing::task_retry + 500ms);
    ASSERT_EQ(given.size(), 1);
    failing = given.extract(given.begin());
    tried.insert(failing.key());
  }
  EXPECT_EQ(tried.size(), nodes);
}

struct ManyRounds : Gatherers {
  ManyRounds() : Gatherers(GiB) {}
};

TEST_F(ManyRounds, LetAFastNodeTakeTheRest) {
  lose_shards(2, 0);
  int ended = 0;
  for (; given.contains(0); ++ended) {
    const auto [id, portion] = given.extract(0).mapped();
    EXPECT_EQ(portion.parts, 24);
    relays[0].finished(id, {});
    settle();
  }
  // Each of three nodes has two at once.
  EXPECT_EQ(ended, 24 - 5);
}

TEST(RepairRest, AVersionIsSeldomSurveyedWhileOnlyADeadNodeLacksShards) {
  Rig rig;
  rig.report(0, finished(writer_of(1, 1)));
  rig.settle();
  rig.shards_after_repair = 3;
  rig.facts[3].disk_failed = true;
  rig.pass(1s);
  const auto surveys_in = [&](Millis time) {
    rig.repairs = 0;
    rig.pass(time);
    return rig.repairs;
  };
  EXPECT_EQ(surveys_in(50s), 0);
  EXPECT_EQ(surveys_in(20s), 1);
  rig.facts[3].disk_failed = false;
  EXPECT_EQ(surveys_in(1s), 1);
  EXPECT_EQ(surveys_in(timing::repair_retry), 1);
}

TEST(Portions, TakeEverySegmentOnceAndNearlyEqualBytes) {
  for (const std::uint32_t parts : {1, 7, 64}) {
    std::vector<int> takers(std::size_t{parts} * 30);
    std::set<std::uint64_t> loads;
    for (std::uint32_t part = 0; part < parts; ++part) {
      SegmentShare share({{}, part, parts});
      std::uint64_t bytes = 0;
      for (std::size_t place = 0; place < takers.size(); ++place) {
        const auto length = static_cast<std::uint32_t>(1 + mix(place) % 1000);
        if (!share.takes({.length = length})) continue;
        ++takers[place];
        bytes += length;
      }
      loads.insert(bytes);
    }
    EXPECT_EQ(takers, std::vector(takers.size(), 1));
    EXPECT_LE(*loads.rbegin() - *loads.begin(), 1000);
  }
}

}  // namespace
}  // namespace cairn::commit
