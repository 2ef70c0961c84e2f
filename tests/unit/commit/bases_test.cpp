#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

constexpr VersionId backlog = 400;
constexpr PartyId heir = backlog + 1;

class Bases : public testing::Test {
 protected:
  // After the failover every version is in doubt, and an heir of three of them finishes.
  void doubt_all_and_write_an_heir() {
    for (VersionId version = 1; version <= backlog; ++version) {
      Report report = writer_of(version, version);
      if (version > backlog - 2) report.writing->options.base = version - 1;
      rig.report(0, finished(report));
      rig.settle();
      ASSERT_EQ(rig.verdicts[version].state, State::committed);
    }
    rig.fail_over();
    rig.repairs = 0;
    Report report = writer_of(heir, heir);
    report.writing->options.base = backlog;
    rig.report(0, finished(report));
    rig.settle();
  }

  Rig rig;
};

TEST_F(Bases, AreSurveyedBeforeTheRestOfABacklog) {
  doubt_all_and_write_an_heir();
  EXPECT_EQ(rig.verdicts[heir].state, State::committed);
  EXPECT_LT(rig.repairs, backlog / 4);
}

TEST_F(Bases, HoldAnHeirBackUntilTheyCouldSurviveAFailure) {
  rig.shards_after_repair = 2;
  doubt_all_and_write_an_heir();
  rig.pass(2s);
  EXPECT_EQ(rig.verdicts[heir].state, State::open);
  rig.shards_after_repair = 3;
  rig.pass(10s);
  // Its writer sends no heartbeats, so by now it has gone and is told nothing.
  EXPECT_EQ(rig.ask(query::Newest{"run"}).records.at(0).version, heir);
}

}  // namespace
}  // namespace cairn::commit
