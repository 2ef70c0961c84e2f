// What spares the coordinator of a large cluster, and what must not wait for that.
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

/// One home among many, whose ranks have just been admitted.
class BusyHome : public testing::Test {
 protected:
  static constexpr std::size_t nodes = 256;
  static constexpr std::uint32_t ranks = 20;

  BusyHome() {
    relay.follow(1);
    NodeUpdate ruling{.term = 1, .mark = relay.take(NodeFacts{}).batch.value().mark, .serving = true};
    ruling.map = ClusterMap{{1}, 0, std::vector<NodeView>(nodes)};
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      send(writer(rank));
      ruling.verdicts.insert(ruling.verdicts.end(), {rank + 1, Verdict{.txn = txn_of(1)}});
    }
    relay.receive(ruling);
    EXPECT_EQ(relay.take(NodeFacts{}).batch.value().reports.size(), ranks);
  }

  static Report writer(std::uint32_t rank) { return writer_of(rank + 1, 1, rank, ranks); }

  void send(Report report) {
    report.date = relay.date();
    relay.receive(report.party, {report});
  }

  std::size_t passed_on() { return relay.take(std::nullopt).batch.value_or(Batch{}).reports.size(); }

  Relay relay{1, 1, 10s};
};

TEST_F(BusyHome, ClaimsAndDeathsGoTogether) {
  send(claim_of(100, "job"));
  EXPECT_EQ(passed_on(), 0U);
  relay.disconnected(1);
  EXPECT_EQ(passed_on(), 0U);
  relay.pass(timing::gathering_among(nodes));
  EXPECT_EQ(passed_on(), 2U);
}

TEST_F(BusyHome, TheFirstNewsAfterALullGoesAtOnce) {
  relay.pass(timing::gathering_among(nodes));
  send(claim_of(100, "job"));
  EXPECT_EQ(passed_on(), 1U);
}

TEST_F(BusyHome, TheLastFinishGoesAtOnceWithAllThatWaits) {
  send(claim_of(100, "job"));
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    EXPECT_EQ(passed_on(), 0U);
    send(finished(writer(rank)));
  }
  EXPECT_EQ(passed_on(), ranks + 1);
}

TEST_F(BusyHome, KeepsItsRanksThroughALongerSilenceOfTheCoordinator) {
  Millis silence{0};
  for (; relay.in_touch() && silence < 1min; silence += 100ms) relay.pass(100ms);
  EXPECT_EQ(silence, 4 * timing::node_silence);
}

TEST(ManyNodes, MayBeSilentForLonger) {
  for (const auto& [nodes, limit] : {std::pair{127U, 1s}, {128U, 2s}, {256U, 4s}, {320U, 4s}}) {
    const Membership members(nodes);
    NodeSessions roster(members, 1, 0, first_groups(members), 0);
    roster.arrive({5, 1, {1, 1}, NodeFacts{GiB}}, 0ms);
    EXPECT_TRUE(roster.expire(limit, 0ms).empty());
    EXPECT_EQ(roster.expire(limit + 1ms, 0ms).size(), 1U);
  }
}

TEST(ManyNodes, HearOfADeathAtOnceAndOfFillsWithTheirHeartbeats) {
  const Membership members(timing::many_nodes);
  NodeSessions roster(members, 1, 0, first_groups(members), 0);
  const auto maps_sent = [&](Millis now) {
    ReplyGate outbox;
    roster.send(outbox, true, "", Holdup::none, now);
    return static_cast<std::size_t>(std::ranges::count_if(
        outbox.release().rulings, [](const auto& ruling) { return ruling.second.map.has_value(); }));
  };
  for (NodeId node = 0; node < members.size(); ++node) roster.arrive({node, 1, {1, 1}, NodeFacts{GiB}}, 0ms);
  EXPECT_EQ(maps_sent(0ms), members.size());

  NodeFacts half_full{GiB};
  half_full.pinned_bytes = GiB / 2;
  roster.arrive({5, 1, {1, 1, 1}, half_full}, 500ms);
  EXPECT_EQ(maps_sent(500ms), 1U);
  roster.arrive({6, 1, {1, 1, 1}, NodeFacts{GiB}}, 500ms);
  EXPECT_EQ(maps_sent(500ms), 1U);

  ASSERT_TRUE(roster.disconnect(7, {1, 1}));
  EXPECT_EQ(maps_sent(500ms), members.size() - 1);
}

TEST(ManyNodes, ACoordinatorThatIsShortOfCoresIsRelievedForItsTerm) {
  Rig rig;
  for (const bool short_of_cores : {true, false}) {
    rig.fail_over();
    Settings settings{0, rig.term, 1, 0, false, Rig::lease, 600s, rig.term};
    settings.short_of_cores = short_of_cores;
    rig.coordinator.emplace(settings, Ledger(rig.catalog));
    rig.settle();
    rig.report(1, writer_of(2, 2));
    rig.pass(200ms);
    EXPECT_EQ(rig.relays[1].map().write_weight(0), short_of_cores ? Weight::spare : Weight::full);
  }
}

TEST(ManyNodes, ACrowdGetsAMapFromTheCoordinatorOnlyIfItsOwnIsOutdated) {
  Rig rig;
  MapStamp recent = rig.relays[0].map().stamp;
  --recent.serial;
  constexpr std::uint32_t ranks = 100;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    rig.coordinator->ask(rank, {.query = query::Meet{"run", "job", 0, rank, ranks},
                                .map = rank == 0 ? MapStamp{} : recent,
                                .forwarded = rank != 1,
                                .hold = 1s});
  }
  rig.settle();
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    EXPECT_NE(rig.answers.at(rank).meeting, 0U);
    EXPECT_EQ(rig.answers.at(rank).map.has_value(), rank < 2);
  }
}

}  // namespace
}  // namespace cairn::commit
