#include "base/parallel_for.hpp"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <latch>

namespace cairn {
namespace {

TEST(ParallelFor, WorksOnEachItemOnceWithNoMemberInTwoPlaces) {
  ParallelFor crew(4);
  for (std::size_t count = 0; count < 200; ++count) {
    std::vector<int> visits(count);
    std::array<std::atomic<bool>, 4> busy{};
    crew.for_each(count, [&](std::size_t item, unsigned member) {
      EXPECT_FALSE(busy.at(member).exchange(true));
      ++visits[item];
      std::this_thread::yield();
      busy.at(member) = false;
    });
    EXPECT_EQ(visits, std::vector(count, 1));
  }
}

TEST(ParallelFor, ThrowsWhatAnotherThreadThrew) {
  ParallelFor crew(2);
  std::latch both(2);
  const auto work = [&](std::size_t, unsigned member) {
    both.arrive_and_wait();
    if (member == 1) throw std::range_error("a bad frame");
  };
  EXPECT_THROW(crew.for_each(2, work), std::range_error);
}

TEST(ParallelFor, BeginsNoItemAfterAFailure) {
  std::atomic<unsigned> begun = 0;
  const auto work = [&](std::size_t, unsigned) {
    ++begun;
    throw std::range_error("a timeout");
  };
  EXPECT_THROW(ParallelFor(4).for_each(100, work), std::range_error);
  EXPECT_LE(begun, 4U);
}

}  // namespace
}  // namespace cairn
