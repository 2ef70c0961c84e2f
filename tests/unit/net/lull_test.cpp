#include "net/background_pause.hpp"

#include <gtest/gtest.h>

namespace cairn::net {
namespace {

struct Lulls : testing::Test {
  void turn(Millis idle_before, Millis busy) {
    lull.pass(false, now += idle_before);
    lull.renew();
    lull.pass(true, now += busy);
  }
  /// Its turns overlap.
  void checkpoint(Millis length) {
    lull.pass(false, now);
    for (const Instant end = now + length; now < end; lull.renew()) lull.pass(true, now += 10ms);
  }

  BackgroundPause lull{1s};
  Instant now = Instant{} + 1h;
};

TEST_F(Lulls, ACheckpointEarnsOneInProportion) {
  checkpoint(3s);
  EXPECT_FALSE(lull.over(now + 499ms));
  EXPECT_TRUE(lull.over(now + 500ms));
}

TEST_F(Lulls, ALateShardRenewsIt) {
  checkpoint(4s);
  turn(400ms, 10ms);
  EXPECT_FALSE(lull.over(now + 500ms));
}

TEST_F(Lulls, NoneIsLongerThanTheLongest) {
  checkpoint(100s);
  EXPECT_FALSE(lull.over(now + 900ms));
  EXPECT_TRUE(lull.over(now + 1s));
}

TEST_F(Lulls, ATrickleCannotKeepOneAlive) {
  checkpoint(100s);
  for (int write = 0; write < 80; ++write) turn(90ms, 10ms);
  EXPECT_TRUE(lull.over(now));
}

}  // namespace
}  // namespace cairn::net
