// The scheduler alone, with no sockets and a made-up clock.
#include "net/distances.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

class Windows : public testing::Test {
 protected:
  static constexpr std::size_t least = 1000;
  struct Granted {
    Priority priority;
    std::shared_ptr<Window::Turn> turn;
  };

  ~Windows() override {
    while (!granted.empty()) end_oldest();
  }

  void ask_for(int turns, std::size_t bytes, Priority priority = Priority::checkpoint) {
    for (int i = 0; i < turns; ++i) {
      window->acquire(bytes, priority, [=, this](std::shared_ptr<Window::Turn> turn) {
        granted.push_back({priority, std::move(turn)});
      });
    }
  }

  Priority end_oldest() {
    const Granted oldest = std::move(granted.front());
    granted.pop_front();
    return oldest.priority;
  }

  void pass_round(std::chrono::microseconds least_delay, std::chrono::microseconds other_delays) {
    now += tuning::queue_target;
    window->note_delay(least_delay, now);
    for (std::size_t i = 1; i < tuning::round_samples; ++i) window->note_delay(other_delays, now);
  }

  const std::shared_ptr<Window> window = std::make_shared<Window>(least);
  std::deque<Granted> granted;
  Instant now = Clock::now();
};

TEST(Distances, AConnectionThatNeverSawAnEmptyLinkIsJudgedByItsClientsLeastTrip) {
  Distances distances;
  const Instant now = Clock::now();
  const Owner near{1}, far{3};
  EXPECT_EQ(distances.least(near, 1ms, now), 1ms);
  EXPECT_EQ(distances.least(near, 40ms, now), 1ms);
  EXPECT_EQ(distances.least(far, 30ms, now), 30ms);
  EXPECT_EQ(distances.least(Owner::none, 1ms, now), 1ms);
  EXPECT_EQ(distances.least(Owner::none, 40ms, now), 40ms);
  EXPECT_EQ(distances.least(near, 40ms, now + tuning::distance_memory), 40ms);
}

TEST(Lull, ALoneWriteDoesNotHoldBackgroundWorkOffAnIdleLink) {
  const auto window = std::make_shared<Window>(Window::Shape{1000, 0, std::chrono::hours(1)});
  int granted = 0;
  for (int round = 0; round < 3; ++round) {
    window->acquire(10, Priority::checkpoint, [](const auto&) {});
    window->acquire(900, Priority::background, [&](const auto&) { ++granted; });
  }
  EXPECT_EQ(granted, 3);
}

TEST_F(Windows, TurnsComeOnlyWhileLessThanTheWindowIsOnItsWay) {
  ask_for(5, 400);
  EXPECT_EQ(granted.size(), 3U);
  granted[0].turn->moved(200);
  EXPECT_EQ(granted.size(), 3U);
  granted[0].turn->moved(1);
  EXPECT_EQ(granted.size(), 4U);
  granted[0].turn->moved(SIZE_MAX);
  EXPECT_EQ(granted.size(), 4U);
  granted[1].turn.reset();
  EXPECT_EQ(granted.size(), 5U);
}

TEST_F(Windows, ATurnLargerThanTheWindowGoesAlone) {
  ask_for(2, 50 * least);
  EXPECT_EQ(granted.size(), 1U);
  end_oldest();
  EXPECT_EQ(granted.size(), 1U);
}

TEST_F(Windows, EachWaiterThatHasGoneIsPassedOnceWithoutRecursionAndTheFirstInOrder) {
  constexpr std::size_t waiters = 200'000;
  ask_for(1, least);
  std::vector<std::size_t> passed;
  for (std::size_t i = 0; i < waiters; ++i)
    window->acquire(least, Priority::checkpoint, [&passed, i](const auto&) { passed.push_back(i); });
  EXPECT_TRUE(passed.empty());
  end_oldest();
  ASSERT_EQ(passed.size(), waiters);
  EXPECT_FALSE(std::ranges::is_sorted(passed));
  std::sort(passed.begin() + tuning::orderly_waiters, passed.end());
  for (std::size_t i = 0; i < waiters; ++i) ASSERT_EQ(passed[i], i);
}

TEST_F(Windows, NobodyStarvesInALineThatStaysLong) {
  constexpr std::size_t line = 500;
  std::size_t served = 0;
  std::size_t longest_wait = 0;
  for (std::size_t arrival = 0; arrival < 100 * line; ++arrival) {
    window->acquire(least, Priority::checkpoint, [&, before = served](std::shared_ptr<Window::Turn> turn) {
      longest_wait = std::max(longest_wait, served++ - before);
      granted.push_back({Priority::checkpoint, std::move(turn)});
    });
    if (arrival >= line) end_oldest();
  }
  while (!granted.empty()) end_oldest();
  EXPECT_EQ(served, 100 * line);
  EXPECT_LE(longest_wait, 4 * line);
}

TEST_F(Windows, BackgroundWorkGetsOneByteInSixteenBesideCheckpoints) {
  ask_for(3000, 150);
  ask_for(3000, 150, Priority::background);
  for (int round = 0; round < 10; ++round) {
    int background = 0;
    for (int turn = 0; turn < 160; ++turn) background += end_oldest() == Priority::background ? 1 : 0;
    EXPECT_NEAR(background, 10, 1);
  }
}

TEST_F(Windows, BackgroundWorkHasAnIdleLinkToItselfAndHoldsUpNoCheckpoint) {
  ask_for(20, 100, Priority::background);
  EXPECT_EQ(granted.size(), 10U);
  ask_for(20, 100);
  EXPECT_EQ(granted.size(), 20U);
}

TEST_F(Windows, ItGrowsOnlyWhileSomeoneWaitsAndGrantsAtOnce) {
  pass_round(0ms, 0ms);
  EXPECT_EQ(window->size(), least);
  ask_for(100, 100);
  pass_round(0ms, 0ms);
  EXPECT_EQ(window->size(), 1500U);
  EXPECT_EQ(granted.size(), 15U);
}

TEST_F(Windows, OneSlowPeerIsNotAQueue) {
  ask_for(100, 100);
  pass_round(0ms, 1s);
  EXPECT_GT(window->size(), least);
}

TEST_F(Windows, ItFollowsTheLinkWithinItsBounds) {
  ask_for(1000, MiB);
  // The link carries `in_flight` bytes, and the rest queue for it.
  const auto settle = [&](std::size_t bytes_per_ms) {
    const std::size_t in_flight = bytes_per_ms;
    for (int round = 0; round < 200; ++round) {
      const std::chrono::microseconds delay((std::max(window->size(), in_flight) - in_flight) * 1000 /
                                            bytes_per_ms);
      pass_round(delay, delay);
    }
    return window->size();
  };
  for (const std::size_t bytes_per_ms : {100'000, 3'000'000, 10'000}) {
    const std::size_t window_ms = settle(bytes_per_ms) / bytes_per_ms;
    EXPECT_THAT(window_ms, testing::AllOf(testing::Ge(6U), testing::Le(11U))) << bytes_per_ms;
  }
  EXPECT_EQ(settle(GiB), tuning::most_window_bytes);
  EXPECT_EQ(settle(1), least);
}

TEST_F(Windows, ManyThreadsNeitherExceedItNorLoseATurn) {
  constexpr int threads = 4;
  constexpr int each = 2000;
  std::atomic<int> held = 0;
  std::atomic<int> too_many = 0;
  std::vector<std::jthread> users;
  users.reserve(threads);
  for (int thread = 0; thread < threads; ++thread) {
    users.emplace_back([&] {
      const auto turns = std::make_shared<Mailbox<std::shared_ptr<Window::Turn>>>();
      for (int i = 0; i < each; ++i) {
        window->acquire(least / 2, Priority::checkpoint, [turns](auto turn) { turns->put(std::move(turn)); });
        const auto turn = turns->take();
        too_many += ++held > 2 ? 1 : 0;
        --held;
      }
    });
  }
  users.clear();
  EXPECT_EQ(too_many, 0);
  ask_for(3, least / 2);
  EXPECT_EQ(granted.size(), 2U);
}

}  // namespace
}  // namespace cairn::net::test
