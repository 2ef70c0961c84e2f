// What is kept off the wire, so that the traffic grows no faster than the job.
#include <gtest/gtest.h>

#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

class Traffic : public testing::Test, public Rig {
 protected:
  Traffic() {
    report(1, writer);
    settle();
    writer.writing->txn = verdicts.at(1).txn;
    change([](Writing&) {});
  }

  /// Returns whether the home passes the change on at once.
  bool change(const std::function<void(Writing&)>& edit) {
    edit(*writer.writing);
    ++writer.serial;
    report(1, writer);
    auto batch = relays[1].take(std::nullopt).batch;
    if (batch) coordinator->receive(std::move(*batch));
    settle();
    return batch.has_value();
  }

  Report writer = writer_of(1, 1, 1, 2);
};

TEST_F(Traffic, OnlyRoutineProgressWaitsAtTheHome) {
  const std::uint64_t allowed = verdicts.at(1).allowed;
  EXPECT_FALSE(change([](Writing& writing) { ++writing.progress; }));
  EXPECT_FALSE(change([&](Writing& writing) { writing.wanted = writing.spent = allowed / 4; }));
  EXPECT_TRUE(change([&](Writing& writing) { writing.wanted = writing.spent = allowed / 4 * 3; }));
  EXPECT_TRUE(change([&](Writing& writing) { writing.wanted = 4 * allowed; }));
  EXPECT_TRUE(change([](Writing& writing) { writing.held = true; }));
  EXPECT_TRUE(change([](Writing& writing) { writing.abort = {Errc::aborted, "enough"}; }));
}

TEST_F(Traffic, ProgressArrivesWithinRankZerosDeadline) {
  Report first = writer_of(2, 1, 0, 2);
  first.writing->options.deadline = 800ms;
  first = finished(first);
  for (int beat = 0; beat < 25; ++beat) {
    report(0, first);
    change([](Writing& writing) { ++writing.progress; });
    pass(200ms);
    ASSERT_EQ(verdicts.at(1).state, State::open);
  }
  pass(1s);
  EXPECT_EQ(verdicts.at(1).state, State::aborted);
}

TEST(MapNews, CarriesGroupsOnlyToThoseWhoLackThem) {
  ClusterMap map{{1}, 0, std::vector<NodeView>(20)};
  map.set_groups(first_groups(Membership(20)));
  ClusterMap copy;
  ASSERT_TRUE(copy.update(map.news_for(copy.stamp)));

  ++map.stamp.term;
  map.nodes[3].up = true;
  EXPECT_TRUE(map.news_for(copy.stamp).groups.empty());
  ASSERT_TRUE(copy.update(map.news_for(copy.stamp)));
  EXPECT_TRUE(copy.up(3));
  EXPECT_EQ(copy.groups, map.groups);

  map.set_groups(first_groups(Membership(19)));
  ASSERT_NE(copy.groups, map.groups);
  // The news that had the groups was lost.
  EXPECT_FALSE(copy.update(map.news_for(map.stamp)));
  ASSERT_TRUE(copy.update(map.news_for(copy.stamp)));
  EXPECT_EQ(copy.groups, map.groups);
}

}  // namespace
}  // namespace cairn::commit
