#include "base/lived_time.hpp"

#include <gtest/gtest.h>

namespace cairn {
namespace {

constexpr Millis today = 500'000h;

TEST(LivedTime, CountsByTheClockThatShowsTheMost) {
  LivedTime lived({0s, today});
  EXPECT_EQ(lived.read({3s, today + 3s}), 3s);
  EXPECT_EQ(lived.read({4s, today + 63s}), 63s);
  EXPECT_EQ(lived.read({5s, today - 1h}), 64s);
}

TEST(LivedTime, AnotherHostShowsEachPauseInWhichAllClocksStoodStill) {
  LivedTime lived({0s, today});
  lived.hear(today + 31s, {1s, today + 1s});
  EXPECT_EQ(lived.read({1s, today + 1s}), 31s);
  // Its date is set right, which may count again.
  const Millis before = lived.read({10s, today + 40s});
  lived.hear(today + 61s, {11s, today + 41s});
  EXPECT_EQ(lived.read({11s, today + 41s}), before + 21s);
}

TEST(LivedTime, AHostThatIsAheadCountsOnceAndOneThatRacesSeldom) {
  LivedTime lived({0s, today});
  for (Millis now = 0s; now <= 60s; now += 1s) lived.hear(today + 1h + now, {now, today + now});
  EXPECT_EQ(lived.read({60s, today + 60s}), 1h + 60s);
  for (int hours = 2; hours < 10; ++hours) lived.hear(today + hours * 1h + 60s, {60s, today + 60s});
  lived.hear(Millis::max(), {60s, today + 60s});
  lived.hear(Millis::min(), {60s, today + 60s});
  EXPECT_EQ(lived.read({60s, today + 60s}), 2h + 60s);
}

}  // namespace
}  // namespace cairn
