#include <gtest/gtest.h>

#include <latch>

#include "base/limits.hpp"
#include "base/recent_bytes.hpp"
#include "node/common/transfer_window.hpp"
#include "node/staging/fetch_cache.hpp"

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

/// Whether exactly `expected` of many transfers run at once, if each shows that much progress as it starts.
bool runs_at_once(TransferWindow& window, int expected, std::uint64_t bytes, std::uint64_t progress_bytes = 0,
                  std::uint64_t least_bytes = 0) {
  std::atomic<int> started = 0;
  std::latch queued(1);
  std::latch release(1);
  for (int i = 0; i < 40; ++i) {
    window.run(
        bytes, Owner::none,
        [&](const TransferWindow::Progress& progress) {
          queued.wait();
          progress(progress_bytes);
          ++started;
          release.wait();
        },
        0, least_bytes);
  }
  queued.count_down();
  for (const Instant end = after(20s); started < expected && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(50ms);
  const bool exact = started == expected;
  release.count_down();
  while (window.backlog() > 0) std::this_thread::sleep_for(1ms);
  return exact && started == 40;
}

TEST(TransferWindow, GrowsWithTheArchivesRateUpToItsStreams) {
  TransferWindow window({.least_streams = 4, .most_streams = 20});
  EXPECT_TRUE(runs_at_once(window, 4, limits::segment_bytes));
  EXPECT_TRUE(runs_at_once(window, 16, 64 * KiB));
  EXPECT_TRUE(runs_at_once(window, 20, 64 * MiB, 64 * MiB));
}

TEST(TransferWindow, StartsAtTheSizeThatItIsGivenAndDoesNotKeepThat) {
  TransferWindow window({.least_streams = 4, .most_streams = 20});
  EXPECT_TRUE(runs_at_once(window, 13, limits::segment_bytes, 0, 12 * MiB));
  EXPECT_TRUE(runs_at_once(window, 4, limits::segment_bytes));
}

TEST(TransferWindow, AsksForNoMoreThanItsMemoryUntilBytesArrive) {
  TransferWindow window({.least_streams = 8, .most_streams = 20, .memory_bytes = 3 * MiB});
  EXPECT_TRUE(runs_at_once(window, 3, 1 * MiB));
  EXPECT_TRUE(runs_at_once(window, 1, limits::segment_bytes));
}

TEST(TransferWindow, StartsAnOwnersTransfersByTheirPlace) {
  TransferWindow window({.least_streams = 1, .most_streams = 1});
  std::latch queued(1);
  std::string order;
  window.run(1, Owner::none, [&](const TransferWindow::Progress&) { queued.wait(); });
  for (const auto& transfer : {std::pair('c', 2), {'d', 2}, {'a', 1}, {'e', 3}, {'b', 1}}) {
    const auto note = [&order, name = transfer.first](const TransferWindow::Progress&) { order += name; };
    window.run(1, Owner::none, note, transfer.second);
  }
  queued.count_down();
  while (window.backlog() > 0) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(order, "abcde");
}

TEST(Arrivals, ALumpCountsAtItsRateForAsLongAsItTook) {
  Arrivals arrivals;
  const Instant start;
  arrivals.add(8 * MiB, 8s, 1s, start);
  arrivals.add(2 * MiB, 10ms, 1s, start);
  EXPECT_EQ(arrivals.bytes(), 3 * MiB);
  arrivals.forget_old(start + 7s);
  EXPECT_EQ(arrivals.bytes(), 1 * MiB);
  arrivals.forget_old(start + 9s);
  EXPECT_EQ(arrivals.bytes(), 0);
}

TEST(FetchCache, ServesPublishedBytesWhileTheLoadGoesOnThoughTheyDoNotFit) {
  FetchCache cache(0);
  const format::FrameRef range{{}, 0, 100};
  int served = 0;
  const auto count = [&](Result<Buffer> bytes) { served += bytes.value().size() == 100 ? 1 : 0; };
  EXPECT_TRUE(cache.get(range, count));
  EXPECT_FALSE(cache.get(range, count));
  cache.load(range, [&](const FetchCache::Publish& publish) {
    publish(Buffer::allocate(100));
    EXPECT_EQ(served, 2);
    EXPECT_FALSE(cache.get(range, count));
    EXPECT_EQ(served, 3);
    fail(Errc::unavailable, "the disk failed");
  });
  EXPECT_EQ(served, 3);
  EXPECT_FALSE(cache.knows(range));
}

}  // namespace
}  // namespace cairn::node
