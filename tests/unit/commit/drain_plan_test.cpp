// When a share of the drain that has failed is tried again.
#include <gtest/gtest.h>

#include "commit/protocol/timing.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class FailedShare : public testing::Test {
 protected:
  FailedShare() {
    rig.log_answers = rig.drains_fail = true;
    rig.repairs_end = false;
    rig.fail_over();
    rig.settle();
  }

  void commit(std::uint64_t bytes, std::uint8_t holders) {
    Report report = finished(writer_of(1, 1), holders);
    report.writing->receipt->totals = {bytes, bytes, 2 * bytes};
    rig.report(0, report);
    rig.settle();
    ASSERT_EQ(rig.verdicts[1].state, State::committed);
  }

  void waste_an_upload() {
    rig.facts[0].sent_bytes += MiB;
    rig.pass(200ms);
    rig.facts[0].sent_bytes -= MiB;
    rig.pass(200ms);
  }

  int tries_in(Millis time) {
    rig.drains = 0;
    rig.pass(time);
    return rig.drains;
  }

  Rig rig;
};

TEST_F(FailedShare, GivesWayToRepairButNotForEver) {
  commit(800 * MiB, 3);
  waste_an_upload();
  EXPECT_EQ(tries_in(timing::drain_gives_way - 2s), 0);
  EXPECT_EQ(tries_in(4s), Rig::nodes);
}

TEST_F(FailedShare, GoesOnOnceARepairHasEndedThoughAShardIsStillMissing) {
  rig.repairs_end = true;
  rig.shards_after_repair = 3;
  commit(800 * MiB, 3);
  rig.settle();
  rig.repairs_end = false;
  rig.pass(timing::repair_retry + 1s);
  // The eight rounds of the first repair, and the two with which the second starts.
  ASSERT_EQ(rig.repairs, (8 + 2) * Rig::nodes);
  waste_an_upload();
  EXPECT_GT(tries_in(1s), 0);
}

TEST_F(FailedShare, GoesOnWithoutARepair) {
  commit(800 * MiB, 4);
  waste_an_upload();
  EXPECT_GT(tries_in(1s), 0);
}

TEST_F(FailedShare, GoesOnIfItsFailureSentNothing) {
  commit(800 * MiB, 3);
  EXPECT_GT(tries_in(1s), 0);
}

TEST_F(FailedShare, OfASmallVersionGoesOn) {
  commit(MiB, 3);
  waste_an_upload();
  EXPECT_GT(tries_in(1s), 0);
}

}  // namespace
}  // namespace cairn::commit
