#include "base/thread_stock.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <latch>
#include <random>

#include "base/threads.hpp"

namespace cairn {
namespace {

long threads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

TEST(ThreadStock, IdlePoolsCostNoThread) {
  const SharedThreads shared;
  const long before = threads();
  std::list<Pool> pools;
  for (int count = 0; count < 100; ++count) pools.emplace_back(4);
  EXPECT_LE(threads(), before);
}

TEST(ThreadStock, PoolsThatHangHoldUpNoOther) {
  const SharedThreads shared;
  constexpr int hung = 3 * SharedThreads::kept;
  std::latch all_run(hung + 1);
  std::list<Pool> pools;
  for (int count = 0; count < hung; ++count) pools.emplace_back(1).run([&] { all_run.arrive_and_wait(); });
  all_run.arrive_and_wait();
}

TEST(ThreadStock, ATrickleOfWorkKeepsNoBurstsThreads) {
  ThreadStock stock({.kept = 2, .shared = true}, 20ms);
  stock.fill();
  const long before = threads();
  const auto lend = [&](std::function<void()> work) {
    Wake wake;
    return stock.lend(std::move(work), ThreadStock::Need::now, wake);
  };
  const auto burst = std::make_shared<std::latch>(21);
  for (int count = 0; count < 20; ++count) lend([burst] { burst->arrive_and_wait(); });
  EXPECT_GE(threads(), 21);
  burst->arrive_and_wait();
  for (const Instant end = after(60s); threads() > before; std::this_thread::sleep_for(2ms)) {
    ASSERT_LT(Clock::now(), end);
    lend([] {});
  }
}

void run_jobs_at_random(std::uint64_t seed) {
  struct Counted {
    const unsigned most;
    std::atomic<unsigned> running = 0;
    Pool pool{most};
  };
  constexpr int jobs = 2000;
  std::mt19937_64 random(seed);
  std::latch done(jobs);
  std::deque<Counted> pools;
  for (int count = 0; count < 6; ++count) pools.emplace_back(1 + random() % 4);
  for (int job = 0; job < jobs; ++job) {
    Counted& one = pools[random() % pools.size()];
    one.pool.run([&, nap = std::chrono::microseconds(random() % 8 == 0 ? 100 : 0)] {
      EXPECT_LE(++one.running, one.most);
      std::this_thread::sleep_for(nap);
      --one.running;
      done.count_down();
    });
    if (random() % 16 == 0) std::this_thread::sleep_for(50us);
  }
  done.wait();
}

TEST(ThreadStock, EveryJobRunsOnceWithinItsPoolsLimit) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    std::optional<SharedThreads> shared;
    if (seed % 2 == 0) shared.emplace();
    run_jobs_at_random(seed);
  }
}

}  // namespace
}  // namespace cairn
