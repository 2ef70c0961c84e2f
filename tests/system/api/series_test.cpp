// Many cells and regions in many versions.
#include <gmock/gmock.h>

#include <numeric>

#include "api.hpp"

namespace series {

using namespace cairn;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// The cell x, y of a box of 4 by 3 from (x0, 0) is `first + 3 * (x - x0) + y`.
void put_counted(Transaction& tx, std::int64_t x0, std::int32_t first) {
  std::array<std::int32_t, 12> cells{};
  std::iota(cells.begin(), cells.end(), first);
  tx.put_box("u", {{x0, 0}, {4, 3}}, {cells.data(), Type::i32});
}

/// With -1 for a cell that is not covered.
std::vector<int> row_of(const Series& series, std::size_t version) {
  std::vector<int> row(series.cells);
  for (std::size_t cell = 0; cell < row.size(); ++cell)
    row[cell] = series.at<std::int32_t>(version, cell).value_or(-1);
  return row;
}

TEST_F(Api, ASeriesHasEachRegionInEachVersion) {
  for (const VersionId version : {1, 2, 3, 4}) {
    auto tx = run.begin(version);
    tx.put("note", noise(0, 1));
    if (version == 2) put_counted(tx, 0, 100);
    if (version == 3) put_counted(tx, 2, 200);
    if (const double wide = 1; version == 4) tx.put_box("u", {{0, 0}, {1, 1}}, {&wide, Type::f64});
    tx.commit();
  }
  evict(2);
  const std::vector<Box> regions{{{1, 1}, {2, 2}}, {{0, 0}, {0, 5}}, {{5, 2}, {1, 1}}};
  const Series series = run.history_many("u", regions, 0, 3);
  ASSERT_EQ(series.versions.size(), 3);
  EXPECT_EQ(series.versions[2].version, 3);
  EXPECT_EQ(row_of(series, 0), (std::vector{-1, -1, -1, -1, -1}));
  EXPECT_EQ(row_of(series, 1), (std::vector{104, 105, 107, 108, -1}));
  EXPECT_EQ(row_of(series, 2), (std::vector{-1, -1, 201, 202, 211}));
  EXPECT_EQ(row_of(run.history_many("u", regions, 3, 3, Order::fortran), 0),
            (std::vector{-1, 201, -1, 202, 211}));
  EXPECT_TRUE(run.history_many("u", regions, 5).versions.empty());

  EXPECT_THROW(series.at<float>(1, 0), Invalid);
  EXPECT_THROW(series.at<std::int32_t>(3, 0), Invalid);
  EXPECT_THAT([&] { run.history_many("u", regions); }, ThrowsMessage<Invalid>(HasSubstr("f64 in version 4")));
  EXPECT_THROW(run.history_many("v", regions), NotFound);
  constexpr std::int64_t vast = std::int64_t{1} << 40;
  const std::vector<std::vector<Box>> wrong{
      {}, {{{0}, {1}}}, {regions[0], {{0}, {1}}}, {{{0, 0}, {vast, vast}}}};
  for (const auto& boxes : wrong) EXPECT_THROW(run.history_many("u", boxes, 0, 3), Invalid);
}

}  // namespace series
