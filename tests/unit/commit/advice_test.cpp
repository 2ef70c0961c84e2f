#include "commit/room/advice.hpp"

#include <gtest/gtest.h>

#include "commit/room/room.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

// Four nodes make 2+2 stripes, so a stored byte takes two.
class Advising : public testing::Test {
 protected:
  static constexpr std::uint64_t limit = writable(4 * GiB);

  Advising() {
    rig.log_answers = true;
    rig.fail_over();
    rig.settle();
  }

  void commit(VersionId version, std::uint64_t bytes, std::uint64_t stored) {
    Report report = finished(writer_of(version, version));
    report.writing->receipt->totals = {bytes, stored, 2 * stored};
    rig.report(0, report);
    rig.settle();
    ASSERT_EQ(rig.verdicts[version].state, State::committed);
  }

  void drain_for(Millis time, std::uint64_t bytes_per_s) {
    for (; time > 0ms; time -= 100ms) {
      for (NodeFacts& facts : rig.facts) facts.sent_bytes += bytes_per_s / 10 / Rig::nodes;
      rig.pass(100ms);
    }
  }

  Advice advise(std::uint64_t bytes, const std::string& run = "run") {
    return rig.ask(query::Advise{run, bytes}).advice;
  }
  double wait_s(std::uint64_t bytes) {
    return std::chrono::duration<double>(advise(bytes).wait.value()).count();
  }

  Rig rig;
};

TEST_F(Advising, AnEmptyBufferTakesWhatFitsWithItsParity) {
  const Advice small = advise(GiB);
  EXPECT_TRUE(small.fits && !small.must_wait && small.wait == 0ms);
  EXPECT_NEAR(small.free_bytes, limit / 2.0, limit / 100.0);
  EXPECT_TRUE(advise(small.free_bytes).fits);
  for (const std::uint64_t bytes : {small.free_bytes + 1, ~std::uint64_t{0}}) {
    const Advice large = advise(bytes);
    EXPECT_TRUE(!large.fits && !large.must_wait && !large.wait);
  }
}

TEST_F(Advising, ARunIsJudgedByItsWorstRecentCompression) {
  commit(1, 40 * MiB, 10 * MiB);
  commit(2, 10, 500);
  EXPECT_NEAR(advise(0).free_bytes, limit * 2.0, limit / 50.0);
  EXPECT_NEAR(advise(0, "other").free_bytes, limit / 2.0, limit / 50.0);
  commit(3, 4 * MiB, 2 * MiB);
  EXPECT_NEAR(advise(0).free_bytes, limit, limit / 50.0);
  for (const VersionId version : {4, 5, 6}) commit(version, 4 * MiB, MiB);
  EXPECT_NEAR(advise(0).free_bytes, limit * 2.0, limit / 25.0);
}

TEST_F(Advising, AVersionThatWasPlacedAgainDoesNotSetTheCostOfTheNext) {
  Report report = finished(writer_of(1, 1));
  report.writing->receipt->totals = {4 * MiB, 4 * MiB, 20 * MiB};
  rig.report(0, report);
  rig.settle();
  EXPECT_NEAR(advise(0).free_bytes, limit / 3.0, limit / 50.0);
  commit(2, 4 * MiB, 4 * MiB);
  EXPECT_NEAR(advise(0).free_bytes, limit / 2.0, limit / 50.0);
}

TEST_F(Advising, ASmallNodeThatIsDownStillCountsAsSmall) {
  rig.facts[2].capacity_bytes = rig.facts[3].capacity_bytes = 100 * MiB;
  rig.pass(500ms);
  rig.deaf = 3;
  rig.pass(2300ms);
  ASSERT_FALSE(rig.relays[0].map().up(3));
  EXPECT_FALSE(advise(300 * MiB).fits);
}

TEST_F(Advising, AnOutageIsKnownBeforeAnyNodeTriesToEvict) {
  commit(1, 8 * MiB, 8 * MiB);
  rig.pass(11s);
  EXPECT_TRUE(advise(MiB).must_wait);
  rig.sweep = [](const SweepTask&) { return TaskResult{}; };
  rig.pass(6s);
  EXPECT_FALSE(advise(MiB).must_wait) << "an archive that can be read lets nodes evict";
}

TEST_F(Advising, RoomComesBackAWholeVersionAtATime) {
  commit(1, 800 * MiB, 800 * MiB);
  commit(2, 800 * MiB, 800 * MiB);
  EXPECT_TRUE(advise(400 * MiB).must_wait);
  EXPECT_FALSE(advise(400 * MiB).wait);
  drain_for(3s, 100 * MiB);
  const std::uint64_t free = advise(0).free_bytes;
  EXPECT_FALSE(advise(free).must_wait);
  EXPECT_NEAR(wait_s(free + 1), 5, 0.5);
  EXPECT_NEAR(wait_s(free + 790 * MiB), 5, 0.5);
  EXPECT_NEAR(wait_s(free + 810 * MiB), 13, 1);
}

TEST_F(Advising, OpenVersionsComeFirst) {
  commit(1, 800 * MiB, 800 * MiB);
  drain_for(3s, 100 * MiB);
  Report report = writer_of(2, 2);
  report.writing->wanted = 3000 * MiB;
  rig.report(0, report);
  rig.settle();
  EXPECT_EQ(advise(0).free_bytes, 0);
  EXPECT_TRUE(advise(0).must_wait);
  EXPECT_NEAR(wait_s(100 * MiB), 5, 0.5);
  EXPECT_NEAR(wait_s(800 * MiB), 20, 1.5);
}

TEST_F(Advising, AStalledDrainPromisesNothingUntilItMovesAgain) {
  commit(1, 1800 * MiB, 1800 * MiB);
  drain_for(3s, 100 * MiB);
  ASSERT_TRUE(advise(GiB).wait);
  // Each upload gets some way and fails.
  for (int tries = 0; tries < 12; ++tries) {
    const auto before = rig.facts;
    drain_for(1s, 100 * MiB);
    rig.facts = before;
    rig.pass(100ms);
  }
  EXPECT_FALSE(advise(GiB).wait);
  drain_for(2s, 100 * MiB);
  EXPECT_FALSE(advise(GiB).wait) << "an upload that gets further than before may still fail";
  rig.facts[0].archived_bytes += 32 * MiB;
  drain_for(3s, 100 * MiB);
  EXPECT_NEAR(wait_s(GiB), 10, 1.5);
}

TEST_F(Advising, WithANodeDownALargeVersionWaitsForIt) {
  rig.facts[3].disk_failed = true;
  rig.pass(200ms);
  const Advice advice = advise(1100 * MiB);
  EXPECT_TRUE(advice.fits && advice.must_wait && !advice.wait);
}

TEST_F(Advising, TheNextVersionGathersEarlyButUploadsOnlyWhenTheLinkHasRoom) {
  commit(1, 800 * MiB, 800 * MiB);
  commit(2, 800 * MiB, 800 * MiB);
  drain_for(6s, 100 * MiB);
  EXPECT_TRUE(rig.held.empty());
  drain_for(1500ms, 100 * MiB);
  EXPECT_EQ(rig.held.size(), Rig::nodes);
  drain_for(2s, MiB);
  EXPECT_EQ(rig.held.size(), Rig::nodes)
      << "the older one's last packs would share the link with all of these";
  drain_for(5s, MiB);
  EXPECT_TRUE(rig.held.empty());
}

TEST_F(Advising, TheNextVersionUploadsJustBeforeTheLastBytesOfTheOneBefore) {
  commit(1, 800 * MiB, 800 * MiB);
  commit(2, 800 * MiB, 800 * MiB);
  drain_for(7500ms, 100 * MiB);
  EXPECT_EQ(rig.held.size(), Rig::nodes);
  drain_for(500ms, 100 * MiB);
  EXPECT_TRUE(rig.held.empty()) << "the archive would idle until it has answered for the last packs";
}

TEST_F(Advising, ReadersGetAnEighthOfADrainThatIsBehind) {
  commit(1, limit / 8, limit / 8);
  drain_for(3s, 32 * MiB);
  EXPECT_EQ(rig.ask(query::MayEvict{}).readers_bytes_per_s, 0U);
  commit(2, limit / 8, limit / 8);
  EXPECT_NEAR(rig.ask(query::MayEvict{}).readers_bytes_per_s, 4.0 * MiB / Rig::nodes, 100 * KiB);
  drain_for(15s, 0);
  EXPECT_EQ(rig.ask(query::MayEvict{}).readers_bytes_per_s, 0U) << "a drain that stands still needs no share";
}

TEST_F(Advising, TheNextVersionIsNotHeldForLongerThanNodesWait) {
  commit(1, 800 * MiB, 800 * MiB);
  commit(2, 800 * MiB, 800 * MiB);
  drain_for(780s, MiB);
  EXPECT_TRUE(rig.held.empty());
  drain_for(15s, MiB);
  EXPECT_EQ(rig.held.size(), Rig::nodes);
}

TEST(DrainMeter, TheLinkIsFullUntilTheRateFalls) {
  DrainMeter meter;
  std::uint64_t sent = 0;
  const auto drain_for = [&](Millis time, std::uint64_t bytes_per_s) {
    for (; time > 0ms; time -= 100ms) {
      meter.hear(0, {.sent_bytes = sent += bytes_per_s / 10}, false);
      meter.pass(100ms, true);
    }
  };
  EXPECT_FALSE(meter.link_is_full());
  drain_for(5s, 100 * MiB);
  EXPECT_TRUE(meter.link_is_full());
  drain_for(2s, 0);
  EXPECT_TRUE(meter.link_is_full());
  drain_for(6s, 10 * MiB);
  EXPECT_FALSE(meter.link_is_full());
}

}  // namespace
}  // namespace cairn::commit
