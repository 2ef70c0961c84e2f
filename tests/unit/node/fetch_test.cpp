#include <gtest/gtest.h>

#include <latch>

#include "base/limits.hpp"
#include "node/fetch_cache.hpp"
#include "node/fetch_window.hpp"

namespace cairn::node {
namespace {

TEST(RecentBytes, ForgetsOldArrivals) {
  RecentBytes recent(2s);
  const Instant start = Clock::now();
  recent.add(1, start);
  recent.add(10, start + 1s);
  EXPECT_EQ(recent.sum(start + 1s), 11);
  recent.add(100, start + 2500ms);
  EXPECT_EQ(recent.sum(start + 2500ms), 110);
  EXPECT_EQ(recent.sum(start + 9s), 0);
}

/// Whether exactly `expected` of many fetches of a segment run at once.
bool runs_at_once(FetchWindow& window, int expected, std::uint64_t arriving_bytes = 0) {
  std::atomic<int> started = 0;
  std::latch release(1);
  for (int i = 0; i < 40; ++i) {
    window.arrived(arriving_bytes);
    window.run(limits::segment_bytes, Owner::none, [&] {
      ++started;
      release.wait();
    });
  }
  for (const Instant end = after(20s); started < expected && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(50ms);
  const bool exact = started == expected;
  release.count_down();
  while (window.backlog() > 0) std::this_thread::sleep_for(1ms);
  return exact && started == 40;
}

TEST(FetchWindow, GrowsWithTheArchivesRateUpToItsMemory) {
  FetchWindow window(20 * limits::segment_bytes);
  EXPECT_TRUE(runs_at_once(window, 8));
  EXPECT_TRUE(runs_at_once(window, 20, 1 * GiB));
}

TEST(FetchWindow, RunsAFetchAloneThatExceedsItsMemory) {
  FetchWindow window(1 * MiB);
  EXPECT_TRUE(runs_at_once(window, 1));
}

TEST(FetchCache, ServesPublishedBytesWhileTheLoadGoesOnThoughTheyDoNotFit) {
  FetchCache cache(0);
  const format::FrameRef range{{}, 0, 100};
  int served = 0;
  const auto count = [&](Result<Buffer> bytes) { served += bytes.value().size() == 100 ? 1 : 0; };
  const auto job = cache.get(
      range,
      [&](const FetchCache::Publish& publish) {
        publish(Buffer::allocate(100));
        EXPECT_EQ(served, 2);
        EXPECT_FALSE(cache.get(range, {}, count));
        EXPECT_EQ(served, 3);
        fail(Errc::unavailable, "the disk failed");
      },
      count);
  EXPECT_FALSE(cache.get(range, {}, count));
  job.value_or([] {})();
  EXPECT_EQ(served, 3);
  EXPECT_FALSE(cache.knows(range));
}

}  // namespace
}  // namespace cairn::node
