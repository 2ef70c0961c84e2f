#include "node/pace/pace_record.hpp"

#include <gtest/gtest.h>

namespace cairn::node {
namespace {

TEST(PaceRecord, TellsAWayThatIsIdleFromOneThatIsSlow) {
  PaceRecord record;
  Gauge::Reading reading{.busy_us = UINT32_MAX - 50'000};
  Instant now;
  const auto run_for_a_second = [&](std::uint32_t busy_us) {
    for (int i = 0; i < 10; ++i) {
      reading.bytes += 1'000'000;
      reading.busy_us += busy_us;
      record.add(reading, 0, now += PaceRecord::period);
    }
  };
  run_for_a_second(10'000);
  EXPECT_FALSE(record.under_load(400ms));
  run_for_a_second(100'000);
  EXPECT_EQ(record.under_load(400ms).value().bytes_per_s, 10'000'000);
  EXPECT_EQ(record.latest(400ms).value().bytes_per_s, 10'000'000);
  EXPECT_EQ(record.best().value().bytes_per_s, 100'000'000);
}

TEST(PaceRecord, NeitherFewTransfersNorManyMakeANodeSlow) {
  EXPECT_TRUE(far_behind({10, 4}, {100, 4}));
  EXPECT_FALSE(far_behind({40, 4}, {100, 4}));
  EXPECT_FALSE(far_behind({10, 1}, {100, 10}));
  EXPECT_FALSE(far_behind({100, 64}, {100, 1}));
}

}  // namespace
}  // namespace cairn::node
