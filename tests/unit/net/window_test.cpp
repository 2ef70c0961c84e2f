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

  void pass_round(std::chrono::microseconds least_delay, std::chrono::microseconds other_delays,
                  Owner client = Owner::none) {
    now += tuning::shortest_queue + least_delay;
    window->note({least_delay, false, tuning::most_window_bytes}, client, now);
    for (std::size_t i = 1; i < tuning::round_samples; ++i) window->note({other_delays}, client, now);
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

TEST(BackgroundPause, ALoneWriteDoesNotHoldBackgroundWorkOffAnIdleLink) {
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

TEST_F(Windows, NoTurnIsGrantedWhileTheBacklogIsFull) {
  const Instant began = Clock::now();
  std::vector<std::shared_ptr<void>> storing;
  while (storing.size() < tuning::least_backlog_bodies)
    storing.push_back(window->storing(tuning::first_backlog_bytes_per_s));
  ask_for(1, 400);
  EXPECT_TRUE(granted.empty() || Clock::now() - began > tuning::memory_standstill / 2);
  storing.pop_back();
  EXPECT_EQ(granted.size(), 1U);
}

TEST_F(Windows, ATurnLargerThanTheWindowGoesAlone) {
  ask_for(2, 50 * least);
  EXPECT_EQ(granted.size(), 1U);
  end_oldest();
  EXPECT_EQ(granted.size(), 1U);
}

TEST_F(Windows, EachWaiterThatHasGoneIsPassedOnceWithoutRecursionAndInOrder) {
  constexpr std::size_t waiters = 200'000;
  ask_for(1, least);
  std::vector<std::size_t> passed;
  for (std::size_t i = 0; i < waiters; ++i)
    window->acquire(least, Priority::checkpoint, [&passed, i](const auto&) { passed.push_back(i); });
  EXPECT_TRUE(passed.empty());
  end_oldest();
  ASSERT_EQ(passed.size(), waiters);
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

TEST_F(Windows, AWaiterIsPassedOnlyAsOftenAsItsPrecedenceIsLower) {
  ask_for(1, least);
  std::vector<int> order;
  for (const int precedence : {1, 4, 4, 4, 4, 4}) {
    window->acquire(
        least, Priority::checkpoint, [&order, precedence](const auto&) { order.push_back(precedence); },
        Owner::none, false, precedence);
  }
  end_oldest();
  EXPECT_THAT(order, testing::ElementsAre(4, 4, 4, 1, 4, 4));
}

TEST_F(Windows, OneWithAMemoryStartsSmallAgainWhenItHasBeenIdle) {
  for (const Millis memory : {Millis(1h), -1ms}) {
    const auto wide = std::make_shared<Window>(Window::Shape{.least_bytes = least, .memory = memory});
    std::vector<std::shared_ptr<Window::Turn>> turns;
    const auto ask = [&] {
      wide->acquire(least, Priority::checkpoint, [&](auto turn) { turns.push_back(std::move(turn)); });
    };
    ask();
    ask();
    for (std::size_t i = 0; i < tuning::round_samples; ++i) wide->note({0us, false, MiB});
    ASSERT_GT(wide->size(), least);
    turns.clear();
    ask();
    EXPECT_EQ(wide->size() > least, memory > 0ms);
  }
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

TEST_F(Windows, AnOverdueDrainGetsHalfBesideCheckpointsAndRepairNoMoreThanBefore) {
  for (const Priority priority : {Priority::checkpoint, Priority::overdue, Priority::background})
    ask_for(3000, 100, priority);
  std::map<Priority, int> turns;
  for (int turn = 0; turn < 1650; ++turn) ++turns[end_oldest()];
  EXPECT_NEAR(turns[Priority::checkpoint], 800, 20);
  EXPECT_NEAR(turns[Priority::overdue], 800, 20);
  EXPECT_NEAR(turns[Priority::background], 50, 5);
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

TEST_F(Windows, ADrainThatWaitsForACheckpointDoesNotWidenIt) {
  ask_for(1, 100);
  ask_for(1, 100, Priority::background);
  pass_round(0ms, 0ms);
  EXPECT_EQ(granted.size(), 1U);
  EXPECT_EQ(window->size(), least);
}

TEST_F(Windows, OneSlowPeerIsNotAQueue) {
  ask_for(100, 100);
  pass_round(0ms, 1s);
  EXPECT_GT(window->size(), least);
}

class ClientLimits : public Windows {
 protected:
  static constexpr Owner near{1}, crowded{3};
  static constexpr std::size_t shard = 2 * tuning::least_client_bytes;

  ~ClientLimits() override {
    // The end of one client's turn may give another its next.
    const auto holds = [](const auto& entry) { return !entry.second.empty(); };
    while (std::ranges::any_of(held, holds)) end(std::ranges::find_if(held, holds)->first);
  }

  void ask_as(Owner client, int turns) {
    held[client];
    for (int i = 0; i < turns; ++i) {
      window->acquire(
          shard, Priority::checkpoint, [=, this](auto turn) { held[client].push_back(std::move(turn)); },
          client);
    }
  }

  void end(Owner client) {
    const auto oldest = std::move(held[client].front());
    held[client].pop_front();
  }

  std::map<Owner, std::deque<std::shared_ptr<Window::Turn>>> held;
};

TEST_F(ClientLimits, ClientsTakeTurnsHoweverManyEachAsksFor) {
  ask_as(crowded, 100);
  ask_as(near, 100);
  for (int round = 0; round < 50; ++round) {
    for (const Owner client : {crowded, near}) {
      ASSERT_EQ(held[client].size(), 1U) << round;
      end(client);
    }
  }
}

TEST_F(ClientLimits, AHostWithAQueueGetsOneTurnAtATimeWhileAnotherFillsTheLink) {
  ask_as(crowded, 100);
  ask_as(near, 100);
  for (int round = 0; round < 80; ++round) {
    pass_round(0ms, 0ms, near);
    if (round % 4 == 0) pass_round(300ms, 300ms, crowded);
  }
  EXPECT_EQ(held[crowded].size(), 1U);
  EXPECT_EQ(held[near].size(), 100U);
  EXPECT_GT(window->patience(crowded), 1s);
  EXPECT_EQ(window->patience(near), tuning::turn_patience);
}

TEST_F(ClientLimits, ALateTurnHoldsUpItsOwnHostAndNoOther) {
  ask_as(crowded, 2);
  ask_as(near, 1);
  held[crowded].front()->yield_link();
  ASSERT_EQ(held[near].size(), 1U);
  end(near);
  EXPECT_EQ(held[crowded].size(), 1U);
  held[crowded].front()->moved(shard);
  EXPECT_EQ(held[crowded].size(), 2U);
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
