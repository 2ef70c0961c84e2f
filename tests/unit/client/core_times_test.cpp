#include "client/context/core_times.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace cairn::client {
namespace {

/// Of cores 1 and 10, beside an idle core 0. The counters are in hundredths of a second.
CoreTimes times_at(Clock::duration time, int idle, int for_disks, int stolen) {
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  CPU_SET(10, &cores);
  CoreTimes times{.at = Instant(time)};
  times.add_cores(fmt::format("cpu  1 1 1 {3} 1 1 1 1 0 0\ncpu0 1 1 1 {3} 1 1 1 1 0 0\n"
                              "cpu1 5 6 7 {0} {1} 8 9 {2} 0 0\ncpu10 5 6 7 {0} {1} 8 9 {2} 0 0\nintr 1 2\n",
                              idle, for_disks, stolen, time / 10ms),
                  {&cores, 1});
  return times;
}

TEST(CoreTimes, StolenTimeCountsAgainstTheIdleTimeOfItsOwnCores) {
  const CoreTimes before = times_at(10s, 500, 50, 70);
  EXPECT_NEAR(times_at(12s, 500, 50, 70).spare_since(before).count(), 0, 1e-9);
  EXPECT_NEAR(times_at(12s, 560, 70, 70).spare_since(before).count(), 0.8, 1e-9);
  EXPECT_NEAR(times_at(12s, 520, 50, 200).spare_since(before).count(), -0.125, 1e-9);
}

TEST(CoreTimes, CoresThatAQuotaKeepsIdleAreNotSpare) {
  const auto under_quota = [](CoreTimes times, int periods, int throttled) {
    times.add_quota(fmt::format("usage_usec 9\nnr_periods {}\nnr_throttled {}\n", periods, throttled));
    return times;
  };
  const CoreTimes before = under_quota(times_at(10s, 500, 0, 0), 30, 7);
  EXPECT_NEAR(under_quota(times_at(12s, 680, 0, 0), 50, 7).spare_since(before).count(), 1.8, 1e-9);
  EXPECT_NEAR(under_quota(times_at(12s, 680, 0, 0), 50, 27).spare_since(before).count(), -0.2, 1e-9);
}

TEST(CoreTimes, CoresOfWhichNothingIsKnownCountAsIdle) {
  const CoreTimes before = times_at(10s, 500, 0, 0);
  EXPECT_EQ(times_at(12s, 0, 0, 0).spare_since(before), 2s);
  for (const char* text : {"", "\ncpu", "\ncpu1", "\ncpu1 x", "\ncpu99999999 1 1 1 1"}) {
    CoreTimes times{.at = Instant(13s)};
    const cpu_set_t cores{{~0UL}};
    times.add_cores(text, {&cores, 1});
    times.add_quota(text);
    EXPECT_EQ(times.spare_since(before), 3s) << text;
  }
}

TEST(CoreTimes, ThisKernelTellsOfThem) {
  EXPECT_TRUE(CoreTimes::of(pthread_self(), CoreTimes::quotas()).known);
}

}  // namespace
}  // namespace cairn::client
