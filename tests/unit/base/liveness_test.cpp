#include "base/liveness.hpp"

#include <gtest/gtest.h>

#include <ctime>
#include <thread>

namespace cairn {
namespace {

TEST(Patience, IsEarnedByALagAndAKernelThatAcknowledges) {
  EXPECT_EQ(patience(1s, {}), 1s);
  EXPECT_EQ(patience(1s, {100ms}), 1s);
  EXPECT_EQ(patience(1s, {500ms}), 4s);
  EXPECT_EQ(patience(1s, {1h}), 30s);
  EXPECT_EQ(patience(1min, {1h}), 1min);
  EXPECT_EQ(patience(1s, {1h, true}), 1s);
}

TEST(Lag, IsOnlyTheTimeForWhichAThreadWantedACore) {
  measure_lag();
  std::jthread([] {
    note_lag(Clock::now() - 1h);
    EXPECT_LT(own_lag(), 10s);

    const Instant due = Clock::now();
    for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 2; std::clock() < end;) {
    }
    note_lag(due);
    EXPECT_GT(own_lag(), 200ms);
  }).join();
}

}  // namespace
}  // namespace cairn
