#include "client/read/speculation.hpp"

#include <gtest/gtest.h>

namespace cairn::client {
namespace {

void wait_for_what_never_comes() {
  std::promise<void> never;
  await(never.get_future());
}

TEST(Speculation, EndsWorkThatHangs) {
  Speculation speculation;
  speculation.run(1s, wait_for_what_never_comes);
  speculation.run(1s, [] { ADD_FAILURE() << "it was tried again at once"; });
}

TEST(Speculation, TriesEverMoreSeldomAfterFailures) {
  Speculation speculation;
  std::vector<int> tries;
  for (int chance = 0; chance < 1000; ++chance) {
    speculation.run(1h, [&] {
      tries.push_back(chance);
      fail(Errc::unavailable, "no answer");
    });
  }
  EXPECT_EQ(tries, (std::vector{0, 33, 194, 867}));
}

TEST(Speculation, PassesOnTheCallersInterrupt) {
  const InterruptScope once([asked = false]() mutable { return !std::exchange(asked, true); });
  EXPECT_THROW(Speculation().run(1000h, wait_for_what_never_comes), Unavailable);
}

}  // namespace
}  // namespace cairn::client
