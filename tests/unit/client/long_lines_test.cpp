#include "client/segments/long_lines.hpp"

#include <gmock/gmock.h>

namespace cairn::client {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

constexpr int reads = 1000;

/// How many reads leave each node first, where the first nodes have these waits and the rest 3 s.
std::vector<int> leaving(std::vector<commit::ReadWait> waits, double price) {
  waits.resize(13, {3s, true});
  std::vector<int> counts(waits.size());
  for (int seed = 0; seed < reads; ++seed) {
    if (const auto places = long_lines(waits, price, seed); !places.empty()) ++counts[places.front()];
  }
  return counts;
}

TEST(LongLines, NobodyLeavesALineThatIsUsualOrNew) {
  EXPECT_THAT(leaving({{3400ms, true}, {60s, false}}, 1), testing::Each(0));
}

TEST(LongLines, TheLongerTheLineAndTheCheaperTheReadTheMoreLeave) {
  EXPECT_THAT(leaving({{4500ms, true}}, 1)[0], AllOf(Gt(reads / 5), Lt(reads / 2)));
  EXPECT_EQ(leaving({{12s, true}}, 1)[0], reads);
  EXPECT_THAT(leaving({{12s, true}}, 5)[0], AllOf(Gt(reads / 3), Lt(reads * 2 / 3)));
  EXPECT_EQ(leaving({{60s, true}}, 10)[0], 0);
}

TEST(LongLines, NodesThatAreAboutAsSlowAreLeftAboutAsOften) {
  const std::vector<int> counts = leaving({{12s, true}, {13s, true}, {12500ms, true}}, 1);
  for (int node = 0; node < 3; ++node) EXPECT_GT(counts[node], reads / 5);
}

}  // namespace
}  // namespace cairn::client
