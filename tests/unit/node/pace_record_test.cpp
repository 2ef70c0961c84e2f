#include "node/pace/pace_record.hpp"

#include <gtest/gtest.h>

#include "archive/retrier.hpp"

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
  EXPECT_EQ(record.latest(400ms, 2s).value().bytes_per_s, 10'000'000);
  EXPECT_EQ(record.best().value().bytes_per_s, 100'000'000);
}

TEST(PaceRecord, ABurstIsNotSustained) {
  PaceRecord record;
  Gauge::Reading reading;
  Instant now;
  const auto run = [&](int periods, std::uint64_t bytes, std::uint32_t busy_us) {
    for (; periods > 0; --periods) {
      reading.bytes += bytes;
      reading.busy_us += busy_us;
      record.add(reading, 0, now += PaceRecord::period);
    }
  };
  run(10, 4'000'000, 1000);
  EXPECT_FALSE(record.sustained(400ms));
  run(10, 10'000'000, 100'000);
  run(10, 1'000'000, 100'000);
  EXPECT_EQ(record.best().value().bytes_per_s, 4'000'000'000);
  EXPECT_EQ(record.sustained(400ms), 100'000'000);
}

TEST(PaceRecord, TwoTransfersFillOnlyASlowLink) {
  EXPECT_TRUE(has_queue({800'000, 2}, 25ms));
  EXPECT_FALSE(has_queue({60'000'000, 2}, 25ms));
  EXPECT_TRUE(has_queue({600'000'000, 40}, 25ms));
}

TEST(PaceRecord, AnIdleWayForgetsItsLatestPace) {
  PaceRecord record;
  Instant now;
  record.add({}, 0, now);
  for (int i = 0; i < 30; ++i) {
    record.add({.bytes = 100'000'000, .busy_us = 100'000}, 0, now += PaceRecord::period);
    EXPECT_EQ(record.latest(1s, 2s).has_value(), i < 20);
  }
}

TEST(PaceRecord, TellsAStallFromATrickle) {
  PaceRecord stall;
  PaceRecord trickle;
  Instant now;
  for (std::uint64_t i = 0; i <= 30; ++i, now += PaceRecord::period) {
    stall.add({.bytes = (i + 26) / 28 * 15}, 0, now);
    trickle.add({.bytes = i}, 0, now);
  }
  EXPECT_EQ(stall.bytes_per_s(3s), trickle.bytes_per_s(3s));
  EXPECT_TRUE(stall.stalled_amid(3s));
  EXPECT_FALSE(trickle.stalled_amid(3s));
}

TEST(PaceRecord, AnUploadCountsOnlyBytesThatHaveSurelyLeft) {
  const auto read = [] { return Gauge::of(Way::archive_write).read(); };
  const Gauge::Reading before = read();
  std::atomic<std::uint64_t> tally = 0;
  archive::Retrier upload({}, &tally);
  upload.moved(archive::unseen_bytes - 1);
  upload.moved(11);
  EXPECT_EQ(read().bytes - before.bytes, 10);
  upload.delivered();
  EXPECT_EQ(read().bytes - before.bytes, tally);
  EXPECT_EQ(read().transfers, before.transfers);
}

TEST(PaceRecord, NeitherFewTransfersNorManyMakeANodeSlow) {
  EXPECT_TRUE(far_behind({10, 4}, {100, 4}));
  EXPECT_FALSE(far_behind({40, 4}, {100, 4}));
  EXPECT_FALSE(far_behind({10, 1}, {100, 10}));
  EXPECT_FALSE(far_behind({100, 64}, {100, 1}));
}

}  // namespace
}  // namespace cairn::node
