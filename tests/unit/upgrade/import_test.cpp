#include "upgrade/import.hpp"

#include <gtest/gtest.h>

#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn::upgrade {
namespace {

catalog::Stamp stamp_at(LogPosition end, NodeId node) {
  return imported_head({.incarnation = 2, .end = end}, node, {0, 1, 2, 3}).stamp;
}

TEST(Import, StampsOrderMembersAsRaftDoesAndNeverTie) {
  constexpr NodeId last = limits::nodes - 1;
  EXPECT_LT(stamp_at({2, 30'000'000'000}, last), stamp_at({3, 1}, 0));
  EXPECT_LT(stamp_at({3, 1}, last), stamp_at({3, 2}, 0));
  EXPECT_NE(stamp_at({3, 2}, 0), stamp_at({3, 2}, 1));
  EXPECT_GT(stamp_at({1, 1}, 0), catalog::first_head(2, {}).stamp);
  EXPECT_LT(stamp_at({200'000, 1}, 0), (catalog::Stamp{{2, 1}}));
  EXPECT_THROW(stamp_at({1, std::uint64_t{1} << 35}, 0), Refused);
  EXPECT_THROW(stamp_at({1 << 18, 1}, 0), Refused);
}

TEST(Import, TheVotersGetTheSeatsAndThreeGetAFourth) {
  const auto seats = [](std::vector<OldSeat> old) {
    return imported_head({.incarnation = 1, .seats = std::move(old)}, 0, {1, 2, 3, 4, 5, 6}).seats.current;
  };
  EXPECT_EQ(seats({{1, 1}, {2, 1, false}, {3, 1}, {4, 1}, {6, 1}}), (catalog::Nodes{1, 3, 4, 6}));
  EXPECT_EQ(seats({{1, 1}, {3, 1}, {4, 1}, {6, 1, false}}), (catalog::Nodes{1, 3, 4, 6}));
  EXPECT_EQ(seats({{1, 1}, {3, 1}, {4, 1}}), (catalog::Nodes{1, 2, 3, 4}));
}

}  // namespace
}  // namespace cairn::upgrade
