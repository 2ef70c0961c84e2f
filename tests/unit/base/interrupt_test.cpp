#include "base/interrupt.hpp"

#include <gtest/gtest.h>

#include <cairn/error.hpp>
#include <thread>

namespace cairn {
namespace {

TEST(Interrupt, EndsAWaitAndEveryLaterOne) {
  std::promise<int> never;
  int asked = 0;
  const InterruptScope scope([&] { return ++asked == 2; });
  EXPECT_THROW(await(never.get_future()), Unavailable);
  EXPECT_THROW(check_interrupt(), Unavailable);
  EXPECT_EQ(asked, 2);
}

TEST(Interrupt, SparesOtherThreadsAndInnerScopes) {
  std::promise<int> never;
  const auto future = never.get_future();
  const InterruptScope scope([] { return true; });
  EXPECT_THROW(ready_within(future, Millis::max()), Unavailable);
  std::jthread([&] { EXPECT_FALSE(ready_within(future, 3 * InterruptScope::period)); }).join();
  {
    const InterruptScope inner(nullptr);
    EXPECT_FALSE(ready_within(future, 3 * InterruptScope::period));
  }
  EXPECT_THROW(check_interrupt(), Unavailable);
}

}  // namespace
}  // namespace cairn
