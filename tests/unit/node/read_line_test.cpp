#include "node/shards/read_line.hpp"

#include <gtest/gtest.h>

namespace cairn::node {
namespace {

TEST(ReadLine, ANodeIsBehindForTheClientThatWaitsOrForAllIfSeveralDo) {
  const auto line = std::make_shared<ReadLine>();
  const Instant start;
  const Owner other{9};
  std::vector reads{line->join(Owner{1}, start), line->join(Owner{1}, start), line->join(Owner{2}, start),
                    line->join(Owner{3}, start + 1s)};
  EXPECT_FALSE(line->behind(Owner{1}, 2s, start + 2s));
  EXPECT_TRUE(line->behind(Owner{1}, 1s, start + 2s));
  EXPECT_FALSE(line->behind(other, 1s, start + 2s));
  EXPECT_TRUE(line->behind(other, 1s, start + 3s));
  EXPECT_FALSE(line->behind(other, Millis::max(), start + 3s));
  reads.clear();
  EXPECT_FALSE(line->behind(Owner{1}, 1s, start + 3s));
}

}  // namespace
}  // namespace cairn::node
