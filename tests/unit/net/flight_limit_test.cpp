// One limit on made-up links, with a made-up clock.
#include "net/flight_limit.hpp"

#include <gmock/gmock.h>

namespace cairn::net {
namespace {

using std::chrono::microseconds;
using testing::AllOf;
using testing::Ge;
using testing::Le;

class FlightLimits : public testing::Test {
 protected:
  static constexpr std::size_t least = 1000;
  struct Link {
    std::size_t bytes_per_ms;
    Millis buffer = std::chrono::hours(1);  ///< A longer queue loses packets.
    Millis foreign{0};                      ///< Delay that sending less does not cure.
  };
  struct Outcome {
    double share_used = 0;
    double share_lossy = 0;
    Millis queue{0};
  };

  /// The link carries a millisecond's worth, and the rest queues for it. Returns the figures of the second
  /// half.
  Outcome run(const Link& link, Millis time = 60s) {
    Outcome sums;
    const std::size_t flying = link.bytes_per_ms * (1 + link.foreign.count());
    for (Millis left = time; left > 0ms; left -= 1ms) {
      const microseconds queue((std::max(limit.bytes(), flying) - flying) * 1000 / link.bytes_per_ms);
      const std::size_t carried = std::min(limit.bytes(), flying) / (1 + link.foreign.count());
      limit.note_wait();
      limit.note({queue + link.foreign, queue > link.buffer, carried}, now += 1ms);
      if (left > time / 2) continue;
      sums.share_used += static_cast<double>(carried) / static_cast<double>(link.bytes_per_ms);
      sums.share_lossy += queue > link.buffer ? 1 : 0;
      sums.queue += std::chrono::round<Millis>(queue);
    }
    const auto steps = time.count() / 2;
    return {sums.share_used / static_cast<double>(steps), sums.share_lossy / static_cast<double>(steps),
            sums.queue / steps};
  }

  FlightLimit limit{least};
  Instant now = Clock::now();
};

TEST_F(FlightLimits, AQueueThatLengthensNoRoundTripIsBoundedToo) {
  for (int step = 0; step < 60'000; ++step) {
    limit.note_wait();
    limit.note({0ms, false, 10'000}, now += 1ms);
  }
  EXPECT_THAT(limit.bytes(), AllOf(Ge(10'000 * 200), Le(10'000 * 400)));
}

TEST_F(FlightLimits, TheQueueIsShorterWhileCellsAreReadAndTheLinkAsFull) {
  run({100'000});
  limit.note_small_read(now);
  const Outcome outcome = run({100'000}, tuning::small_read_memory);
  EXPECT_EQ(outcome.share_used, 1);
  EXPECT_LE(outcome.queue, tuning::least_flight);
  EXPECT_GE(run({100'000}).queue, tuning::longest_queue * 4 / 5);
}

TEST_F(FlightLimits, ItFollowsTheLinkWithinItsBounds) {
  for (const std::size_t bytes_per_ms : {100'000, 1'000'000, 10'000}) {
    const Outcome outcome = run({bytes_per_ms});
    EXPECT_EQ(outcome.share_used, 1) << bytes_per_ms;
    EXPECT_THAT(outcome.queue, AllOf(Ge(tuning::longest_queue * 4 / 5), Le(tuning::longest_queue * 6 / 5)));
  }
  run({GiB});
  EXPECT_EQ(limit.bytes(), tuning::most_window_bytes);
  run({1}, std::chrono::minutes(30));
  EXPECT_EQ(limit.bytes(), least);
}

TEST_F(FlightLimits, ASmallBufferSeldomOverflows) {
  const Outcome outcome = run({.bytes_per_ms = 25'000, .buffer = 40ms}, 120s);
  EXPECT_EQ(outcome.share_used, 1);
  EXPECT_LT(outcome.share_lossy, 0.02);
}

TEST_F(FlightLimits, DelayThatOthersCauseLeavesTheLinkBusy) {
  EXPECT_GT(run({.bytes_per_ms = 300'000, .foreign = 20ms}).share_used, 0.99);
}

TEST_F(FlightLimits, AFewTransfersAreOnTheirWayHoweverLongTheirFarEndsTake) {
  const Link link{.bytes_per_ms = 10'000, .foreign = 100ms};
  EXPECT_LT(run(link).share_used, 0.1);
  limit = FlightLimit(least, {.few_bytes = 4 * MiB}, 0);
  EXPECT_GT(run(link, 20s).share_used, 0.99);
  EXPECT_LE(limit.bytes(), 10'000 * 260);
  EXPECT_LE(limit.background_bytes(), 10'000 * 50);
}

TEST_F(FlightLimits, CellsAndOverflowsTakeThatFloorAway) {
  limit = FlightLimit(least, {.few_bytes = 4 * MiB}, 0);
  run({10'000});
  limit.note_small_read(now);
  EXPECT_LE(run({10'000}, tuning::small_read_memory).queue, tuning::least_flight);
  limit.note_small_read(now, 100ms);
  EXPECT_GT(run({10'000}, tuning::small_read_memory).queue, 200ms) << "a host that lags gains nothing by it";
  const Outcome outcome = run({.bytes_per_ms = 25'000, .buffer = 40ms}, 120s);
  EXPECT_EQ(outcome.share_used, 1);
  EXPECT_LT(outcome.share_lossy, 0.02);
}

TEST_F(FlightLimits, ADistantClientIsNotHeldToTheFlightOfANearOne) {
  limit = FlightLimit(least, {.longest_flight = 100ms}, 0);
  for (int step = 0; step < 60'000; ++step) {
    limit.note_wait();
    limit.note({0ms, false, std::min<std::size_t>(limit.bytes() / 200, 100'000), 100ms}, now += 1ms);
  }
  EXPECT_GE(limit.bytes(), 100'000 * 200);
}

TEST_F(FlightLimits, LossesThatOthersCauseLeaveItWhatTheLinkCarried) {
  const Link link{.bytes_per_ms = 300'000, .foreign = 20ms};
  run(link);
  EXPECT_GT(run({link.bytes_per_ms, -1ms, link.foreign}, 5s).share_used, 0.99);
}

}  // namespace
}  // namespace cairn::net
