#include "node/common/readers_share.hpp"

#include <gtest/gtest.h>

#include "base/limits.hpp"

namespace cairn::node {
namespace {

class ReadersShares : public testing::Test {
 protected:
  static constexpr TxnId restart_point{7};
  static constexpr std::uint64_t rate = 4 * MiB;

  ReadersShares() { share.set(rate, {restart_point}, now); }

  /// Each kind of reader with a size fetches again as soon as it may. Returns their bytes: bulk, then small.
  std::array<double, 2> read_for(Millis time, std::array<std::uint64_t, 2> sizes, bool renewed = true) {
    std::array<double, 2> bytes{};
    std::array<std::optional<ReadersShare::Place>, 2> places;
    for (const Instant end = now + time; now < end; now += 10ms) {
      if (renewed) share.set(rate, {restart_point}, now);
      for (const bool small : {false, true}) {
        auto& place = places.at(small);
        if (!place) place = share.join(small, sizes.at(small), now);
        if (!share.may_start(place.value(), now)) continue;
        bytes.at(small) += static_cast<double>(sizes.at(small));
        place.reset();
      }
    }
    return bytes;
  }

  Instant now = Clock::now();
  ReadersShare share;
};

TEST_F(ReadersShares, OneKindGetsAllOfItAndTwoGetHalfEach) {
  EXPECT_NEAR(read_for(100s, {7 * MiB, 0})[0], 100 * rate, 3 * rate);
  for (const double bytes : read_for(100s, {7 * MiB, 256 * KiB})) EXPECT_NEAR(bytes, 50 * rate, 3 * rate);
}

TEST_F(ReadersShares, ALightReaderOfCellsDoesNotWaitBehindSegments) {
  share.join(false, GiB, now);
  for (int cell = 0; cell < 10; ++cell, now += 200ms)
    EXPECT_TRUE(share.may_start(share.join(true, 256 * KiB, now), now));
  EXPECT_FALSE(share.may_start(share.join(false, MiB, now), now));
}

TEST_F(ReadersShares, ARestartIsNotLimitedAndOpensTheLineForAMoment) {
  EXPECT_TRUE(share.limits(TxnId{8}));
  EXPECT_FALSE(share.limits(restart_point));
  share.join(false, GiB, now);
  const ReadersShare::Place behind = share.join(false, MiB, now);
  EXPECT_FALSE(share.may_start(behind, now));
  share.make_way(now);
  EXPECT_TRUE(share.may_start(behind, now));
  now += 2s;
  EXPECT_NEAR(read_for(100s, {7 * MiB, 0})[0], 100 * rate, 3 * rate);
}

TEST_F(ReadersShares, NobodyWaitsOnceTheLimitIsLiftedOrNotRenewed) {
  share.join(false, 100 * GiB, now);
  EXPECT_EQ(read_for(4s, {MiB, 0}, false)[0], 0);
  EXPECT_GT(read_for(2s, {MiB, 0}, false)[0], 10 * rate);
  share.set(rate, {}, now);
  share.join(false, 100 * GiB, now);
  const ReadersShare::Place behind = share.join(false, MiB, now);
  share.set(0, {}, now);
  EXPECT_TRUE(share.may_start(behind, now));
}

}  // namespace
}  // namespace cairn::node
