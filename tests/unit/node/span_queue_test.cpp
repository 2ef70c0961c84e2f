#include "node/staging/span_queue.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <semaphore>

#include "format/pack_numbers.hpp"

namespace cairn::node {
namespace {

/// Has that many readers wait for two spans each, and returns the requests. One fails after `most` segments.
std::size_t requests_for_spans(std::uint32_t readers, std::size_t most) {
  constexpr std::uint32_t length = 8 * MiB;
  constexpr std::uint32_t segments = 2 * format::span_bytes / length;
  std::vector<int> served(std::size_t{readers} * segments);
  std::latch left(std::ssize(served));
  std::latch all_wait(1);
  std::size_t requests = 0;
  TransferWindow window({.least_streams = 1, .most_streams = 1});
  SpanQueue queue(window, [&](const std::vector<SpanQueue::Fetch>& run, const auto&) {
    ++requests;
    const std::size_t count = std::min(most, run.size());
    for (std::size_t next = 0; next < count; ++next) {
      EXPECT_EQ(run[next].segment.id.offset, run.front().segment.id.offset + next * length);
      run[next].deliver({});
    }
    return count;
  });
  window.run(1, Owner::none, [&](const auto&) { all_wait.wait(); });
  for (std::uint32_t one = 0; one < served.size(); ++one) {
    const auto deliver = [&, one](const Buffer&) { ++served[one], left.count_down(); };
    queue.add(
        {.segment = {{{TxnId{1}, one / segments, 1, format::long_bit}, one % segments * length}, length},
         .alone = [&, deliver](const auto&) { ++requests, deliver({}); },
         .deliver = deliver});
  }
  all_wait.count_down();
  left.wait();
  window.stop();
  EXPECT_EQ(std::ranges::count(served, 1), std::ssize(served));
  EXPECT_EQ(queue.backlog(), 0);
  return requests;
}

TEST(SpanQueues, LeaveOneReaderAStreamForEachSegment) { EXPECT_GE(requests_for_spans(1, SIZE_MAX), 31); }

// That is one node's share of 8,000 ranks.
TEST(SpanQueues, TakeATenthOfTheRequestsForManyReaders) { EXPECT_LE(requests_for_spans(125, SIZE_MAX), 400); }

TEST(SpanQueues, FetchAloneWhatARequestFailedToBring) { EXPECT_GT(requests_for_spans(125, 3), 3000); }

TEST(SpanQueues, ServeBothReadersWhoDescribeOneSegmentDifferently) {
  std::latch all_wait(1);
  std::counting_semaphore<> served(0);
  TransferWindow window({.least_streams = 1, .most_streams = 1});
  SpanQueue queue(window, [](const auto&, const auto&) { return std::size_t{0}; });
  const auto add = [&](std::uint32_t offset, std::uint32_t length) {
    queue.add({.segment = {{{TxnId{1}, 0, 1, format::long_bit}, offset}, length},
               .alone = [&](const auto&) { served.release(); }});
  };
  window.run(1, Owner::none, [&](const auto&) { all_wait.wait(); });
  for (std::uint32_t one = 0; one < 100; ++one) add(one * 100, 100);
  add(100, 50);
  all_wait.count_down();
  int count = 0;
  while (count < 101 && served.try_acquire_for(30s)) ++count;
  window.stop();
  EXPECT_EQ(count, 101);
}

}  // namespace
}  // namespace cairn::node
