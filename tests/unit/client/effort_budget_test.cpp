#include "client/segments/effort_budget.hpp"

#include <gtest/gtest.h>

namespace cairn::client {
namespace {

/// Writes segments that take 3 ms to compress fast and 9 ms at best, to links that need `link` for each.
/// Returns how many got the best effort.
int best_segments(EffortBudget& budget, int segments, Millis link) {
  int best = 0;
  for (int segment = 0; segment < segments; ++segment) {
    const bool hard = budget.effort() == format::Effort::best;
    const Millis took = hard ? 9ms : 3ms;
    budget.compressed(took);
    budget.waited(std::max(link - took, 0ms));
    best += hard ? 1 : 0;
  }
  return best;
}

TEST(EffortBudget, SlowLinksGetTheBestEffortThroughout) {
  EffortBudget budget;
  EXPECT_EQ(best_segments(budget, 1000, 30ms), 1000);
}

TEST(EffortBudget, LinksThatKeepUpGetItOnlyForTheFirstMoments) {
  for (const Millis link : {0ms, 3ms, 8ms}) {
    EffortBudget budget;
    EXPECT_LE(best_segments(budget, 1000, link), 3);
  }
}

TEST(EffortBudget, ItFollowsAChangeEitherWayHoweverLongThePastWas) {
  EffortBudget budget;
  budget.waited(std::chrono::hours(1));
  EXPECT_LT(best_segments(budget, 100000, 0ms), 60);
  EXPECT_GT(best_segments(budget, 100, 100ms), 85);
}

/// The same with the modelled codec, which takes 30 ms of CPU, on a core that the thread gets `share` of.
int modelled_segments(Millis link, int share_percent) {
  EffortBudget budget;
  int modelled = 0;
  for (int segment = 0; segment < 1000; ++segment) {
    const bool models = budget.models(0.6);
    const Millis took = (models ? 30ms : 3ms) * 100 / share_percent;
    budget.ran(took, models ? 30ms : 3ms);
    models ? budget.modelled(took, took < link ? 0.6 : 0) : budget.compressed(took);
    budget.held_up(std::max(link - took, 0ms));
    modelled += models ? 1 : 0;
  }
  return modelled;
}

TEST(EffortBudget, OnlyIdleTimeIsSpentOnModelling) {
  EXPECT_EQ(modelled_segments(45ms, 100), 1000);
  EXPECT_EQ(modelled_segments(3ms, 100), 1);
  EXPECT_EQ(modelled_segments(45ms, 50), 1);
  EXPECT_EQ(modelled_segments(2000ms, 3), 1);
}

TEST(EffortBudget, WaitsOnACrowdedCoreBuyNothingUntilItIsFree) {
  EffortBudget budget;
  budget.ran(100ms, 3ms);
  budget.held_up(1s);
  EXPECT_EQ(budget.effort(), format::Effort::fast);
  EXPECT_FALSE(budget.models(1));
  budget.ran(25ms, 25ms);
  EXPECT_EQ(budget.effort(), format::Effort::best);
  EXPECT_TRUE(budget.models(1));
}

TEST(EffortBudget, TheLinksMustHaveWorkWhileItModels) {
  EffortBudget budget;
  EXPECT_FALSE(budget.models(0.2));
  EXPECT_TRUE(budget.models(0.4));
  budget.held_up(1s);
  EXPECT_TRUE(budget.models(0.2));
  EXPECT_FALSE(budget.models(0));
}

TEST(EffortBudget, ABacklogAloneBuysLittleModelling) {
  EffortBudget budget;
  budget.modelled(150ms, 1);
  EXPECT_TRUE(budget.models(1));
  budget.compressed(150ms);
  EXPECT_FALSE(budget.models(1));
}

TEST(EffortBudget, RoundTripsEarnNoModelling) {
  EffortBudget budget;
  budget.modelled(1ms, 0);
  for (int version = 0; version < 100; ++version) budget.waited(80ms);
  EXPECT_FALSE(budget.models(1));
  budget.waited(1s);
  EXPECT_TRUE(budget.models(1));
}

}  // namespace
}  // namespace cairn::client
