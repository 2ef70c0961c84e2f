#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

class Overview : public testing::Test {
 protected:
  Overview() { at(1000s); }

  void at(Millis wall) { rig.coordinator->set_wall_clock(wall); }
  void report(Report report, const std::string& host = "host") {
    report.host = host;
    rig.report(0, report);
    rig.settle();
  }
  Activity activity(const StatusOptions& options = {}) {
    return rig.ask(query::Health{options}).health.activity;
  }

  Rig rig;
};

TEST_F(Overview, AStuckRankStandsOutFromItsNeighbours) {
  std::vector<Report> ranks;
  for (std::uint32_t rank = 0; rank < 4; ++rank)
    report(ranks.emplace_back(writer_of(1 + rank, 7, rank, 10)), "a");
  report(finished(writer_of(9, 7, 9, 10)), "b");
  for (int second = 0; second < 20; ++second) {
    for (Report& rank : ranks) {
      ++rank.serial;
      rank.writing->progress += rank.writing->rank == 2 ? 0 : 1;
      report(rank, "a");
    }
    report(finished(writer_of(9, 7, 9, 10)), "b");
    rig.pass(500ms);
  }
  const OpenStatus open = activity().open.at(0);
  EXPECT_EQ(open.waiting_for, Cause::ranks);
  EXPECT_EQ(std::tuple(open.ranks, open.arrived, open.finished), std::tuple(10, 5, 1));
  EXPECT_EQ(
      open.why,
      R"(ranks 4-8 (not arrived), rank 2 on "a" (no progress for 10s), ranks 0-1 on "a" (writing) and 1 more)");
}

TEST_F(Overview, EachWaitIsNamed) {
  report(writer_of(1, 1));
  report(finished(writer_of(2, 2)));
  EXPECT_EQ(activity().open.at(1).waiting_for, Cause::lower_version);
  EXPECT_THAT(activity().open.at(1).why, HasSubstr("version 1"));

  Report held = writer_of(1, 1);
  held.serial = 1;
  held.writing->held = true;
  report(held);
  EXPECT_EQ(activity().open.at(0).waiting_for, Cause::nodes);

  rig.shards_after_repair = 2;
  held.writing->held = false;
  rig.report(0, finished(held, 2));
  rig.upward(0);
  EXPECT_EQ(activity().open.at(0).waiting_for, Cause::index);
  rig.settle();
  EXPECT_EQ(activity().open.at(0).waiting_for, Cause::repair);
}

TEST_F(Overview, ARetirementNamesRoomThoughALowerVersionLacksIt) {
  report(finished(writer_of(2, 2, 0, 2)));
  Membership members(Rig::nodes + 1);
  members[3].tenure = Tenure::leaving;
  rig.set_members(members);
  rig.facts[0].catalog_seats = {0, 1, 2, 4};
  rig.pass(1500ms);
  // It opens after the node began to leave, so the retirement does not wait for it directly.
  Report lower = writer_of(1, 1);
  report(lower);
  report(finished(writer_of(3, 2, 1, 2)));
  const auto change = [&] { return rig.ask(query::Health{}).health.changes.at(0); };
  EXPECT_EQ(change(), R"(node 3 is retiring, and waits for version 2 of run "run" to commit)");

  const char* behind = R"(waits for version 2 of run "run", and so for version 1, to get room and commit)";
  ++lower.serial;
  lower.writing->held = true;
  report(lower);
  EXPECT_THAT(change(), HasSubstr(behind));

  ++lower.serial;
  lower.writing->held = false;
  lower.writing->wanted = 3 * GiB;
  report(lower);
  EXPECT_THAT(change(), HasSubstr(behind));
}

TEST_F(Overview, ANodeDoesNotRetireWhileItHasASeatInTheCatalog) {
  Membership members(Rig::nodes + 1);
  members[3].tenure = Tenure::leaving;
  rig.set_members(members);
  rig.facts[0].catalog_seats = {0, 1, 2, 3};
  rig.pass(1500ms);
  EXPECT_THAT(rig.ask(query::Health{}).health.changes,
              testing::Contains(HasSubstr("node 3 is retiring, and waits for the catalog")));

  rig.facts[0].catalog_seats = {0, 1, 2, 4};
  rig.pass(1500ms);
  EXPECT_TRUE(rig.ask(query::Health{}).map.value().get().members[3].retired());
}

TEST_F(Overview, TimesOutliveTheCoordinator) {
  report(finished(writer_of(1, 1, 1, 2)), "early");
  at(1003s);
  report(writer_of(2, 1, 0, 2), "late");
  at(1010s);
  report(finished(writer_of(2, 1, 0, 2)), "late");
  rig.fail_over();
  rig.settle();
  at(1070s);
  const RunStatus run = activity().runs.at(0);
  EXPECT_EQ(run.times, (VersionTimes{1000s, 1003s, 1010s, 1010s, 0s, 0s, 0, "late"}));
  EXPECT_EQ(run.oldest_unpersisted, 60s);
  EXPECT_TRUE(run.newest_committed == 1U && !run.newest_persisted);
}

TEST_F(Overview, ListsAreTheLatestAcrossRuns) {
  for (VersionId version = 1; version <= 9; ++version) {
    at(1000s + version * 1s);
    Report writer = finished(writer_of(version, version));
    writer.run = std::string(1, static_cast<char>('a' + version % 3));
    report(writer);
  }
  const auto timeline = [](const Activity& shown) {
    std::string names;
    for (const TimelineEntry& entry : shown.timeline) names += entry.run + std::to_string(entry.info.version);
    return names;
  };
  const Activity latest = activity({.runs = 2, .timeline = 4});
  EXPECT_EQ(timeline(latest), "a6b7c8a9");
  EXPECT_EQ(latest.run_count, 3);
  ASSERT_EQ(latest.runs.size(), 2);
  EXPECT_EQ(latest.runs[0].run + latest.runs[1].run, "ac");
  EXPECT_EQ(timeline(activity({.run = "b", .timeline = 50})), "b1b4b7");
}

TEST_F(Overview, ReducedProtectionShowsUntilRepaired) {
  rig.shards_after_repair = 3;
  report(finished(writer_of(1, 1), 3));
  EXPECT_EQ(activity().exposed.at(0).spare_nodes, 1U);
  rig.shards_after_repair = 4;
  rig.pass(6s);
  EXPECT_TRUE(activity().exposed.empty());
}

TEST_F(Overview, AVersionThatIsDeadOrUncheckedIsNotCalledProtected) {
  report(finished(writer_of(1, 1)));
  rig.repairs_end = false;
  rig.dead = {2, 3};
  rig.pass(2s);
  EXPECT_EQ(rig.ask(query::Health{}).health.spare_nodes, 0);
  EXPECT_FALSE(rig.ask(query::Health{}).health.needs_recovery);
  rig.watch = [this](NodeId node, const Relay::Effects& effects) {
    for (const auto& [id, task] : effects.started) {
      if (std::holds_alternative<RepairTask>(task)) rig.relays[node].finished(id, {{Errc::lost, "gone"}});
    }
  };
  rig.dead = {};
  rig.pass(3s);
  ASSERT_TRUE(rig.relays[0].map().down_nodes().empty());
  EXPECT_EQ(rig.ask(query::Health{}).health.spare_nodes, 0);
  EXPECT_TRUE(rig.ask(query::Health{}).health.needs_recovery);
}

}  // namespace
}  // namespace cairn::commit
