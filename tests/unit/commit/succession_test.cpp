#include "commit/succession.hpp"

#include <gtest/gtest.h>

namespace cairn::commit {
namespace {

TEST(Succession, AClaimIsNotFollowedUntilItsNodeServes) {
  const catalog::Office seen{7, 2, 1};
  EXPECT_EQ(heed({7, 2, true}, 2, seen), Heed::wait);
  EXPECT_EQ(heed({7, 2, false}, 2, seen), Heed::follow);
}

TEST(Succession, ANodesOwnWordNeedsTheCatalogs) {
  EXPECT_EQ(heed({7, 2}, 2, std::nullopt), Heed::ignore);
  EXPECT_EQ(heed({7, 2, true}, 2, catalog::Office{6, 1, 1}), Heed::ignore);
  EXPECT_EQ(heed({7, 2, true}, 2, catalog::Office{7, 3, 1}), Heed::ignore);
}

TEST(Succession, AWitnessIsBelievedUnlessTheCatalogHasALaterTerm) {
  EXPECT_EQ(heed({7, 2}, 4, std::nullopt), Heed::follow);
  EXPECT_EQ(heed({7, 2}, 4, catalog::Office{7, 2, 1}), Heed::follow);
  EXPECT_EQ(heed({7, 2}, 4, catalog::Office{8, 3, 1}), Heed::ignore);
}

}  // namespace
}  // namespace cairn::commit
