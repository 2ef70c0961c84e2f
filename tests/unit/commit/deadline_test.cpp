// A failover does not start a version's deadline again, and aborts no version that is getting on.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

class Deadline : public testing::Test, public Rig {
 protected:
  void join(std::uint32_t rank, NodeId home = 1, Millis deadline = 30s) {
    Report& writer = writers.emplace_back(writer_of(1 + rank, 1, rank, 2));
    writer.writing->options.deadline = deadline;
    report(home, writer);
    settle();
    writer.admitted = true;
    writer.writing->txn = verdicts.at(writer.party).txn;
  }

  /// Only the first `working` writers make progress.
  void run(Millis time, std::size_t working) {
    for (; time > 0ms && !verdicts.at(1).final(); time -= 500ms) {
      for (std::size_t i = 0; i < writers.size(); ++i) {
        if (i < working) ++writers[i].writing->progress, ++writers[i].serial;
        report(1, writers[i]);
      }
      pass(500ms);
    }
  }

  /// Lets 28 s pass under two coordinators, and brings in a third.
  void use_up(std::size_t working) {
    for (int term = 0; term < 2; ++term) {
      run(14s, working);
      fail_over();
    }
  }

  /// Rank 1 needs longer than the deadline of 2 s to get from a home that is cut off to that of rank 0.
  void move_slowly(bool failover) {
    join(0, 1, 2s);
    join(1, 2, 2s);
    pass(300ms);
    dead.insert(2);
    if (failover) fail_over();
    const Report away = writers.back();
    writers.pop_back();
    run(3s, 1);
    writers.push_back(away);
    run(3s, 2);
  }

  std::vector<Report> writers;
};

TEST_F(Deadline, OfAnAbsentRankGoesOnAcrossFailovers) {
  join(0);
  use_up(1);
  run(4s, 1);
  EXPECT_EQ(verdicts.at(1).state, State::open);
  run(4s, 1);
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("rank 1 of 2 (never arrived)"));
}

TEST_F(Deadline, OfAStalledRankGoesOnAcrossFailovers) {
  join(0);
  join(1);
  use_up(1);
  run(8s, 1);
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("no progress from rank 1"));
}

TEST_F(Deadline, SparesARankThatComesJustAfterAFailover) {
  join(0);
  use_up(1);
  run(4s, 1);
  join(1);
  run(25s, 1);
  EXPECT_EQ(verdicts.at(1).state, State::open);
}

TEST_F(Deadline, SparesARankThatGoesOnJustAfterAFailover) {
  join(0);
  join(1);
  use_up(1);
  run(4s, 1);
  run(1s, 2);
  run(25s, 1);
  EXPECT_EQ(verdicts.at(1).state, State::open);
}

TEST_F(Deadline, StandsWhileARanksHomeIsCutOff) {
  move_slowly(false);
  ASSERT_EQ(verdicts.at(1).ending.message, "");
  run(3s, 1);
  EXPECT_THAT(verdicts.at(1).ending.message, HasSubstr("no progress from rank 1"));
}

TEST_F(Deadline, StandsWhileARankHasYetToFindTheNewCoordinator) {
  move_slowly(true);
  EXPECT_EQ(verdicts.at(1).ending.message, "");
}

}  // namespace
}  // namespace cairn::commit
