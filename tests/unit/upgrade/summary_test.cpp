#include "upgrade/summary.hpp"

#include <gtest/gtest.h>

namespace cairn::upgrade {
namespace {

constexpr std::uint64_t term = 3;

Summary at(std::uint64_t index, std::uint64_t write, const std::string& value,
           std::uint64_t log_term = term) {
  return {1, {log_term, index}, index, {1, write}, digest_of({{"key", value}})};
}

TEST(Summary, MembersThatLagHaveNotDiverged) {
  EXPECT_FALSE(have_diverged({{0, at(9, 5, "b")}, {1, at(8, 5, "b")}, {2, at(4, 2, "a", term - 1)}}, term));
  // A later leader has replaced an entry that was never committed.
  EXPECT_FALSE(have_diverged({{0, at(9, 5, "b")}, {1, at(9, 4, "a", term + 1)}}, term));
}

TEST(Summary, OtherRecordsAtOneWriteOrMissedWritesAreADivergence) {
  EXPECT_TRUE(have_diverged({{0, at(9, 5, "b")}, {1, at(8, 5, "c")}}, term));
  EXPECT_TRUE(have_diverged({{0, at(9, 2, "a")}, {1, at(8, 5, "b")}}, term));
}

TEST(Summary, TheBaseHasTheLatestWriteAndTheMostCommonRecords) {
  const Summaries members{{0, at(9, 2, "a")}, {1, at(9, 2, "a")}, {2, at(9, 2, "a")},
                          {3, at(8, 5, "c")}, {4, at(8, 5, "b")}, {5, at(8, 5, "b")}};
  EXPECT_EQ(choose_base(members, {1, 2}), 4);
  EXPECT_EQ(choose_base(members, {1, 6}), std::nullopt);
}

TEST(Summary, OnlyTwoMembersWithTheSameLastWriteOutvoteAThird) {
  const Summary odd{.last_write = {1, 2}, .digest = {1, 1}};
  const Summary equal{.last_write = {1, 2}, .digest = {2, 2}};
  const Summary lagging{.last_write = {1, 1}, .digest = {2, 2}};
  EXPECT_TRUE(is_outvoted({{0, odd}, {1, equal}, {2, equal}}, odd.digest, odd.last_write));
  // No member has what a merge that was cut short has left.
  EXPECT_TRUE(is_outvoted({{1, equal}, {2, equal}}, odd.digest, odd.last_write));
  EXPECT_FALSE(is_outvoted({{0, odd}, {1, equal}, {2, equal}}, equal.digest, equal.last_write));
  EXPECT_FALSE(is_outvoted({{0, odd}, {1, equal}, {2, lagging}}, odd.digest, odd.last_write));
}

}  // namespace
}  // namespace cairn::upgrade
