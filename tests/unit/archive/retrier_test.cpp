#include "archive/retrier.hpp"

#include <gmock/gmock.h>

namespace cairn::archive {
namespace {

TEST(Retrier, AnUploadThatHasLeftGetsTheUsualPatienceAndNoMore) {
  const Instant began = Clock::now();
  const Retrier effort(task_patience({}));
  EXPECT_GE(effort.stalls_at(0), began + 20s);
  EXPECT_LE(effort.stalls_at(unseen_bytes), Clock::now() + 20s);
}

TEST(Retrier, OnlyATasksLateWriteGetsMoreTimeAndOnlyOnce) {
  const auto patiences = [](const Patience& given) {
    Retrier effort(given);
    std::vector<Millis> seen;
    effort.persevere([&] {
      seen.push_back(effort.patience());
      effort.write_is_late();
      if (seen.size() < 3) fail(Errc::unavailable, "no answer");
    });
    return seen;
  };
  EXPECT_THAT(patiences(task_patience({})), testing::ElementsAre(20s, 60s, 60s));
  EXPECT_THAT(patiences({}), testing::Each(20s));
}

}  // namespace
}  // namespace cairn::archive
