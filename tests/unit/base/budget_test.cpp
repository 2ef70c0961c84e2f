#include "base/budget.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

namespace cairn {
namespace {

void acquire_into(Budget& budget, std::size_t bytes, Budget::Share& share) {
  budget.acquire(bytes, [&share](Budget::Share granted) { share = std::move(granted); });
}

TEST(Budget, GrantsInOrderEvenIfALaterRequestWouldFit) {
  Budget::Share first, large, small;
  Budget budget(10);
  acquire_into(budget, 6, first);
  acquire_into(budget, 9, large);
  acquire_into(budget, 1, small);
  EXPECT_TRUE(first);
  EXPECT_FALSE(large || small);

  Budget::Share copy = std::exchange(first, nullptr);
  EXPECT_FALSE(large);
  copy.reset();
  EXPECT_TRUE(large && small);
}

TEST(Budget, ARequestForMoreThanAllWaitsForAll) {
  Budget::Share small, huge, next;
  Budget budget(10);
  acquire_into(budget, 1, small);
  acquire_into(budget, 1000, huge);
  acquire_into(budget, 1, next);
  EXPECT_FALSE(huge);
  small.reset();
  EXPECT_TRUE(huge);
  EXPECT_FALSE(next);
  huge.reset();
  EXPECT_TRUE(next);
}

TEST(Budget, ALongLineOfWaitersThatLetGoAtOnceDoesNotRecurse) {
  Budget::Share all;
  Budget budget(1);
  acquire_into(budget, 1, all);
  int granted = 0;
  for (int i = 0; i < 200'000; ++i) budget.acquire(1, [&](const Budget::Share&) { ++granted; });
  all.reset();
  EXPECT_EQ(granted, 200'000);
}

TEST(Budget, AShareOutlivesItsBudgetButAWaiterDoesNot) {
  Budget::Share held, waiting;
  {
    Budget budget(1);
    acquire_into(budget, 1, held);
    acquire_into(budget, 1, waiting);
  }
  held.reset();
  EXPECT_FALSE(waiting);
}

TEST(Budget, OwnersTakeTurnsAndNoneHoldsAll) {
  Budget budget(8);
  std::deque<Budget::Share> shares;
  std::string order;
  const auto ask = [&](char owner, int times) {
    for (int i = 0; i < times; ++i) {
      budget.acquire(
          2, [&, owner](Budget::Share share) { order += owner, shares.push_back(std::move(share)); },
          Owner(owner));
    }
  };
  ask('a', 9);
  EXPECT_EQ(order, "aaa");
  ask('b', 3);
  EXPECT_EQ(order, "aaab");
  while (!shares.empty()) {
    const Budget::Share oldest = std::move(shares.front());
    shares.pop_front();
  }
  EXPECT_EQ(std::ranges::count(order.substr(0, 8), 'b'), 3) << order;
  EXPECT_EQ(order.size(), 12U);
  EXPECT_FALSE(budget.contended());
}

TEST(Budget, ManyThreadsNeverHoldMoreThanAll) {
  Budget budget(10);
  std::atomic<std::size_t> held = 0;
  std::vector<std::jthread> threads;
  for (std::size_t bytes = 1; bytes <= 6; ++bytes) {
    threads.emplace_back([&, bytes] {
      for (int i = 0; i < 500; ++i) {
        std::promise<Budget::Share> promise;
        auto granted = promise.get_future();
        budget.acquire(bytes, [promise = std::make_shared<decltype(promise)>(std::move(promise))](
                                  Budget::Share share) { promise->set_value(std::move(share)); });
        const Budget::Share share = granted.get();
        EXPECT_LE(held += bytes, 10U);
        std::this_thread::yield();
        held -= bytes;
      }
    });
  }
}

}  // namespace
}  // namespace cairn
