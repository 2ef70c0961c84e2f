// A failover does not start a version's deadline again, and aborts no version that is getting on.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::HasSubstr;

class Deadline : public testing::Test, public Rig {
 protected:
  void join(std::uint32_t rank) {
    Report& writer = writers.emplace_back(writer_of(1 + rank, 1, rank, 2));
    writer.writing->options.deadline = 30s;
    report(1, writer);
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

}  // namespace
}  // namespace cairn::commit
