#include "store/throttle.hpp"

#include <gtest/gtest.h>

namespace cairn::store {
namespace {

class Throttling : public testing::Test {
 protected:
  void write(int count, Millis each) {
    for (int i = 0; i < count; ++i, now += each) throttle.note_write(MiB, throttle.bytes(), now, now + each);
  }

  Throttle throttle{Tuning{}};
  const std::uint64_t all = throttle.bytes();
  Instant now = Clock::now();
};

TEST_F(Throttling, QueueingWritesGiveWayOnlyWhileThereAreReaders) {
  write(1, 1ms);
  write(10, 20ms);
  EXPECT_EQ(throttle.bytes(), all);
  throttle.note_small_read(now);
  write(10, 20ms);
  EXPECT_LT(throttle.bytes(), MiB);
  write(400, 20ms);
  EXPECT_EQ(throttle.bytes(), all);
}

TEST_F(Throttling, OnlyAFastDeviceIsGivenMore) {
  write(500, 1ms);
  EXPECT_EQ(throttle.bytes(), Tuning().lanes * Tuning().batch_bytes);
  EXPECT_EQ(throttle.write_bytes(), Tuning().batch_bytes);
  write(500, 3ms);
  EXPECT_EQ(throttle.bytes(), all);
  EXPECT_EQ(throttle.write_bytes(), all / 4);
}

TEST_F(Throttling, QuickLoneWritesDoNotPassForAFastDevice) {
  for (int i = 0; i < 500; ++i, now += 1ms) throttle.note_write(MiB, MiB, now, now + 1ms);
  EXPECT_EQ(throttle.bytes(), all);
}

TEST_F(Throttling, ADeviceThatIsAlwaysSlowKeepsItsDepth) {
  throttle.note_small_read(now);
  write(50, 20ms);
  EXPECT_EQ(throttle.bytes(), all);
}

}  // namespace
}  // namespace cairn::store
