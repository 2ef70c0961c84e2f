#include "archive/throttle.hpp"

#include <gtest/gtest.h>

namespace cairn::archive {
namespace {

TEST(Throttles, SlowDownOnRefusalsAndRecover) {
  Throttle throttle;
  const auto turn = [&] { return throttle.await_turn(Instant::max(), {}); };
  for (int refusals = 0; refusals < 8; ++refusals) throttle.answered(turn(), true);
  const Instant first = turn();
  EXPECT_GE(turn() - first, 50ms);
  for (int answers = 0; answers < 80; ++answers) throttle.answered(first, false);
  EXPECT_EQ(throttle.gap(), 0ms);
}

TEST(Throttles, TakeTheRefusalsOfOneRoundTripAsOne) {
  Throttle throttle;
  const Instant sent = Clock::now() - 1ms;
  for (int refusals = 0; refusals < 64; ++refusals) throttle.answered(sent, true);
  EXPECT_EQ(throttle.gap(), 500us);
}

}  // namespace
}  // namespace cairn::archive
